/* What copy.c needs of hash.c. */

#include <stdint.h>

/* The bytes begin at this position of their box. */
uint64_t hash_bytes(const uint8_t *bytes, int64_t size, uint64_t position);
