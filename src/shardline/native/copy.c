/* Copies whole lists of strided boxes in one call, without the GIL. See copy.py for the table's columns. */

#include "hash.h"
#include "prefetch.h"

#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <time.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#define AXES_MAX 32
#define BYTES_PER_CLOCK_CHECK (16 << 20)
#define STREAM_BYTES_MIN 4096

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

/* Writes past the cache, so the target is never read. The C library does that only for one huge copy. */
static void stream(char *target, const char *source, int64_t size) {
#ifdef __SSE2__
    int64_t head = -(intptr_t)target & 63;
    memcpy(target, source, head);
    for (target += head, source += head, size -= head; size >= 64; target += 64, source += 64, size -= 64) {
        PREFETCH_AHEAD(source);
        for (int i = 0; i < 4; i++) _mm_stream_si128((__m128i *)target + i, _mm_loadu_si128((const __m128i *)source + i));
    }
    _mm_sfence();
#endif
    memcpy(target, source, size);
}

static inline void move(int64_t target, int64_t source, int64_t size) {
    /* Transposed arrays move an item at a time, and a call for each would cost more than the item. */
    switch (size) {
    case 2: memcpy((void *)target, (void *)source, 2); break;
    case 4: memcpy((void *)target, (void *)source, 4); break;
    case 8: memcpy((void *)target, (void *)source, 8); break;
    default:
        if (size >= STREAM_BYTES_MIN)
            stream((char *)target, (char *)source, size);
        else
            memcpy((void *)target, (void *)source, size);
    }
}

/* ---- Memory that the program unmaps while it is read. Holding a tensor does not hold its memory. ---- */

enum { FAULT = -1 };

/* This model needs no allocation, which a signal handler must not make. */
#define PER_THREAD __thread __attribute__((tls_model("initial-exec")))

static PER_THREAD sigjmp_buf *volatile way_out;
static PER_THREAD volatile int is_passing_on;
static const int FAULTS[2] = {SIGSEGV, SIGBUS};
static struct sigaction handlers_before[2];

/* Any other fault goes to the handler that was there. A JVM takes many, on many threads, and carries on. */
static void on_fault(int number, siginfo_t *info, void *context) {
    int is_sent = info->si_code <= 0;
    if (way_out && !is_sent) siglongjmp(*way_out, 1);
    const struct sigaction *before = &handlers_before[number == SIGBUS];
    if (is_sent && before->sa_handler == SIG_IGN) return;
    if (is_passing_on || before->sa_handler == SIG_DFL || before->sa_handler == SIG_IGN) {
        signal(number, SIG_DFL);
        if (is_sent) raise(number); /* A real fault recurs by itself. */
        return;
    }
    if (before->sa_flags & SA_RESETHAND) signal(number, SIG_DFL);
    is_passing_on = 1;
    before->sa_flags & SA_SIGINFO ? before->sa_sigaction(number, info, context) : before->sa_handler(number);
    is_passing_on = 0;
}

/* Call this with 1 before a copy whose faults are to be caught, and with -1 after it. */
void catch_faults(int change) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static int copies;
    const struct sigaction ours = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER};
    pthread_mutex_lock(&lock);
    copies += change;
    for (int i = 0; i < 2; i++) {
        struct sigaction found;
        sigaction(FAULTS[i], NULL, &found);
        if (copies && found.sa_sigaction != on_fault) handlers_before[i] = found, sigaction(FAULTS[i], &ours, NULL);
        if (!copies && found.sa_sigaction == on_fault) sigaction(FAULTS[i], &handlers_before[i], NULL);
    }
    pthread_mutex_unlock(&lock);
}

#define RETURN_OR_FAULT(call)      \
    sigjmp_buf here;               \
    volatile int result = FAULT;   \
    if (sigsetjmp(here, 0) == 0) { \
        way_out = &here;           \
        result = call;             \
    }                              \
    way_out = NULL;                \
    return result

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

static __attribute__((noinline)) int copy_all(const int64_t *table, int64_t rows, int dimensions, double deadline) {
    Clock clock = {deadline, BYTES_PER_CLOCK_CHECK};
    Box box;
    for (int64_t row = 0; row < rows; row++, table += 3 + 3 * dimensions) {
        read_box(table, dimensions, &box);
        if (!copy_box(&box, box.depth, box.source, box.target, &clock)) return 0;
    }
    return !is_overdue(&clock);
}

/* Returns 1 when it is done, 0 if it gave up at the deadline, or FAULT. */
int copy_boxes(const int64_t *table, int64_t rows, int dimensions, double deadline) {
    RETURN_OR_FAULT(copy_all(table, rows, dimensions, deadline));
}

/* ---- The parts of boxes whose sources fall in a range of addresses. Sources are in C order. ---- */

typedef struct {
    int64_t start, stop, memory; /* the addresses [start, stop) are at `memory` */
} Range;

static inline void visit_run(int64_t source, int64_t target, int64_t run, Range *range) {
    int64_t first = source > range->start ? source : range->start;
    int64_t size = smaller(source + run, range->stop) - first, place = range->memory + first - range->start;
    if (size > 0) move(target + first - source, place, size);
}

static void visit_box(const Box *box, int depth, int64_t source, int64_t target, Range *range) {
    if (depth == 0) return visit_run(source, target, box->run, range);
    Axis axis = box->axes[depth - 1];
    int64_t i = source < range->start ? (range->start - source) / axis.source_stride : 0;
    source += i * axis.source_stride, target += i * axis.target_stride;
    for (; i < axis.count && source < range->stop; i++, source += axis.source_stride, target += axis.target_stride)
        depth == 1 ? visit_run(source, target, box->run, range) : visit_box(box, depth - 1, source, target, range);
}

void copy_range(const int64_t *table, int64_t rows, int dimensions, int64_t start, int64_t stop, int64_t memory) {
    Range range = {start, stop, memory};
    Box box;
    for (int64_t row = 0; row < rows; row++, table += 3 + 3 * dimensions) {
        read_box(table, dimensions, &box);
        visit_box(&box, box.depth, box.source, box.target, &range);
    }
}

/* ---- The hash of a box, as a sum over its bytes. A box's "target" is its position. ---- */

static int hash_box(const Box *box, int depth, int64_t source, int64_t position, uint64_t *sum, Clock *clock) {
    if (depth > 0) {
        Axis axis = box->axes[depth - 1];
        for (int64_t i = 0; i < axis.count; i++, source += axis.source_stride, position += axis.target_stride)
            if (!hash_box(box, depth - 1, source, position, sum, clock)) return 0;
        return 1;
    }
    for (int64_t done = 0, size; done < box->run; done += size) {
        size = smaller(box->run - done, BYTES_PER_CLOCK_CHECK);
        *sum += hash_bytes((const uint8_t *)(source + done), size, position + done);
        if ((clock->bytes_until_check -= size) <= 0 && is_overdue(clock)) return 0;
    }
    return 1;
}

static __attribute__((noinline)) int hash_all(const int64_t *table, int64_t rows, int dimensions, double deadline,
                                              uint64_t *hashes) {
    Clock clock = {deadline, BYTES_PER_CLOCK_CHECK};
    Box box;
    for (int64_t row = 0; row < rows; row++, table += 3 + 3 * dimensions) {
        read_box(table, dimensions, &box);
        if (!hash_box(&box, box.depth, box.source, box.target, hashes + row, &clock)) return 0;
    }
    return 1;
}

/* Adds the hash of each box to `hashes`. Returns as `copy_boxes` does. */
int hash_boxes(const int64_t *table, int64_t rows, int dimensions, double deadline, uint64_t *hashes) {
    RETURN_OR_FAULT(hash_all(table, rows, dimensions, deadline, hashes));
}
