/* CRC-64 (ECMA, reflected), which is ISA-L's. The copy of ISA-L that we load multiplies only 16 bytes at a time, so
 * where the processor can take 64, a long message is first folded into a short one with the same checksum. */

#include <stdint.h>

uint64_t (*isal_crc64)(uint64_t seed, const uint8_t *bytes, uint64_t size);

#ifdef __x86_64__
#include <immintrin.h>

enum { VECTORS = 4, FOLDED_BYTES = 64 * VECTORS, XOR_OF_THREE = 0x96 };

/* x^2111 and x^2047 modulo the polynomial. They move each half of 16 bytes on by FOLDED_BYTES. */
#define FOR_LOW_HALF 0x8260adf2381ad81c
#define FOR_HIGH_HALF 0xf31fd9271e228b79

__attribute__((target("avx512f,vpclmulqdq"))) static uint64_t fold(uint64_t seed, const uint8_t *bytes, uint64_t size) {
    const __m512i powers = _mm512_broadcast_i32x4(_mm_set_epi64x(FOR_HIGH_HALF, FOR_LOW_HALF));
    __m512i sums[VECTORS];
    uint8_t folded[FOLDED_BYTES];
    for (int i = 0; i < VECTORS; i++) sums[i] = _mm512_loadu_si512(bytes + 64 * i);
    sums[0] ^= _mm512_maskz_set1_epi64(1, ~seed);
    while (bytes += FOLDED_BYTES, (size -= FOLDED_BYTES) >= FOLDED_BYTES)
        for (int i = 0; i < VECTORS; i++)
            sums[i] = _mm512_ternarylogic_epi64(_mm512_clmulepi64_epi128(sums[i], powers, 0x00),
                                                _mm512_clmulepi64_epi128(sums[i], powers, 0x11),
                                                _mm512_loadu_si512(bytes + 64 * i), XOR_OF_THREE);
    for (int i = 0; i < VECTORS; i++) _mm512_storeu_si512(folded + 64 * i, sums[i]);
    return isal_crc64(isal_crc64(~0ull, folded, FOLDED_BYTES), bytes, size);
}
#endif

uint64_t folded_crc64(uint64_t seed, const uint8_t *bytes, uint64_t size) {
#ifdef __x86_64__
    if (size >= 2 * FOLDED_BYTES && __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("vpclmulqdq"))
        return fold(seed, bytes, size);
#endif
    return isal_crc64(seed, bytes, size);
}
