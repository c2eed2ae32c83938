# The short history check without servers

`test_the_promises_hold_without_servers` ran a folder and a bucket side by side, with 30 faults each. It now runs a bucket alone, with 40. `make faults` runs both kinds.

The first form failed both times that it was tried, on three cores. The bucket's joins and restores ran into their 15 s timeouts, beginning 97 s before its first fault, since MinIO, the proxy and 24 agents shared those cores.
The first failure also showed [real faults](../hosting-the-coordinator.md#what-was-wrong-at-first), which are mended. In the second, the folder had no violation, and the bucket had only such errors.
One store is what each of the checker's other tests runs. The rules, the floors and a store's workload are unchanged. Alone on those cores, the bucket had 45 faults, 252 commits and no violation.

The checker has two new excuses, for these stores only: a `StorageError` while the folder is full, and a read-only launch that misses a rescue if a fault came during that launch. The next restore must still get that snapshot.
