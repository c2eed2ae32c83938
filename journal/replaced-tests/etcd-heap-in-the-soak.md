# The soak's measure of an etcd member's memory

The line `memory, MB` is the resident memory, with the collector's target in place of the heap. Its limit, the other lines, the faults and the seed are unchanged.

| Before | Now |
|---|---|
| It subtracted the heap as Go counts it, with pages that were never resident. That [drifted by 4.7 MB](../bugs/etcd-soak-does-not-level-off.md#go-counts-pages-that-it-has-never-touched) with no leak, in both directions. | It subtracts the heap's resident pages as the kernel counts them, less the stacks that lie among them. |

A leak of live objects, of stacks or of memory outside the heap still counts in full.

**Second reader: accepted.** Both measures keep the collector's target, which follows what is live. A leak was planted in a real member, as 1,200 keys of 4 kB. The old measure rose by 17.6 MB and the new one by 17.2 MB, in one run.
The new figure is 3 to 9 MB higher, so the 5% that it may grow are up to 0.45 MB more. That is a tenth of the drift, which could hide a leak as well as feign one. That the drift caused the one failure is likely, and not proven.
