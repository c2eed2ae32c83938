/* The processor stops prefetching at the edge of each small page, which can halve the speed of a pass over memory. */

#define PREFETCH_AHEAD(address) __builtin_prefetch((const char *)(address) + 8192, 0, 2)
