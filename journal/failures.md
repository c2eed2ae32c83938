# Timing a restart after each kind of failure

**Problem.** The figures for restarts were single runs of private scripts, on a busy machine. `benchmarks/failures/` makes five failures of each kind, and reports the worst.

## The runs

They are of d2daf931, on a 32-core VM that ran nothing else. Each list goes through a step, from just after a snapshot's call to just before the next.

| Row | Seconds to the state | Steps lost |
|---|---|---|
| `workers`\* | 2.8, 2.6, 2.2, 2.3, 3.7 | 0 |
| `host`\* | 8.9, 10.3, 11.3, 11.2, 10.0 | 1, 1, 1, 0, 0 |
| `rack`\* | 10.3, 10.0, 13.4, 12.0, 10.8 | 1, 1, 1, 0, 0 |
| `workers-default`\* | 32.5, 32.0, 30.3, 30.0, 30.8 | 0 |
| `host-default` | 33.9, 34.1, 35.3, 34.4, 34.3 | 1, 1, 1, 0, 0 |
| `rack-default` | 34.8, 34.6, 36.3, 33.1, 33.4 | 1, 1, 1, 0, 0 |
| `host-default-8x`, one run | 33.5 | 1 |
| `slow-storage`\* | 3.6, 4.8, 4.3, 3.1, 3.1 | 0 |
| `sick`\* | 12.0, 15.6, 16.5, 17.9, 17.4 | 2 |
| `sick-default` | 40.5, 43.4, 43.4, 39.6, 44.4 | 2 |
| `slow-host` | 8.7, 8.7, 8.7, 8.6, 8.7 | 7 |
| `slow-host-any` | 9.2, 11.2, 8.5, 8.6, 8.8 | 8, 9, 11, 13, 14 |
| `no-etcd` | 32.2, 32.6, 32.5, 31.7, 31.9 | 0 |
| `no-nodes` | 39.3, 38.6, 44.1, 45.6, 36.7 | 0 |
| `sigterm` | 83.9, 30.7, 93.7, 30.7, 29.4 | 0 |
| `sigterm-256`, at random moments, with 2.5 to 3.9 s of grace | 4.3, 2.8, 3.0, 2.8, 2.9 | 0 |
| `folder-workers`\* | 1.4, 1.6, 1.2, 0.7, 0.7 | 0 |
| `folder-host` | 19.1, 19.1, 19.3, 16.3, 16.2 | 1, 1, 1, 0, 0 |
| `folder-rack` | 8.9, 8.6, 8.5, 19.2, 7.9 | 1, 1, 1, 1, 0 |
| `columns-workers` | 77.5, 23.9, 22.8, 96.6, 158.1 | 0 |
| `columns-rack` | 123.1, 190.3, 225.8, 228.8, 176.7 | 1, 1, 1, 1, 0 |

The rows with a star had the seed 144887, and ran 12 side by side. In their 177 s the VM's cores waited 1,712 s for its host, against 33 s in the 595 s of the other capped rows (seed 4501, 22 side by side).
So they were run again on 27f35b68, ten side by side, with the rows that later changes had touched. The cores then waited 15 s in 345. The seeds were 363623, 510177 for the folder, and 40397 by default.

| Row | Seconds to the state | Steps lost |
|---|---|---|
| `workers` | 0.8, 0.8, 0.8, 1.3, 1.5 | 0 |
| `host` | 8.2, 8.2, 8.2, 8.8, 9.3 | 1, 1, 1, 1, 0 |
| `rack` | 8.3, 8.4, 8.4, 9.0, 9.6 | 1, 1, 1, 1, 0 |
| `slow-storage` | 1.7, 1.3, 1.9, 2.7, 2.99 | 0 |
| `sick` | 15.0, 16.8, 16.1, 14.5, 12.6 | 2 |
| `folder-workers` | 1.2, 1.0, 1.2, 0.6, 0.6 | 0 |
| `folder-host` | 16.4, 16.4, 16.0, 16.1, 6.2 | 1, 1, 1, 1, 0 |
| `folder-rack` | 8.2, 16.6, 8.4, 16.5, 10.8 | 1, 1, 1, 1, 0 |
| `workers-default` | 29.9, 35.1, 30.6, 29.9, 30.4 | 0 |
| `host-default` | 34.9, 34.9, 35.4, 36.0, 34.1 | 0, 1, 1, 1, 0 |
| `rack-default` | 33.2, 35.0, 34.6, 35.3, 33.4 | 0, 1, 1, 1, 0 |

## The least that the links allow

Six nodes take in 1.5 times 256 MiB. With the packets' headers that is 28.05 s at 20 Mbit/s. A lost host's partner uploads two parts in 21 s, so it is not the limit.
But that partner also sends the spare its part, which makes 28 s on its link too. The floor counts neither this nor the 2 s of silence after which a host counts as lost.

## The misses

**Rows as columns.** Each block has 16 readers, so it goes through an owner, as if it came from storage. The owner must first fetch whole sections from the holder, and only 9 of 16 hosts were sending.
Readers then gave the owners up ("no word from storage"), and their last resort fetches whole blocks, which is 16 times the bytes.
Commit efbd71b0, which is in the history but not in the product, takes strips straight from the holders. One run on three busy cores took 22.4 s when the workers died, where the same failure on the same cores had not ended after 48 s.
With a rack lost it had not ended after about a minute: holders on full links gave "no answer for 3 s", and were given up in turn. It is not merged. A cure also needs a last resort that asks for strips, and that never gives up a part's only holder.

**A lost host, by default.** `traffic.txt` shows two costs. The nodes' links first carry 2 to 4 s of the newest snapshot, which needs the lost host and is dropped. And the partner gets only two hosts' share of those links, so it ends alone, 3 to 6 s after the others.
I guessed that the cause was its pause for the spare, from which a restore that waits for the commit gains nothing. Commit d2daf931 left the pause out, and one run on busy cores went from 39.9 to 36.0 s.
On the idle machine it gained nothing, so it was reverted, and the product is again as in the first column:

| Seconds, with the same five failures | With the pause (ecffa2a8) | Without it (d2daf931) |
|---|---|---|
| A host | 34.7, 34.9, 35.8, 34.5, 34.2 | 33.9, 34.1, 35.3, 34.4, 34.3 |
| A rack | 35.1, 34.9, 35.2, 33.0, 33.8 | 34.8, 34.6, 36.3, 33.1, 33.4 |

**A sick host that is left out, with `"held"`.** In one run the spare got 1 to 2 Mbit/s for 6 s, until it gave up a holder that had not answered for 3 s. Only then did it take its part at full speed, in 7 s.

**The coordinator's host, in a folder.** The miss is about 10 s, between the join and the first rank's state. Commit 9870491e came later, and shortens a new coordinator's wait for the lost host.
With it, three failures at a time on three busy cores took 14.4, 18.6, 18.4, 7.9 and 11.6 s, and on the idle machine up to 16.6 s. Those slow runs all failed during a mirror.
So the new coordinator probably still gives the lost host `LOST_HOST_SECONDS` to call, for the snapshot that needs it. That was not confirmed.

**SIGTERM** lost no step, but two of five restarts took 84 and 94 s. The first of those took 35.5 s when it was run again on a later commit, and the cause was not found.

## After the fixes

ae2ce5bf and bf282827 ran in turn, three times each, with the new seed 77123 and 20 jobs side by side on 32 cores. So each cell has 15 failures. The cores waited 21 to 152 s for the VM's host in a run.

| Row | Before | After | The change |
|---|---|---|---|
| `sigterm` | 32 to 114 s, nine over 70 s. Five lost 4 steps, and three lost 1. | 31 to 44 s. None lost a step. | [A rescue does not begin anew on a doubt](bugs/notice-spent-on-two-commits.md). |
| `folder-host` | 6.6 to 17.8 s, four over 16 s | 6.6 to 9.7 s, and once each 12.1 and 15.2 s | A restore of `"held"` no longer waits 10 s for a newer snapshot if the held one is committed before it asks. |
| `sick` | 14.4 to 24.5 s; at worst 1.94, 2.24 and 2.57 times `host` | 12.3 to 17.3 s; at worst 1.51, 1.64 and 1.76 times | The sick host and its partner both counted as slow, so chance chose whom the spare asked. One that the restart leaves out is no longer asked. |
| `host` | 9.1 to 12.2 s | 8.9 to 11.3 s | None |

The two slow runs of `folder-host` were not traced. Losing the coordinator's whole rack still costs 10 s more, since several silent hosts could have held a newer snapshot.

`sick` still misses its target. In `traffic.txt`, the partner serves the spare while it sends its own mirror again to a second host, which takes 7 s of its link.
It now begins no such mirror once the restart waits, but one that has begun goes on. That change, and that no host gives way under notice, came after bf282827 and were not timed on an idle machine. With the second, one `sigterm` on busy cores took 33.6 s.

## What is still missed, and why

`benchmarks/results/failures.txt` has the runs of 9e1c6875. The profiles are from the events and `traffic.txt` of single failures on three busy cores, so their fixed costs are longer than on a quiet machine.

| Row | Worst | Where the time goes |
|---|--:|---|
| `host-default`, `rack-default` | 40.6 s | The nodes' links are full from 2 s to 33 s. The partner has spent 7 s on the spare, and so uploads alone until 40 s. The restore returns 3.1 s after the commit. |
| `sick` | 1.6 times | The host that mirrors to the sick one also holds its part. It sends its own mirror again to a second host, which takes a quarter to a half of its link from the spare, or more. To call that off needs a new word from the leader. |
| `columns-workers` | 15.1 s | The links are full throughout. The restore needs them for 6.6 s, and the mirror that was under way for up to 7 s more. Between mirrors the row takes 10.1 to 10.6 s. A mirror does not give way, since it is what makes that step safe. |
| `columns-rack` | 19.5 s | Racks mirror each other in pairs. So four hosts have the only copies of two parts each, which take 13.2 s on their links. **The target of 12 s is below what the links allow.** |
| `folder-host` | 12.7 s | Joining takes 3.7 s, since the dead coordinator gets 3 s to answer. The new one gives that host 2 s to call, if a newer snapshot needs it. The spare's part then takes 7.1 s. |
| `folder-rack` | 21.1 s | That one failure took the coordinator's rack during a mirror, so the 2 s above are 10. The other four took at most 8.5 s. |

**The last 3.1 s of a default restore are new.** Since [late hosts are asked](asking-late-hosts.md), the newer snapshot is given up only when a question to its lost host has timed out. That question is put only once the held snapshot is committed.
The leader now asks during that commit, and in the simulator the restore returns within a second of it (`test_sick_hosts.py`). The table is from before that change.

**One `rack-default` took 101 s,** and lost no step. The rack went just as a mirror ended. Its logs were not kept, and the same moment gave 40 s and one lost step when it was repeated.
The time fits three uploads: of the newest snapshot, of the held one when a mirror to the lost rack looked slow, and of the newest again. That is a guess.
Four more runs at moments from 0.74 to 0.79, on two cores, took 33.6 to 37.3 s. A reading of the leader found no timer of 60 s on that path: its three are for readers, hung-up workers and drains, and a launch's idle time is not reached while its hosts call.

## What the scaling distorts

- A part is one section, so nodes cannot share their links out section by section. With eight times the bytes and the speed, the one run of a lost host took 33.5 s.
- Nodes learn how fast their links are. When the links were capped from the start, they took two transfers at once, and a commit took 43 to 45 s with their links far from full. At full size they take twelve, so the first commit is made before the caps.
- Packets under 512 bytes go first, since acknowledgements and requests are not scaled down. They still count against the cap.
- After exactly 400 s a slow host is always at the same point of its mirror, which gives 7 steps. `slow-host-any` spreads the failure over a whole mirror, and gives up to 14.
- A job needs about two cores. Six at once on three cores gave figures that meant nothing.
