# The check of the promises on a56597d

This repeats the short form of [the check on cc5024c](promises-checked-on-cc5024c.md), with the same checker and new seeds, after most of the fixes that followed it. Every server, agent and worker was a process of its own.

| Seed | Faults | Result |
|---|---|---|
| 29816 | Etcd members came back on old and empty disks. Leaders, hosts and disks were lost, the power was cut, disks hung, inodes rotted, clocks jumped, and links reset, damaged and dropped packets. | There was no violation. |
| 29817 | A copy of the store ran beside it, disks were nearly full, copies differed, and signal handlers saved. Processes were short of descriptors, memory and threads. There were also a drain, a maintenance, rot and a lost catalog. | There was no violation. |
| 29818 | There were an outage of 150 s, a lost catalog and a partition, with TLS. | There was no violation. |

The three runs took 878 seconds. Of the 121 direct checks, 119 held, where 113 had on cc5024c. The other two are among [the known issues](../../docs/known-issues.md).

- P26 is broken: one rank's read through a read-only Checkpointer of all ranks fails the job's saves.
- P5 is broken: a store of two domains does not save again once its dead node is replaced and drained.

The short form has no trial of most other known issues, so it does not clear them, and it leaves out the trainers. Five later fixes to src/ were not in it: those to a rewind in an empty run, to a new leader's stale reports, to readers that exit without `close`, to the search of the process, and to the count of restores after a mixed save. Neither were two small mends of other fixes.
