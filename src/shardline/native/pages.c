/* Makes thousands of system calls on pages in one call, without the GIL. worker/save/written.py says what they ask. */

#include <errno.h>
#include <stdint.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

enum { POPULATE_WRITE = 23, COLLAPSE = 25 }; /* for `madvise`; older headers lack them */

/* Each row of the table is the argument of one `ioctl`. */
void control_each(int descriptor, unsigned long request, int64_t *table, int64_t rows, int64_t columns,
                  int64_t *results) {
    for (int64_t row = 0; row < rows; row++) results[row] = ioctl(descriptor, request, table + row * columns);
}

/* Linux 6.11's `procmap_query`, which older headers lack. */
typedef struct {
    int64_t size, query_flags, address, start, stop, flags, page_size, offset, inode, device, unused[3];
} Mapping;
enum { READABLE = 1, SHARED = 8, THIS_OR_NEXT = 16 };

/* Notes the mappings that these sorted ranges touch, if they are private and of no file. Returns how many, or -1. */
int private_mappings(int maps, const int64_t (*ranges)[2], int count, int64_t (*found)[2], int room) {
    int noted = 0;
    for (int64_t i = 0, at = 0; i < count; i++)
        while (at < ranges[i][1] && noted < room) {
            Mapping next = {.size = sizeof next, .query_flags = THIS_OR_NEXT};
            next.address = at > ranges[i][0] ? at : ranges[i][0];
            if (ioctl(maps, _IOWR('f', 17, Mapping), &next)) return errno == ENOENT ? noted : -1;
            /* A mapping may have grown downwards since the last answer. */
            if ((next.flags & (READABLE | SHARED)) == READABLE && !next.inode && !next.device)
                found[noted][0] = next.start > at ? next.start : at, found[noted++][1] = next.stop;
            at = next.stop;
        }
    return noted;
}

/* Returns 0 once the kernel has no huge page left. Each further try would compact memory again. */
static int collapse(void *start, int64_t size) { return !madvise(start, size, COLLAPSE) || (errno != ENOMEM && errno != EBUSY); }

void collapse_each(const int64_t *starts, int64_t count, int64_t size) {
    for (int64_t i = 0; i < count; i++)
        if (!collapse((void *)starts[i], size)) return;
}

/* The kernel makes a huge page of shared memory only where there is a small one. */
int fill_with_huge_pages(char *start, int64_t size, int64_t huge_page_bytes) {
    for (int64_t at = 0; at < size; at += huge_page_bytes)
        if (madvise(start + at, 1, POPULATE_WRITE)) return 0;
    return collapse(start, size);
}

/* Returns an error's number, or 0. */
int map_over(void *start, int64_t size, int descriptor) {
    return mmap(start, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, descriptor, 0) == MAP_FAILED ? errno : 0;
}
