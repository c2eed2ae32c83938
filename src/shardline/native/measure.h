/* What stripe.c needs of measure.c. */

#include <stdint.h>

typedef struct Meter Meter;

/* Takes the next bytes of those that the meter was set up for. */
void measure(Meter *meter, const uint8_t *bytes, int64_t size);
