# The soak's measure of an etcd member's memory

The line `memory, MB` is the resident memory, with the collector's target in place of the heap. Its limit, the other lines, the faults and the seed are unchanged.

| Before | Now |
|---|---|
| It subtracted the heap as Go counts it, with pages that were never resident. That [drifted by 4.7 MB](../bugs/etcd-soak-does-not-level-off.md#go-counts-pages-that-it-has-never-touched) with no leak, in both directions. | It subtracts the heap's resident pages as the kernel counts them, less the stacks that lie among them. |

A leak of live objects, of stacks or of memory outside the heap still counts in full.

No second reader has checked this yet.
