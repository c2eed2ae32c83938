/* The hash of AES-GMAC, so that a pump can take it without the GIL. Tests hold it to the tags of `cryptography`, which
 * makes them all on a processor that lacks these instructions. No branch or address depends on the key or the bytes.
 *
 * It is computed as POLYVAL, on blocks whose bytes are reversed (RFC 8452, appendix A). */

#include "gmac.h"

#include <stdlib.h>
#include <string.h>

int gmac_size(void) { return sizeof(Gmac); }

#ifdef __x86_64__
#include <immintrin.h>

#define WIDE __attribute__((target("avx512f,avx512bw,vpclmulqdq")))
#define TIMES _mm512_clmulepi64_epi128

/* Four products, each in Karatsuba's three parts. */
typedef struct {
    __m512i low, middle, high;
} Products;

WIDE static inline __m512i swapped(__m512i blocks) { return _mm512_shuffle_epi32(blocks, _MM_PERM_BADC); }

WIDE static inline __m512i reversed(__m512i blocks) {
    return _mm512_shuffle_epi8(blocks, _mm512_broadcast_i32x4(_mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f)));
}

WIDE static inline __m512i load_one(const uint8_t *block) { return _mm512_maskz_loadu_epi64(3, block); }

WIDE static inline void store_one(uint8_t *block, __m512i blocks) { _mm_storeu_si128((__m128i *)block, _mm512_castsi512_si128(blocks)); }

WIDE static inline void add_product(Products *sum, __m512i a, __m512i b) {
    sum->low ^= TIMES(a, b, 0x00), sum->high ^= TIMES(a, b, 0x11);
    sum->middle ^= TIMES(a ^ swapped(a), b ^ swapped(b), 0x00);
}

/* Returns the sum of the four, in the first block. */
WIDE static inline __m512i reduced(Products products) {
    const __m512i polynomial = _mm512_set1_epi64(0xc200000000000000);
    __m512i middle = products.middle ^ products.low ^ products.high ^ swapped(products.low) ^ TIMES(products.low, polynomial, 0x00);
    __m512i sum = products.high ^ swapped(middle) ^ TIMES(middle, polynomial, 0x00);
    sum ^= _mm512_shuffle_i64x2(sum, sum, _MM_PERM_BADC);
    return _mm512_maskz_xor_epi64(3, sum, _mm512_shuffle_i64x2(sum, sum, _MM_PERM_CDAB));
}

/* The highest comes first. */
WIDE static void take_powers(Gmac *gmac) {
    __m512i key = load_one(gmac->key), power = key;
    for (int block = GROUP_BLOCKS - 1; block >= 0; block--) {
        Products product = {0};
        store_one(gmac->powers + block * GMAC_BYTES, power);
        add_product(&product, power, key);
        power = reduced(product);
    }
}

WIDE static void absorb(Gmac *gmac, const uint8_t *bytes, int64_t groups) {
    __m512i sum = load_one(gmac->sum);
    for (; groups--; bytes += GROUP_BYTES) {
        Products products = {0};
        for (int at = 64; at < GROUP_BYTES; at += 64)
            add_product(&products, reversed(_mm512_loadu_si512(bytes + at)), _mm512_loadu_si512(gmac->powers + at));
        add_product(&products, reversed(_mm512_loadu_si512(bytes)) ^ sum, _mm512_loadu_si512(gmac->powers));
        sum = reduced(products);
    }
    store_one(gmac->sum, sum);
}

WIDE void gmac_add(Gmac *gmac, const uint8_t *bytes, int64_t size) {
    if (!gmac->size) take_powers(gmac);
    int64_t held = gmac->size % GROUP_BYTES;
    gmac->size += size;
    if (held) {
        int64_t taken = size < GROUP_BYTES - held ? size : GROUP_BYTES - held;
        memcpy(gmac->pending + held, bytes, taken);
        if (held + taken < GROUP_BYTES) return;
        absorb(gmac, gmac->pending, 1);
        bytes += taken, size -= taken;
    }
    absorb(gmac, bytes, size / GROUP_BYTES);
    memcpy(gmac->pending, bytes + size - size % GROUP_BYTES, size % GROUP_BYTES);
}

WIDE void gmac_finish(Gmac *gmac, uint8_t *tag) {
    uint8_t last[GROUP_BYTES] = {0};
    const uint64_t bits[2] = {__builtin_bswap64(8 * gmac->size), 0};
    gmac_add(gmac, last, -gmac->size % GMAC_BYTES);
    gmac_add(gmac, (const uint8_t *)bits, sizeof bits);
    int64_t held = gmac->size % GROUP_BYTES;
    if (held) { /* Zeros ahead of these blocks add nothing, once the sum so far is moved into the first of them. */
        uint8_t *first = memcpy(last + GROUP_BYTES - held, gmac->pending, held);
        store_one(first, load_one(first) ^ reversed(load_one(gmac->sum)));
        memset(gmac->sum, 0, GMAC_BYTES);
        absorb(gmac, last, 1);
    }
    store_one(tag, reversed(load_one(gmac->sum)) ^ load_one(gmac->mask));
}
#else
void gmac_add(Gmac *gmac, const uint8_t *bytes, int64_t size) { abort(); }
void gmac_finish(Gmac *gmac, uint8_t *tag) { abort(); }
#endif
