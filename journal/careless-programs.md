# Careless programs against the rules and the snapshots

> **Replaced in part.** Of what was left as it is, `close` now [raises for a skipped last snapshot](bugs/close-is-silent-about-a-skipped-snapshot.md), snapshots [are compared in full](bugs/held-snapshot-can-never-commit.md), and a restore [discards none](a-restore-only-reads.md).

Somebody who had written neither the simpler rules nor the snapshots ran about fifty small programs against a real `shardline up`
store, with a process for each rank. Each program had one ordinary slip. No program got wrong bytes or lost a commit.
These hung, failed without need, or said nothing.

| Program | What happened | Now |
|---|---|---|
| A signal handler saves while `save` or `snapshot` has the worker's lock. | It waited for ever for the copy thread, which needs that lock. The docs called this safe. | The main thread has another thread take the lock for it. |
| A handler commits after a `save` has begun, but before its copy. | The commit was skipped. | The commit calls that save off. |
| One rank restores once more than the rest, and all take snapshots. | Every snapshot failed as "rolled back", and nothing raised before `close`. | The next `snapshot` raises and names the ranks, as `save` does. |
| Some ranks save a step that others snapshot, or go on with snapshots. | Both sides waited for the deadline, and all later calls were skipped. | It fails at once, as the program's fault. |
| A preemption stops the ranks at different steps. | The rank that was ahead got `NotSavedError`, though the last common step was committed. | It gets a warning. |
| `atexit.register(ckpt.close)`, and one rank crashes. | `close` did not see the exception, and waited for the other ranks. | It sees the exception. |
| `dcp.load` after a failure, in a run that has only snapshots so far. | It said that the run had no checkpoint, since it lists names before it joins a launch. | When the listing finds nothing, it waits for the rescue and lists again. |
| `dcp.load` of an optimizer that is stored by name. | DCP said "Missing key". With `allow_partial_load` it raised nothing. | Both say to use the Checkpointer. |
| One NumPy array or dict under two names, or a list that has become shorter. | The restore took either value, or a part of the list, without a word. | The first is refused and the second gets a warning, as with PyTorch. The check of arrays now also serves `dcp.load`. |

## The lock

Blocking signals does not help, since another thread takes the signal and Python still runs the handler on the main thread. Letting go of the
lock for the handler could give one arena to two saves. Raising in the handler would have cost the save that it was written for. So the
locked steps moved to a thread of their own. The median overlapped snapshot of one small array took 586 and 770 µs in two runs before, and
697 µs after, on a machine too loaded to show the difference. A program whose handler saved 240 times in 8 s hung before, and now restores all of its 38 commits.

## What held

`sys.exit` in five forms, Ctrl-C, `finally`, forks, two threads, a Checkpointer for each save, a state that grows, ranks with different options or steps,
a mix of all five verbs, a crash loop, an evaluator, `flush` with a wrong name, twice at once and with no job, too little memory (with `available_bytes` patched),
`SHARDLINE_PEER_PORTS=off`, TLS, the return of the service agent, and DDP with overlapped snapshots. On a full store every commit failed aloud,
and the restart took the last commit after 35 s of trying the rescue.

## Left as it is

- A loop with no work between its snapshots skips most of them. One ended with step 3 of 300 committed, and exit code 0. Raising would fail the
  documented loop whenever its last snapshot was skipped, so `close` only warns, and names both steps.
- Copies that differ between ranks show only at a commit. Until the first, such snapshots are "held" and yet cannot be rescued. (Since [narrowed](comparing-snapshots.md).)
- A `restore` that raises, as for a step that does not exist, still discards the launch's snapshots, since every call counts. (Since [mended](restores-that-raise.md).)
- A process that commits through a second object fences its first, whose `close` then raises for its uncommitted snapshot.
- `dcp.load` plans by the names of the last commit. A name that only the snapshot under rescue has is a "Missing key" until that is committed.
