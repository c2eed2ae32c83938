# Four stalls on a mount that hangs

Two independent testers found these on real processes, one trying the core and one the operator's tools. All four are **open**. None gave a wrong byte or lost a commit.

## To repeat them

Give each host a FUSE mount of its own of the store's folder, with no cache. Debian's `bindfs -f --multithreaded -o entry_timeout=0,attr_timeout=0` does. The tester put the files `.shardline-trusts-fuse` and `.shardline-trusts-fuse.bindfs` in the store, so that several hosts may share it. SIGSTOP to its daemon makes that mount hang, as a hard NFS or Lustre mount would, though those were not tried. In each control the daemon gets SIGKILL, so that calls fail at once. The job takes a snapshot each second, and the fault begins once three have been held. Each case broke in two runs of two.

| Case | Steps | What happens | Control |
|---|---|---|---|
| The leader's mount | Use two hosts and `commit_every=10`. Hang the mount of the host that has the coordinator, and wait 150 s. | Snapshots are held for 70 s. The other host then takes the lead, and nothing is held or committed any more: none was held and 198 were skipped between 100 and 300 s. The hung host's ranks are told that the healthy one does not answer. | 49 were held and 5 committed in the last 50 s. |
| A restart | Hang the leader's mount, kill the job 5 s later, and restart it on a third host with `timeout=200`. | Its constructor raises "The store does not answer" after 200 s. A second restart has the held step within a second. On a sound mount, `status` and `flush` with `--timeout 20` still ran after 100 s, while `ls` answered. | The restart has the held step after 33 s. |
| Another host's mount | Use two hosts, 8 MiB and `commit_every=1`. Hang the mount of the host that does not lead, and wait six minutes. | Its partner uploads for it, with no warning. After exactly 128 commits nothing is held or committed, and the only message is "all 3 arenas were still in use". | There were 173 commits, and the agent had 13 threads. |
| The caller's own mount | Commit a step, close, and hang the mount. Run `status --check`, `ls` and `Checkpointer(...)` with timeouts of 3 s. | None has said anything after 25 s. `flush` and `export` hang too. | All end, though the verbs say that the folder "does not exist" (exit code 5), where it is out of reach (3). |

## Causes

These come from reading, but for the stacks of the last case.

They share a root. `Folder._do` in `objects/folder.py` runs each call through `in_thread` in `runtime/tasks.py`. A cancelled `in_thread` waits for its thread, which may be using the caller's buffers. So no cancellation and no `asyncio.timeout` around a call of `Folder` bounds anything. The simulator's storage can be cancelled at once, so its storms cannot show this.

- **The leader's mount.** The host never leaves its deposed leader. In `hosting/follower.py`, `_seek_better` is in `_run_log.newest()`. `_hear_of_successor` returns the new seat, but `first_of` in `run` then waits for `_seek_better` to end.
- **A restart.** The leader does not call itself stuck for 60 s, so the new agent knocks (`_reach`). `keep_door` in `hosting/door.py` looks for the proof in its hung mount, and sends keepalives with no bound meanwhile. It gives `sending_keepalives` no `is_stuck`, as `coordinator/run/coordinator.py` does. The caller watches nothing else, so it misses the takeover. Readers knock in the same way.
- **Another host's mount.** `agent/save/state.py` cancels the upload, whose `Folder.put` keeps its thread, and the next commit begins another. The one pool of 128 threads also hashes and seals snapshots. A part of real size has up to ten segments in flight, so 13 commits would do.
- **The caller's own mount.** `canonical` in `objects/address.py` calls `os.path.realpath` on the caller's thread, and `rpc/host_token.py` stats the folder there. If the kernel still knows the path (`entry_timeout=600,attr_timeout=600`), `Admin.diagnose` waits for a thread in `Folder` instead, and the constructor hangs too.

## Likely rules for a fix

- A call of `Folder` that uses no buffer of its caller's is abandoned when it is cancelled. A write that lands late must then be as harmless as a late request to a bucket.
- Each folder has a bounded pool of its own, as `agent/restore/sources.py` has.
- A door's keepalives end once its look at the storage is overdue.
- No call to a mount runs on the caller's thread. [The archive's address](a-hung-archive-stops-the-restart.md) shows one way.

The same root should stop an agent that gets SIGTERM while its mount hangs (`Offices.close`), and so break the bound of `shardline run`. It should also strike in `_seek_quicker`, and on a hung host whose leader changes for another reason. `lightning/files.py` calls `realpath` too. None of those was run.

## Tests

`tests/unit/test_hung_mounts.py` has expected failures for the cancelled call, the shared pool and the caller's thread. `tests/simulation/cases/test_lost_mounts.py` has one for the restart, which shows only if the simulated storage cannot be cancelled either.
