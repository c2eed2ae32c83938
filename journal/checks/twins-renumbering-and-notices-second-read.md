# Twins, renumbering and notices, read a second time

A second reader, who wrote none of it, read 7ec750e9 and all changes to `src/` and `tests/` from there to 8ebf31c2. **It found one wrong answer, which ec316ca6 cures.** No changed check lets a wrong byte or the loss of a commit or a held snapshot pass. Some let more skips pass, and the tester's judge lets some losses of staged snapshots pass.

## The wrong answer: a twin became the latest step

On a mount that may hide records, one host restores and keeps step 1. Another sees none of that, commits up to step 6, and retires step 1. When [the lines are joined](../forks-on-mounts-that-cache.md#twins), the twin takes the step's place. If the keeper's line was the higher, the join took the twin for a commit of that line's own, and put it last. A restart then got step 1. By reading, a new save of the kept step on the other line was dropped for the twin too.

The first try met a refusal, since a command may not write beside a job. The second passed in all 16 cases, with a keeper that had run no job. It took a keeper whose host had also restored.

Now a kept step that only this line has is no commit of its own, as long as the other line knows its latest. It goes first, and makes way if the other line has saved that step. Of 12 new cases in `test_forks.py`, 8 fail without the cure. Six more, in which the other line goes on after a first join, passed with it and were not added. The reader wrote the cure, so that has had no second reading here.

## The checks that changed

The last column answers: can a history that breaks a promise pass the new check and fail the old one?

| Check | Verdict | Can it? |
|---|---|---|
| 7ec750e9: two cases, and the test of footings | The cases are stricter. The dropped assertion was of a method that was removed. | No |
| The history checker's `_may_make_up` | Wider. With any memory budget, no snapshot that follows an uncommitted staged one counts as the sign of a new agent. | **Yes, a needless skip:** a new agent that says it is about to stop, in a job that only stages. |
| The auditor's `_with_way_made` | The kept serial and all its other fields are still checked. | **Only a wrong number:** it does not demand a negative one. Unit tests do. |
| Listings, `"sound"` and the simulated worker go by `saved_as` | The same for every step that has not made way. | No |
| Kept steps after a rewind, in the unit tests, the integration tests and the case of `flush` | They follow the new promise, and demand that the kept serial stays. A refusal with no rewind is still tested. | No |
| `doubts.py`: a change that no voter has | Wider. | Not shown. It looks at the disks and not at the faults. So one old disk might be excused beside an emptied one that has the store's record back, if the third voter lagged. That would hide a stop, and no loss. |
| `snapshot_checks.py`: few arenas | Narrower in three ways. | No |
| The same: a broken-off write, and an arena handed to a new agent | Wider, as [their page](../bugs/seeds-before-the-long-run.md) says. | Yes, a needless skip while a new agent takes over. |
| `test_follow.py`, `planted.py`, the count of fields | As strict. | No |
| `test_lost_time.py` | A command may take 540 s, for 300. | No promise rests on it. |
| `test_saving_in_an_outage.py` | Stricter: it names the steps that must exist. Its outage now never meets an upload, which is [still an open bug](../../docs/known-issues.md). It sets the wait of 10 s to 0, so that wait is not tested here. | No. The old tests were expected to fail. |
| torchtitan | It waits for each save of the first job, and has lost a stub. No assertion changed. | No |

## The excuses of [the tester's judge](promises-checked-with-censuses-and-local-disks.md#the-flags)

- **Flag 3 excuses an open loss, which the known issues list.** It is also wider than its cause. Any later call that a rank skipped will do, even one that all ranks skipped and that overwrote nothing. So the judge's silence does not show that staged snapshots outlast every crash outside a copy.
- **Flag 5 is sound.** It takes the error's kind, its text, and a last call whose replicas differed. It does not check that `close` raised it.
- **Flag 6 is sound.** A follower is excused only from the loss of one of its own hosts on, and not by the death of an agent.
- **A fourth is not on that page.** A staged snapshot may be lost if any later call had replicas that differed, since the failed snapshot has overwritten it. One of the summaries at hand had used it. The manual ends that window when all ranks have copied, so it does not name this loss.

## The source

These were only read, and nothing was found that loses data: the sweep of strays, the handler in `notice.c`, archives and branches beside a renumbered step, and the calls that begin anew at a takeover. Such a call is repeated just as after a lost answer, with the same deadline.

Negative steps do not confuse the trainers' "latest", which goes by the order of commits. Lightning numbers each save above all listed steps, so nothing makes way there. Rotation releases only spared steps, and that mark stays with the number.

These edges were found by reading, and were not run:

- `shardline export` looks for an import's `config.json` in the lowest step. Once a step has made way that is another, so it asks for `--like`.
- torchtitan's `load_step` cannot name a step that has become -1, which means the latest there.
- After a rewind to step -2000, every other step counts as passed, and a first save below 2000 is not refused. If Transformers' best step is 2000, it then loads the other history's, as it would from its own folders.
- A twin that has taken its step's place has a high serial, so `rm --lost` of the latest may fall back to it, and not to the step before.
- The sweep of strays trusts locks on folders. In a spill folder that hosts share without sharing those locks, a commit may now remove a part that another host is writing. The manual asks for a local disk.

## Timing

The tests in this table ran on one core, beside a load of 30 to 50. None failed.

| New tests | What they rest on | Runs |
|---|---|--:|
| `test_staged_snapshots.py` | Ranks must catch up within the notice of 25 s, and no host may be silent for 5 s. | 3 |
| The slow log in `test_overlap.py` | The copy must begin within 2 s. Otherwise the trainer writes the line itself, and the test fails after 120 s. | 3 |
| Strays in `test_local_folder.py`, and followers of `"held"` | Only waits of 120 s, and one of 2 s that a slow machine makes easier. | 3 |
| The rescue in `test_memory_limits.py` | A margin of 170 MiB under a real limit. | 2 |
| `test_saving_in_an_outage.py` | With no wait of 10 s, a slow write counts as an outage. | 2 |

**`test_one_command_runs_every_part` was not run.** It chains the trials of several benchmarks under one limit of 540 s, so it depends most on the machine. The simulator's new cases have no real clock.
