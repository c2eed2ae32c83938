# TLS on threads

> **Replaced in part.** TLS is now [on by default](encrypted-by-default.md), and uses the OpenSSL inside `cryptography` in place of the system's.

**Problem.** With TLS, one agent took 0.6 GB/s from its peers and one node 0.55 GB/s of a save, where a link of 25 Gbit/s needs 3.1. Python's `ssl` moves one record of 16 KiB in each call.
On the event loop that holds a process to one core, and on threads each record queues for the GIL, which [was slower still](security.md#tls).

| Option | What came of it |
|---|---|
| Python's `ssl` on threads | Measured earlier, and worse than the loop. |
| A C loop around the `SSL` pointer inside Python's socket | A trial reached 4.7 GB/s, but it reads a private field of CPython's. |
| Kernel TLS | Not built. The kernel that we have lacks the module, and operators' kernels may too. |
| TLS for the handshake, and then our own large AES-GCM frames | Not built. It would be a protocol of our own, which nobody has reviewed. |
| **Our own OpenSSL sessions, through its public C interface** | Chosen. One C function moves records until the payload is done, with no GIL. The wire is unchanged, and a test talks to it with Python's `ssl`. |

The price is 190 lines of bindings, and that TLS now needs `libssl.so.3`. [A review](tls-review.md) found five faults in the first version.

## Three variants that did not help

f59d060 has them behind environment variables, and cd96a58 removes them. Each ran three times on a machine of 32 cores whose host was busy, so only the last and calmest run is shown, with two rounds each.
Four agents each read, served and took, which is why these rates are lower than those below.

| GB/s | One node taking | Each agent, from peers |
|---|--:|--:|
| Python's `ssl` (02823e0) | not run | 0.30, 0.36 |
| Our sessions | 1.28, 1.24 | 0.92, 0.90 |
| ... reading ahead by 256 KiB | 0.90, 0.83 | 1.00, 0.88 |
| ... and corking the socket during a write | 0.81, 0.88 | 0.90, 0.89 |
| ... and AES-128 in place of AES-256 | 1.07, 1.15 | 1.18, 1.26 |
| No TLS | 1.40, 1.50 | 1.43, 1.43 |

We had expected reading ahead to help, since it saves two system calls for each record. It made the node slower in all three runs, and we did not find out why. AES-128 won this run and lost another, so we kept OpenSSL's default.

## Where it stands

On 4421337, before the review's fixes, on a quiet machine of 32 cores. Each figure is the mean and the worst of nine rounds in three runs.

| GB/s | With TLS | Without | Target |
|---|--:|--:|--:|
| `peer_rate.py --hosts 1 --workers 8 --warm-peers 4 --gib 6 --dir /dev/shm` | 3.22, 3.09 | **4.55, 4.24** | 3.1; 6 without |
| `node_rate.py` | **1.43, 1.29** | 1.70, 1.56 | 3.1 |

The node was nearly as slow without TLS, and kept only about two cores busy. We first blamed the new folders, as that benchmark sent each fragment as a save of its own. Using one save for each client raised the rate only a little.
The cause was in the benchmark: it wrote files of 8 MB, and those writes waited for a lock that is taken for each file. It now streams its fragments.

On ca0f01e, in eight rounds of four runs, the agent took 3.11 and 3.02 GB/s with TLS, and **4.32 and 3.99** without. The node took **2.88 and 2.76** with TLS, and 2.65 and 2.35 without.
The node's rise comes from the changed benchmark, so it is no gain of the store's, and it still misses the target.
