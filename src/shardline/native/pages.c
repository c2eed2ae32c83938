/* Makes thousands of system calls on pages in one call, without the GIL. worker/written.py says what they ask. */

#include <errno.h>
#include <stdint.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#define COLLAPSE 25 /* MADV_COLLAPSE, which older headers lack */

/* Each row of the table is the argument of one `ioctl`. */
void control_each(int descriptor, unsigned long request, int64_t *table, int64_t rows, int64_t columns,
                  int64_t *results) {
    for (int64_t row = 0; row < rows; row++) results[row] = ioctl(descriptor, request, table + row * columns);
}

/* It ends once the kernel has no huge page left, since each further try would compact memory again. */
void collapse_each(const int64_t *starts, int64_t count, int64_t size) {
    for (int64_t i = 0; i < count; i++)
        if (madvise((void *)starts[i], size, COLLAPSE) && (errno == ENOMEM || errno == EBUSY)) return;
}
