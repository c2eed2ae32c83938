# A rehearsal on a copy of a store deleted the real store's files

**How it showed.** The review of 9c4015d copied a store's folders, started the copy at other addresses with the same token, and ran `rm --all` there. No file of the run was left on the real nodes. With the real leader running, the copy's coordinator relayed the command to it (`copy_relays_rm_to_the_real_store`). With the real leader out of reach, the copy's led, and sent its records to the real nodes (`copy_takes_over_the_real_nodes`).

**Cause.** A coordinator believed the addresses in its catalog, and a copy's catalog has the real ones.

**Fix.** The nodes' `--store` is the one thing that an operator must change to run a copy, so that decides who belongs together. Each coordinator remembers the random process ids of the nodes that have called it. A leader counts a node as down unless that process has called it. A standby sends some of those ids with each relayed request, and the leader serves it only if it knows one of them. This holds for SQLite and for etcd, even under the same URL, and needs no write to the catalog.

**Test.** `tests/simulation/cases/test_rehearsals.py`.

**Cost.** `NodeReport` and `Relay` each have a new field. A node that does not list the leader is no longer used. One that lists it under another name is used from its first call, which comes within about 2 s. A standby relays nothing until some node has called both it and the leader.
