/* Copies a worker's pieces out of lent blocks, each of which it checks while it is in the cache. See worker/restore/loans.py. */

#include <stdint.h>
#include <string.h>
#include <unistd.h>

void checksum_listed(const void *segment, const int64_t *numbers, int64_t first, int64_t stop, const uint8_t *blocks, uint64_t *checksums);
void copy_range(const int64_t *table, int64_t rows, int dimensions, int64_t start, int64_t stop, int64_t memory);

typedef struct {
    int64_t number, address, size;
    int64_t position; /* among the bytes of all places, or else the pointer to its record */
    uint64_t checksum;
    int64_t first_row, stop_row; /* of the copies that may want some of it */
} Block;

typedef struct {
    int64_t offset, size;
} Place;

static int copy_if_intact(const int64_t *table, int dimensions, const void *segment, const Block *block, const uint8_t *bytes,
                          uint64_t checksum) {
    uint64_t found;
    checksum_listed(segment, &block->number, 0, 1, bytes, &found);
    if (found != checksum) return 0;
    if (!table) return 1;
    copy_range(table + block->first_row * (3 + 3 * dimensions), block->stop_row - block->first_row, dimensions, block->address,
               block->address + block->size, (int64_t)bytes);
    return 1;
}

/* Returns 0 at the first block that is unreadable or damaged, of which it copies nothing.
   With no table, `scratch` is a window that begins at address 0, and each block is only read to its place there. */
int copy_lent(const int64_t *table, int dimensions, const void *segment, const Block *block, int64_t count, int arena,
              const Place *place, uint8_t *scratch) {
    for (int64_t place_start = 0; count--; block++) {
        uint8_t *bytes = table ? scratch : scratch + block->address;
        for (int64_t done = 0, size; done < block->size; done += size) {
            int64_t at = block->position + done;
            while (place_start + place->size <= at) place_start += place++->size;
            size = place_start + place->size - at;
            size = pread(arena, bytes + done, size < block->size - done ? size : block->size - done, place->offset + at - place_start);
            if (size <= 0) return 0;
        }
        if (!copy_if_intact(table, dimensions, segment, block, bytes, block->checksum)) return 0;
    }
    return 1;
}

/* The same for the records of a segment with one fragment, in which each block is followed by its writer's checksum. */
int copy_records(const int64_t *table, int dimensions, const void *segment, const Block *block, int64_t count) {
    for (uint64_t checksum; count--; block++) {
        const uint8_t *record = (const uint8_t *)block->position;
        memcpy(&checksum, record + block->size, sizeof checksum);
        if (!copy_if_intact(table, dimensions, segment, block, record, checksum)) return 0;
    }
    return 1;
}
