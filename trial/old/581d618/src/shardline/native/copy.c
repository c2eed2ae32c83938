/* Copies whole lists of strided boxes in one call, without the GIL. See copy.py for the table's columns. */

#include <stdint.h>
#include <string.h>
#include <time.h>

#define AXES_MAX 32
#define BYTES_PER_CLOCK_CHECK (16 << 20)
#define SAMPLED_ITEMS 32

typedef struct {
    int64_t count, source_stride, target_stride;
} Axis;

/* Axes run from the innermost outwards. Those that are contiguous on both sides are folded into `run`. */
typedef struct {
    int64_t source, target, run;
    int depth;
    Axis axes[AXES_MAX];
} Box;

static void read_box(const int64_t *row, int dimensions, Box *box) {
    const int64_t *counts = row + 3, *from = counts + dimensions, *to = from + dimensions;
    box->source = row[0], box->target = row[1], box->run = row[2], box->depth = 0;
    for (int d = dimensions - 1; d >= 0; d--) {
        if (counts[d] == 1) continue;
        if (box->depth == 0 && from[d] == box->run && to[d] == box->run)
            box->run *= counts[d];
        else
            box->axes[box->depth++] = (Axis){counts[d], from[d], to[d]};
    }
}

static inline int64_t smaller(int64_t a, int64_t b) { return a < b ? a : b; }

static inline void move(int64_t target, int64_t source, int64_t size) {
    /* Transposed arrays move an item at a time, and a call for each would cost more than the item. */
    switch (size) {
    case 2: memcpy((void *)target, (void *)source, 2); break;
    case 4: memcpy((void *)target, (void *)source, 4); break;
    case 8: memcpy((void *)target, (void *)source, 8); break;
    default: memcpy((void *)target, (void *)source, size);
    }
}

/* ---- Whole boxes, against a deadline ---- */

typedef struct {
    double deadline;
    int64_t bytes_until_check;
} Clock;

static int is_overdue(Clock *clock) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    clock->bytes_until_check = BYTES_PER_CLOCK_CHECK;
    return now.tv_sec + now.tv_nsec * 1e-9 > clock->deadline;
}

static inline int copy_run(int64_t source, int64_t target, int64_t run, Clock *clock) {
    for (int64_t done = 0, size; done < run; done += size) {
        size = smaller(run - done, BYTES_PER_CLOCK_CHECK);
        move(target + done, source + done, size);
        if ((clock->bytes_until_check -= size) <= 0 && is_overdue(clock)) return 0;
    }
    return 1;
}

static int copy_box(const Box *box, int depth, int64_t source, int64_t target, Clock *clock) {
    if (depth == 0) return copy_run(source, target, box->run, clock);
    Axis axis = box->axes[depth - 1];
    for (int64_t i = 0; i < axis.count; i++, source += axis.source_stride, target += axis.target_stride)
        if (!(depth == 1 ? copy_run(source, target, box->run, clock) : copy_box(box, depth - 1, source, target, clock)))
            return 0;
    return 1;
}

int copy_boxes(const int64_t *table, int64_t rows, int dimensions, double deadline) {
    Clock clock = {deadline, BYTES_PER_CLOCK_CHECK};
    Box box;
    for (int64_t row = 0; row < rows; row++, table += 3 + 3 * dimensions) {
        read_box(table, dimensions, &box);
        if (!copy_box(&box, box.depth, box.source, box.target, &clock)) return 0;
    }
    return !is_overdue(&clock);
}

/* ---- The parts of boxes whose sources fall in a range of addresses. Sources are in C order. ---- */

typedef struct {
    int64_t start, stop, memory;
} Range;

static void copy_clipped(const Box *box, int depth, int64_t source, int64_t target, const Range *range) {
    if (depth == 0) {
        int64_t first = source > range->start ? source : range->start;
        int64_t size = smaller(source + box->run, range->stop) - first;
        if (size > 0) move(target + first - source, range->memory + first - range->start, size);
        return;
    }
    Axis axis = box->axes[depth - 1];
    int64_t i = source < range->start ? (range->start - source) / axis.source_stride : 0;
    for (; i < axis.count && source + i * axis.source_stride < range->stop; i++)
        copy_clipped(box, depth - 1, source + i * axis.source_stride, target + i * axis.target_stride, range);
}

void copy_from_range(const int64_t *table, int64_t rows, int dimensions, int64_t start, int64_t stop, int64_t memory) {
    Range range = {start, stop, memory};
    Box box;
    for (int64_t row = 0; row < rows; row++, table += 3 + 3 * dimensions) {
        read_box(table, dimensions, &box);
        copy_clipped(&box, box.depth, box.source, box.target, &range);
    }
}

/* ---- A hash of a few items of each box, the same ones whatever its strides ---- */

void sample_boxes(const int64_t *table, int64_t rows, int dimensions, uint64_t *hashes) {
    for (int64_t row = 0; row < rows; row++, table += 3 + 3 * dimensions) {
        const int64_t *counts = table + 3, *strides = counts + dimensions;
        const uint8_t *items[SAMPLED_ITEMS];
        int64_t volume = 1;
        for (int d = 0; d < dimensions; d++) volume *= counts[d];
        int64_t taken = smaller(volume, SAMPLED_ITEMS);
        for (int64_t i = 0; i < taken; i++) {
            int64_t position = taken > 1 ? (__int128)i * (volume - 1) / (taken - 1) : 0;
            items[i] = (const uint8_t *)table[0];
            for (int d = dimensions - 1; d >= 0; position /= counts[d--]) items[i] += position % counts[d] * strides[d];
            __builtin_prefetch(items[i]);
        }
        uint64_t hash = 0xcbf29ce484222325; /* FNV-1a */
        for (int64_t i = 0; i < taken; i++)
            for (int64_t byte = 0; byte < table[2]; byte++) hash = (hash ^ items[i][byte]) * 0x100000001b3;
        hashes[row] = hash;
    }
}
