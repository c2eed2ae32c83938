# `status` when the store does not serve

> **Replaced in part.** The estimate of room for a save now [counts the parity](bugs/status-says-serving-while-no-save-fits.md).

**The problem.** `status` was one request to a leader that serves, and that leader first confirmed its term with the catalog. So just when an operator needed it, it waited for 10 s and said
that the store was unavailable. Without etcd's majority, all that the coordinators added was that they were standing by.

**The design.** Every coordinator answers `Diagnose` from memory, and the command asks all of them at once. To know about the catalog without waiting for it, a coordinator notes how its
last calls went (`coordinator/status/catalog_health.py`); the election reads twice a second anyway. A lost catalog is the exception. A deposed leader also finds the nodes ahead of it, and `recover` is no
advice to give by mistake, so that verdict still comes only from a leader that has confirmed its term.

We did not let the command ask etcd and the nodes itself. It would need their addresses, and it would report what the operator's machine reaches, where what matters is what the coordinators reach.
That was reasoned, and not built.

**Times**, of the whole command on f4b07e2, with three etcd members and two coordinators. Each is one run, on 32 cores with a load average of 90.

| State | With `--timeout 0`, s | With the default of 5, s |
|---|---|---|
| Healthy | 0.5 | 0.4 |
| Both coordinators dead | 0.7 | 5.6 |
| Both coordinators paused | 2.4 | 6.9 |
| Two etcd members paused | 4.4 | 5.4 |

The default still waits, because a change of leader takes seconds, and a script should not be told of an outage for that.

**Full disks.** A threshold of free bytes says little: a save of 5 TB fails on disks with 1 TB free, and then frees what it wrote. So `status` also compares the free space with the last checkpoint's size.
It leaves parity out, so it speaks only when a save of that size is sure to fail. The `DiskFilling` alert is the early warning.
