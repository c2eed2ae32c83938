/* What copy.c needs of hash.c. */

#include <stdint.h>

/* The processor stops prefetching at the edge of each small page, which halves the speed of a plain pass. */
#define PREFETCH_AHEAD(address) __builtin_prefetch((const char *)(address) + 8192, 0, 2)

/* The bytes begin at this position of their box. */
uint64_t hash_bytes(const uint8_t *bytes, int64_t size, uint64_t position);
