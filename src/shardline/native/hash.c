/* The hash by which copies are compared. hashing.py defines it. */

#include "hash.h"
#include "prefetch.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

enum { BLOCK_WORDS = 1024, BLOCK_BYTES = 4 * BLOCK_WORDS, LINE_WORDS = 16, LINE_BYTES = 4 * LINE_WORDS };
typedef uint32_t Word __attribute__((aligned(1), may_alias));

static inline uint64_t split_mix(uint64_t number) {
    uint64_t z = (number + 1) * 0x9E3779B97F4A7C15;
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9;
    z = (z ^ z >> 27) * 0x94D049BB133111EB;
    return z ^ z >> 31;
}

static uint32_t word_keys[BLOCK_WORDS + 1] __attribute__((aligned(64))); /* The last is loaded, but never used. */

static __attribute__((constructor)) void make_word_keys(void) {
    for (int i = 0; i < BLOCK_WORDS; i++) word_keys[i] = split_mix(i) >> 32 | 1;
}

static uint64_t weigh_words(const Word *words, const uint32_t *keys, int64_t count) {
    uint64_t sum = 0;
    for (int64_t i = 0; i < count; i++) sum += (uint64_t)words[i] * keys[i];
    return sum;
}

#ifdef __x86_64__
/* A compiler would widen the words first, at half this speed. */
__attribute__((target("avx2"))) static uint64_t weigh_lines(const Word *words, const uint32_t *keys, int64_t count) {
    __m256i sums = _mm256_setzero_si256();
    for (; count; count -= LINE_WORDS) {
        PREFETCH_AHEAD(words);
        for (int half = 0; half < 2; half++, words += 8, keys += 8) {
            __m256i even = _mm256_loadu_si256((const void *)words), odd = _mm256_srli_epi64(even, 32);
            even = _mm256_mul_epu32(even, _mm256_loadu_si256((const void *)keys));
            odd = _mm256_mul_epu32(odd, _mm256_loadu_si256((const void *)(keys + 1)));
            sums = _mm256_add_epi64(sums, _mm256_add_epi64(even, odd));
        }
    }
    return (uint64_t)sums[0] + sums[1] + sums[2] + sums[3];
}
#endif

static inline uint64_t weigh_byte(uint8_t byte, uint64_t at) { return ((uint64_t)byte << 8 * (at % 4)) * word_keys[at / 4]; }

/* The bytes lie within one block, from `at` on. */
static inline uint64_t weigh(const uint8_t *bytes, int64_t size, uint64_t at) {
    uint64_t sum = 0;
    for (; size && at % 4; size--) sum += weigh_byte(*bytes++, at++);
#ifdef __x86_64__
    if (size >= LINE_BYTES && __builtin_cpu_supports("avx2")) {
        int64_t lines = size - size % LINE_BYTES;
        sum += weigh_lines((const Word *)bytes, word_keys + at / 4, lines / 4);
        bytes += lines, at += lines, size -= lines;
    }
#endif
    sum += weigh_words((const Word *)bytes, word_keys + at / 4, size / 4);
    for (int64_t i = size & ~3; i < size; i++) sum += weigh_byte(bytes[i], at + i);
    return sum;
}

uint64_t hash_bytes(const uint8_t *bytes, int64_t size, uint64_t position) {
    uint64_t sum = 0;
    for (int64_t piece; size; bytes += piece, position += piece, size -= piece) {
        int64_t at = position % BLOCK_BYTES;
        piece = size < BLOCK_BYTES - at ? size : BLOCK_BYTES - at;
        sum += weigh(bytes, piece, at) * (split_mix(position / BLOCK_BYTES + BLOCK_WORDS) | 1);
    }
    return sum;
}
