/* Rounds float32 to bfloat16 as PyTorch does: to the nearest, and a tie to the even one. */

#include <stdint.h>

void round_to_bfloat16(const uint32_t *restrict source, uint16_t *restrict target, int64_t count) {
    for (int64_t at = 0; at < count; at++) {
        uint32_t bits = source[at];
        int is_nan = (int32_t)(bits & 0x7fffffff) > 0x7f800000; /* Rounding could turn it into a number. */
        target[at] = (is_nan ? bits | 0x400000 : bits + 0x7fff + (bits >> 16 & 1)) >> 16;
    }
}
