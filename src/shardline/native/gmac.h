/* An AES-GMAC in the making. rpc/auth/tags.py fills in the first two fields, for which it needs AES, and zeroes the rest. */

#include <stdint.h>

enum { GMAC_BYTES = 16, GROUP_BLOCKS = 32, GROUP_BYTES = GROUP_BLOCKS * GMAC_BYTES };

typedef struct {
    uint8_t key[GMAC_BYTES], mask[GMAC_BYTES];
    uint8_t sum[GMAC_BYTES], powers[GROUP_BYTES], pending[GROUP_BYTES];
    uint64_t size;
} Gmac;

void gmac_add(Gmac *gmac, const uint8_t *bytes, int64_t size);
void gmac_finish(Gmac *gmac, uint8_t *tag);
