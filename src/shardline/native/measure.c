/* Counts the NaNs and infinities among floating-point items, and finds the largest and the sum of the other squares.
 *
 * Each piece first goes through a loop that the compiler can vectorize, and that is right only for ordinary numbers.
 * Its largest magnitude shows whether they were. If not, the piece is read again without them, or else item by item.
 * measure.py fills in the structs, and journal/the-last-sound-step.md has the speeds. */

#include "measure.h"
#include "prefetch.h"

#include <float.h>
#include <string.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#define INLINE static inline __attribute__((always_inline))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define LANES 32
#define PIECE_ITEMS 4096 /* so that a lane adds up few enough squares for a float to stay accurate */
#define ITEM_BYTES_MAX 32
#define WINDOW 24 /* a scaled magnitude within 2^-24 and 2^24 leaves room for the sum, and for the squares that matter */

typedef struct {
    int64_t bytes, parts;  /* a complex item has two parts of that many bytes */
    int64_t is_swapped, has_nibbles;
    int64_t mask;          /* the bits of the magnitude */
    int64_t mantissa_bits, bias;
    int64_t largest;       /* the highest magnitude that is finite. Those above are NaN, except for `infinity`. */
    int64_t infinity, nan; /* `nan` is the negative zero of the formats that use that. Either is -1 if there is none. */
} Format;

typedef struct {
    int64_t nans, infinities;
    long double largest, sum; /* of squares. The square of a double fits. */
} Found;

typedef struct {
    int64_t start, stop, format;
} Run;

struct Meter {
    int64_t position, run, runs_count;
    const Run *runs; /* rising, and each of whole items */
    const Format *formats;
    Found *found; /* one for each run */
    int64_t exponent; /* that of the last piece's largest float, since the next piece is likely to be alike */
    uint8_t cut_item[ITEM_BYTES_MAX];
};

#define BITS_AS(name, Type, Bits) \
    INLINE Type name(Bits bits) { \
        Type value; \
        memcpy(&value, &bits, sizeof value); \
        return value; \
    }
BITS_AS(as_float, float, uint32_t)
BITS_AS(as_double, double, uint64_t)

typedef uint64_t Bits64 __attribute__((aligned(1), may_alias));
typedef uint32_t Bits32 __attribute__((aligned(1), may_alias));
typedef uint16_t Bits16 __attribute__((aligned(1), may_alias));

INLINE void add(Found *found, long double largest, long double sum) {
    found->largest = MAX(found->largest, largest), found->sum += sum;
}

INLINE double value_of(const Format *format, int64_t magnitude) {
    if (format->bytes == 8) return as_double(magnitude);
    uint64_t rebias = (uint64_t)(1023 - format->bias) << 52;
    double normal = as_double(((uint64_t)magnitude << (52 - format->mantissa_bits)) + rebias);
    int is_subnormal = format->mantissa_bits && !(magnitude >> format->mantissa_bits);
    return is_subnormal ? 2 * normal - as_double(rebias + (1ull << 52)) : normal;
}

/* Return the magnitude of one part of an item, or 0 if that is not finite. */
INLINE double magnitude_at(const Format *format, int bytes, const uint8_t *part, int shift, int *is_nan, int *is_infinite) {
    uint64_t bits = bytes == 1 ? *part >> shift : bytes == 2 ? *(const Bits16 *)part : bytes == 4 ? *(const Bits32 *)part : *(const Bits64 *)part;
    if (bytes > 1 && format->is_swapped) bits = __builtin_bswap64(bits) >> (64 - 8 * bytes);
    int64_t magnitude = bits & format->mask;
    if (magnitude <= format->largest && (int64_t)bits != format->nan) return value_of(format, magnitude);
    *is_infinite |= magnitude == format->infinity, *is_nan |= magnitude != format->infinity;
    return 0;
}

INLINE long double long_double_at(const Format *format, int bytes, const uint8_t *part, int shift, int *is_nan, int *is_infinite) {
    long double value;
    for (int i = 0; i < bytes; i++) ((uint8_t *)&value)[i] = part[format->is_swapped ? bytes - 1 - i : i];
    if (value >= -LDBL_MAX && value <= LDBL_MAX) return value;
    *is_infinite |= value == value, *is_nan |= value != value;
    return 0;
}

/* `Square` must hold the square of any item. A long double takes several times as long as a double. */
#define MEASURE_EACH(Square, read, bytes) \
    { \
        Square largest = 0, sum = 0; \
        for (; count--; item += bytes * format.parts) \
            for (int shift = 0; shift <= (bytes == 1 ? 4 * format.has_nibbles : 0); shift += 4) { \
                int is_nan = 0, is_infinite = 0; \
                Square real = read(&format, bytes, item, shift, &is_nan, &is_infinite); \
                Square imaginary = format.parts == 2 ? read(&format, bytes, item + bytes, 0, &is_nan, &is_infinite) : 0; \
                Square square = is_nan | is_infinite ? 0 : real * real + imaginary * imaginary; \
                nans += is_nan, infinities += is_infinite, largest = MAX(largest, square), sum += square; \
            } \
        add(found, largest, sum); \
    }

static void measure_each(const Format *of_items, const uint8_t *item, int64_t count, Found *found) {
    const Format format = *of_items;
    int64_t nans = 0, infinities = 0;
    if (format.bytes == 1) MEASURE_EACH(double, magnitude_at, 1)
    else if (format.bytes == 2) MEASURE_EACH(double, magnitude_at, 2)
    else if (format.bytes == 4) MEASURE_EACH(double, magnitude_at, 4)
    else if (format.bytes == 8) MEASURE_EACH(long double, magnitude_at, 8)
    else MEASURE_EACH(long double, long_double_at, (int)sizeof(long double))
    found->nans += nans, found->infinities += infinities;
}

/* The loops below take a multiple of 2 * LANES items. They return the highest magnitude, and set the sum of squares. */

INLINE double sum_of_lanes(const float *lanes) {
    double sums[4] = {0};
    for (int i = 0; i < LANES; i += 4)
        for (int j = 0; j < 4; j++) sums[j] += lanes[i + j];
    return sums[0] + sums[1] + sums[2] + sums[3];
}

/* A sum that begins at the least normal float never is subnormal, which would be slow on some processors. */
#define LANES_OF(sums) \
    float sums[LANES]; \
    for (int j = 0; j < LANES; j++) sums[j] = FLT_MIN

INLINE int64_t scan_float32(const Bits32 *items, int64_t count, float scale, double *sum) {
    LANES_OF(sums);
    int32_t highests[LANES] = {0}, highest = 0;
    for (int64_t i = 0; i < count; i += LANES, PREFETCH_AHEAD(items + i), PREFETCH_AHEAD(items + i + LANES / 2))
        for (int j = 0; j < LANES; j++) {
            int32_t magnitude = items[i + j] & 0x7fffffff;
            float value = as_float(magnitude) * scale;
            highests[j] = MAX(highests[j], magnitude), sums[j] += value * value;
        }
    for (int j = 0; j < LANES; j++) highest = MAX(highest, highests[j]);
    *sum = sum_of_lanes(sums);
    return highest;
}

INLINE int64_t highest_of_16(const Bits16 *items, int64_t count) {
    int16_t highests[2 * LANES] = {0}, highest = 0;
    for (int64_t i = 0; i < count; i += 2 * LANES)
        for (int j = 0; j < 2 * LANES; j++) highests[j] = MAX(highests[j], (int16_t)(items[i + j] & 0x7fff));
    for (int j = 0; j < 2 * LANES; j++) highest = MAX(highest, highests[j]);
    return highest;
}

INLINE int64_t scan_bfloat16(const Bits32 *pairs, int64_t count, float scale, double *sum) {
    LANES_OF(lows);
    LANES_OF(highs);
    for (int64_t i = 0; i < count / 2; i += LANES, PREFETCH_AHEAD(pairs + i), PREFETCH_AHEAD(pairs + i + LANES / 2))
        for (int j = 0; j < LANES; j++) {
            float low = as_float(pairs[i + j] << 16) * scale, high = as_float(pairs[i + j] & 0xffff0000) * scale;
            lows[j] += low * low, highs[j] += high * high;
        }
    *sum = sum_of_lanes(lows) + sum_of_lanes(highs);
    return highest_of_16((const Bits16 *)pairs, count);
}

INLINE int64_t scan_float64(const Bits64 *items, int64_t count, double *sum) {
    double sums[LANES / 2] = {0};
    int64_t highests[LANES / 2] = {0}, highest = 0;
    for (int64_t i = 0; i < count; i += LANES / 2)
        for (int j = 0; j < LANES / 2; j++) {
            int64_t magnitude = items[i + j] & INT64_MAX;
            highests[j] = MAX(highests[j], magnitude), sums[j] += as_double(magnitude) * as_double(magnitude);
        }
    *sum = 0;
    for (int j = 0; j < LANES / 2; j++) highest = MAX(highest, highests[j]), *sum += sums[j];
    return highest;
}

#ifdef __x86_64__
static inline int has_avx2(void) { return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"); }

/* For the formats that are a float16 but for a shift and a scale. The processor then converts them, subnormals too.
 * Every one that has AVX2 can. */
__attribute__((target("avx2,fma,f16c"))) static int64_t scan_as_halves(const Format *format, const uint8_t *items,
                                                                     int64_t count, double *sum) {
    __m256i halves[PIECE_ITEMS / 16];
    int64_t highest = 0, step = 64 * format->bytes;
    const uint8_t *source = items;
    if (format->bytes == 1) {
        __m256i mask = _mm256_set1_epi8(format->mask), shift = _mm256_set1_epi16(1 << (10 - format->mantissa_bits));
        __m256i highests = _mm256_setzero_si256();
        for (int64_t i = 0; i < count / 32; i++) {
            __m256i magnitudes = _mm256_loadu_si256((const __m256i *)items + i) & mask;
            highests = _mm256_max_epu8(highests, magnitudes);
            halves[2 * i] = _mm256_mullo_epi16(magnitudes & _mm256_set1_epi16(0xff), shift);
            halves[2 * i + 1] = _mm256_mullo_epi16(_mm256_srli_epi16(magnitudes, 8), shift);
        }
        for (int j = 0; j < 32; j++) highest = MAX(highest, ((const uint8_t *)&highests)[j]);
        if (format->nan >= 0 && memchr(items, format->nan, count)) return INT64_MAX;
        items = (const uint8_t *)halves;
    } else
        highest = highest_of_16((const Bits16 *)items, count);
    __m256 sums[8] = {0};
    for (int64_t i = 0; i < count / 8; i += 8, source += step, PREFETCH_AHEAD(source), PREFETCH_AHEAD(source + step / 2))
        for (int j = 0; j < 8; j++) {
            __m256 values = _mm256_cvtph_ps(_mm_loadu_si128((const __m128i *)items + i + j));
            sums[j] = _mm256_fmadd_ps(values, values, sums[j]);
        }
    float lanes[LANES];
    for (int j = 0; j < 4; j++) _mm256_storeu_ps(lanes + 8 * j, sums[j] + sums[j + 4]);
    double scale = as_double((uint64_t)(1023 + 15 - format->bias) << 52);
    *sum = sum_of_lanes(lanes) * scale * scale;
    return highest;
}
#endif

/* For the formats of `bytes` bytes whose squares all fit in a float. This is `value_of` without a branch. */
INLINE int64_t scan_narrow(const Format *format, int bytes, const uint8_t *items, int64_t count, double *sum) {
#ifdef __x86_64__
    if (format->largest >> format->mantissa_bits < 31 && has_avx2()) return scan_as_halves(format, items, count, sum);
#endif
    LANES_OF(sums);
    uint32_t mask = format->mask, shift = 23 - format->mantissa_bits, rebias = (127 - format->bias) << 23;
    float least_normal = as_float(rebias + (1 << 23));
    for (int64_t i = 0; i < count / (4 / bytes); i += LANES / 2)
        for (int part = 0; part < 4 / bytes; part++)
            for (int j = 0; j < LANES / 2; j++) {
                uint32_t magnitude = ((const Bits32 *)items)[i + j] >> 8 * bytes * part & mask;
                float normal = as_float((magnitude << shift) + rebias), subnormal = 2 * normal - least_normal;
                int32_t one, other; /* GCC takes the lower of two floats only with a branch */
                memcpy(&one, &normal, 4), memcpy(&other, &subnormal, 4);
                float value = as_float(one < other ? one : other);
                sums[part % 2 * LANES / 2 + j] += value * value;
            }
    *sum = sum_of_lanes(sums);
    if (bytes == 2) return highest_of_16((const Bits16 *)items, count);
    uint8_t highest = 0;
    for (int64_t i = 0; i < count; i++) highest = MAX(highest, (uint8_t)(items[i] & mask));
    return format->nan >= 0 && memchr(items, format->nan, count) ? INT64_MAX : highest;
}

#define CLEAN(Bits, Word) \
    { \
        Word mask = format->mask, largest = format->largest, infinity = format->infinity, nan = format->nan; \
        int32_t odd = 0, infinite = 0; \
        for (int64_t i = 0; i < count; i++) { \
            Word bits = ((const Bits *)items)[i], is_odd = ((bits & mask) > largest) | (bits == nan); \
            odd += is_odd, infinite += (bits & mask) == infinity, ((Bits *)clean)[i] = bits & (is_odd - 1); \
        } \
        found->nans += odd - infinite, found->infinities += infinite; \
    }

/* Count the items that are not finite, and copy all with zeros in their place. */
INLINE void take_odd_ones(const Format *format, const uint8_t *restrict items, int64_t count, uint8_t *restrict clean, Found *found) {
    if (format->bytes == 1) CLEAN(uint8_t, int32_t)
    else if (format->bytes == 2) CLEAN(Bits16, int32_t)
    else if (format->bytes == 4) CLEAN(Bits32, int32_t)
    else CLEAN(Bits64, int64_t)
}

/* Return 0, and add nothing, unless the items are ordinary. */
INLINE int measure_quickly(Meter *meter, const Format *format, const uint8_t *items, int64_t count, Found *found) {
    int64_t highest;
    double sum;
    if (format->bias == 127)
        for (;;) {
            float scale = as_float((254 - meter->exponent) << 23);
            highest = format->bytes == 4 ? scan_float32((const Bits32 *)items, count, scale, &sum)
                      : scale == 1       ? scan_bfloat16((const Bits32 *)items, count, 1, &sum)
                                         : scan_bfloat16((const Bits32 *)items, count, scale, &sum);
            int64_t exponent = highest >> format->mantissa_bits, off = exponent - meter->exponent;
            sum /= (double)scale * scale;
            if (!highest || highest > format->largest || (off >= -WINDOW && off <= WINDOW)) break;
            meter->exponent = exponent >= 127 - WINDOW && exponent <= 127 + WINDOW ? 127 : exponent < 253 ? exponent : 253;
        }
    else if (format->bytes == 8) {
        highest = scan_float64((const Bits64 *)items, count, &sum);
        if (highest && (as_double(highest) < 0x1p-400 || as_double(highest) > 0x1p400)) return 0;
    } else
        highest = format->bytes == 2 ? scan_narrow(format, 2, items, count, &sum) : scan_narrow(format, 1, items, count, &sum);
    if (highest > format->largest) return 0;
    long double largest = value_of(format, highest);
    if (highest) add(found, largest * largest, sum);
    return 1;
}

INLINE void measure_items(Meter *meter, const Format *format, const uint8_t *items, int64_t count, Found *found) {
    uint8_t clean[8 * PIECE_ITEMS];
    int is_usual = format->parts == 1 && !format->is_swapped && !format->has_nibbles && format->mantissa_bits;
    for (int64_t piece; count; items += piece * format->bytes * format->parts, count -= piece) {
        piece = count < 2 * LANES ? count : count < PIECE_ITEMS ? count - count % (2 * LANES) : PIECE_ITEMS;
        if (piece < 2 * LANES || !is_usual)
            measure_each(format, items, piece, found);
        else if (!measure_quickly(meter, format, items, piece, found)) {
            take_odd_ones(format, items, piece, clean, found);
            if (!measure_quickly(meter, format, clean, piece, found)) measure_each(format, clean, piece, found);
        }
    }
}

INLINE void measure_runs(Meter *meter, const uint8_t *bytes, int64_t size) {
    int64_t first = meter->position, end = meter->position += size;
    for (; meter->run < meter->runs_count && meter->runs[meter->run].start < end; meter->run++) {
        const Run *run = &meter->runs[meter->run];
        const Format *format = &meter->formats[run->format];
        Found *found = &meter->found[meter->run];
        int64_t at = MAX(first, run->start), stop = end < run->stop ? end : run->stop, item = format->bytes * format->parts;
        int64_t kept = (at - run->start) % item;
        if (kept) {
            int64_t more = item - kept < stop - at ? item - kept : stop - at;
            memcpy(meter->cut_item + kept, bytes + (at - first), more);
            if (kept + more == item) measure_each(format, meter->cut_item, 1, found);
            at += more;
        }
        int64_t count = (stop - at) / item;
        measure_items(meter, format, bytes + (at - first), count, found);
        at += count * item;
        memcpy(meter->cut_item, bytes + (at - first), stop - at);
        if (stop < run->stop) break;
    }
}

#ifdef __x86_64__
/* A square that underflows is too small to matter, and takes Intel's processors thirty times as long unless it is flushed. */
__attribute__((target("avx2,fma"))) static void measure_with_avx2(Meter *meter, const uint8_t *bytes, int64_t size) {
    const unsigned usual = _mm_getcsr();
    _mm_setcsr(usual | _MM_FLUSH_ZERO_ON);
    measure_runs(meter, bytes, size);
    _mm_setcsr(usual);
}
#endif

void measure(Meter *meter, const uint8_t *bytes, int64_t size) {
#ifdef __x86_64__
    if (has_avx2()) return measure_with_avx2(meter, bytes, size);
#endif
    measure_runs(meter, bytes, size);
}
