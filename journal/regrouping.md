# Folders that show the design, and the field's own words

## The problem

A review of 02823e0 found hardly anything written twice, and still found the code hard to inherit. The coordinator was 38 modules in one folder, and a newcomer had to learn
more than 100 private words, such as Reign, Desk, Ledger, Tell and Lot. Many comments made sense only to their author.

## How it was done

Snapshots and a dozen fixes were being written at the same time, so moving files by hand would have conflicted with all of them. A throwaway program made the move instead, from tables of old and new names.
It was tried on a scratch copy until it was right, and then run once on the newest code. That took a minute.

| Commit | Change | How we know that behaviour is the same |
|---|---|---|
| c465516, 0f665b4 | Files move, and classes and variables get their new names. | The simulator's digests of seeds 0 to 239 are the same on b806945 and 0f665b4. A digest covers every message and its time. |
| 29db1e1, 313dfed | Messages, their fields and the remaining identifiers get their new names. | Names on the wire change, so digests cannot show it. The types, the tests and the old stores' fixtures do. |
| 566800d | The tests are sorted into folders. | Whole files moved. |

Comments were rewritten by hand, one package at a time. Each of those commits leaves the syntax tree as it was, apart from docstrings.
No stored name changed, so the format still says `note`, `serial` and `keepers`. [The glossary](../docs/glossary.md) maps those. The older entries of this journal keep the old words.

## Lines of Python in each package

The number of files is in brackets. The middle column is after snapshots and the merges, and before the move.

| Package | 02823e0 | b806945 | 7358dc4 |
|---|--:|--:|--:|
| `admin/` |  | 361 (4) | 647 (7) |
| `admin/report/` |  |  | 296 (4) |
| `admin/transfer/` |  |  | 384 (4) |
| `agent/` | 2,093 (16) | 1,968 (13) | 962 (8) |
| `agent/restore/` |  |  | 1,091 (6) |
| `agent/save/` |  | 855 (8) | 887 (8) |
| `bench/` | 1,091 (10) | 1,120 (10) | 1,121 (10) |
| `catalog/` | 333 (5) | 333 (5) | 333 (5) |
| `cli/` | 1,337 (24) | 1,196 (25) | 1,196 (25) |
| `coordinator/` | 5,607 (39) | 5,361 (34) | 679 (5) |
| `coordinator/election/` |  |  | 628 (6) |
| `coordinator/launch/` |  | 1,649 (10) | 1,930 (12) |
| `coordinator/nodes/` |  |  | 1,293 (7) |
| `coordinator/records/` |  |  | 1,319 (7) |
| `coordinator/status/` |  |  | 626 (5) |
| `coordinator/upkeep/` |  |  | 818 (7) |
| `format/` | 1,114 (11) | 1,218 (12) | 1,232 (12) |
| `local/` | 1,340 (12) | 1,340 (12) | 440 (5) |
| `local/etcd/` |  |  | 907 (8) |
| `native/` | 101 (3) | 114 (3) | 114 (3) |
| `node/` | 1,560 (11) | 1,583 (11) | 1,628 (11) |
| `plan/` | 1,530 (15) | 1,542 (15) | 724 (9) |
| `plan/restore/` |  |  | 846 (7) |
| `protocol/` |  |  | 1,383 (8) |
| `report/` | 296 (4) | 296 (4) |  |
| `rpc/` |  |  | 1,190 (11) |
| `rpc/auth/` |  |  | 162 (4) |
| `runtime/` |  |  | 323 (6) |
| `storage/` | 907 (10) | 1,001 (11) | 940 (9) |
| The top folder | 319 (7) | 338 (8) | 231 (5) |
| `torch/` | 1,726 (13) | 2,337 (17) | 1,783 (14) |
| `torch/dcp/` |  |  | 565 (4) |
| `transfer/` | 390 (4) | 384 (4) |  |
| `wire/` | 2,801 (24) | 2,990 (23) |  |
| `worker/` | 1,828 (14) | 2,897 (22) | 2,923 (22) |
| **In all** | **24,373** (222) | **28,883** (251) | **29,601** (264) |

**The source did not shrink.** The merges of mechanisms were meant to save lines, and saved few. Coordinators no longer [rank each other](strangers.md), and `broadcast` is gone. But [one function for a node's health](node-health.md)
added lines, and [one reconciler](one-reconciler.md) and [etcd's own certificates](etcd-members.md) were built and removed again. Longer names and import paths account for much of the last column's growth.

## The files that a byte and a commit pass through

A reviewer who had only the repository traced the present paths. The old ones are the files that held the same code.

| | 02823e0 | Now |
|---|---|---|
| A saved byte | `worker/`: checkpointer, staging; `native/copy`; `wire/local`; `agent/`: launch, packing, upload; `storage/`: writer, stream; `format/segments`; `native/stripe`; `wire/`: client, connection; `node/`: server, disk, filesystem, direct (17) | `worker/`: checkpointer, sources, staging; `native/copy`; `rpc/host_channel`; `agent/save/`: saves, host_layout, upload; `storage/`: writer, stream; `format/segments`; `native/stripe`; `rpc/`: client, connection; `node/`: server, disk, filesystem, direct_io (18) |
| A restored byte, from a node | `node/`: direct, filesystem, disk, server; `wire/`: connection, client; `storage/reader`; `format/segments`; `native/stripe`; `agent/`: source, restore; `wire/local`; `worker/`: pinned, filling; `native/copy` (15) | `node/`: direct_io, filesystem, disk, server; `rpc/`: connection, client; `storage/reader`; `format/segments`; `native/stripe`; `agent/restore/`: sources, host_restore; `rpc/host_channel`; `worker/`: pinned, restore; `native/copy` (15) |
| ... and through a peer | `agent/`: shelf, home, peers | `agent/restore/`: cache, peer_server, peer_client |
| A commit, in `coordinator/` | desk, session, saves, gathering, library, fleet, census, ledger, rules, witnesses, election (11) | handlers; `launch/`: state, saves, barrier, planner, save, commit; `nodes/`: manifests, registry, fragment_map; `records/`: store, rules, retention, quorum; `election/leadership` (15) |

So the paths are no shorter. What changed is that a commit can be read from top to bottom in `launch/commit.py`, and that each folder on the way is named for its part in it.

## What a newcomer stumbled on

That reviewer explained a commit, a rescue and the sources of a restored byte correctly, and found where a new retention rule would go. The review also listed 24 stumbles, which were mended.

- Nine statements in the front pages were wrong or incomplete. For example, the first promise said that the reader's host checks every byte against the writer's checksum, which another host does for strips.
- The comment "This is the commit point" was on a call that writes twice.
- The renaming program had made some names worse. It called one variable `status_reply` although it held a request, because the old name `told` had meant both. That was our wrong guess: that one old word has one meaning.
- The glossary lacked *job*, without which the rule of fencing cannot be followed.

A second reviewer then began afresh, also explained all three correctly, and found where a new line of `status` would go. That review's ten stumbles were missing exceptions, such as that a job on one host is held without a mirror. They were mended too.
