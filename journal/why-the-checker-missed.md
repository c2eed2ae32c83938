# Why the history checker missed the silent losses

The [history checker](history-checker.md) ran thousands of faults without a violation. Then testers who tried ordinary mistakes found wrong bytes, lost runs and
silent failures, all on 3641bd7. This page explains the gap. It comes from reading the checker's workload and judge at that commit, by somebody who wrote none of the store.

**The checker mistreated the machines and never the interface.** Its programs were correct, its operator was correct, and its judge
took the promises with their limits as written. Where the promise itself was the defect, the judge defended the defect.

## The workload never did it

| Case | Why no record could show it |
|---|---|
| A step commits as a blend of two tries. | A launch made all its restores and then saved rising steps, on every rank and once each. A word's stamp held the launch and the step, so two tries would have had the same bytes. The blend was even known: it was found by reading, and written into `docs/promises.md` as a limit, which ended the search. |
| Copies that differ commit. | Every rank computed its words from the same stamp, so copies were always alike. Warnings were not recorded. |
| A job fails every save and exits with 0, or loses its final save. | Each rank read every outcome before closing, since the record needs them. The observer was the one program that cannot miss a failure. |
| A value comes back as another type; parameters get each other's moments; buffers change during an overlapped copy. | The state was three `uint64` tensors and one integer, with no PyTorch and no `PerRank`. Arrays were changed only after `wait_staged`. |
| Hangs after an exception or a fork, and with other key orders. | No program raised with a save in flight, forked with a Checkpointer, or used a collective. |

## The workload did it, and the judge agreed

| Case | What the judge said |
|---|---|
| A job that never restored deletes the run. | A writer whose restore had raised went on to save, from a random step below 20. The rule *kept* allowed any step to go after `keep_last` later commits, whoever made them. |
| An evaluator fences the job by joining. | The rule *fence* **required** that joining fences. No rule asked whether a fence had a cause, as any save may fail. Readers always passed `read_only=True`. |
| A crash undoes a rollback. | Readers restored older steps by name, and the rule *latest* required that this changes nothing. The store had no way to say otherwise. |
| A restart throws away a healthy upload. | Any save may fail. Nor could the wait of 10 s run out on a healthy save: the largest was 15 MB, and `save_deadline` was 6 s. |

## The faults stopped at the promise's edge

| Case | Why |
|---|---|
| A server with several disks takes checkpoints with it. | The promise was about one node, so one disk at a time was in doubt, also on ten machines. The store's own `tolerates` decided when the next might be damaged. |
| `recover` believes a stray node; a node deletes another's files. | A disk came back empty or as its own older self. There was one store, and no foreign folder. |
| Export to a URL, a displaced service agent, a missing library or temporary folder, memory limits. | The operator ran only `ls` and `recover`, and every host had the same sound installation. |

## What it covers now

Three small runs work beside the five old ones, under the same faults, with agents and floors of their own. Their programs (`programs.py`) leave a save out and
roll back, save copies that differ, read no outcome, forget `read_only`, start afresh with and without `overwrite`, and rewind, as an operator also does from outside.
A stamp now holds the number of rollbacks. Stores named `domains-sqlite` and `domains-etcd` have twelve nodes in six domains, and lose a whole domain at once.

Most new rules come in pairs: the store must refuse when it has cause, and **only** then. The old judge had few rules of the second kind, and so accepted any failure.

The writers of the five old runs pass `overwrite=True`, so that they still save after a restore has raised, as they always did.

**Two mistakes of the new judge showed in its first run.** It looked for the word "differ" in reasons, and found it in "different failure domains". And it took
every `shardline rewind` that failed for one that might still take effect. More than half of them failed, so from about the 13th second on, any fence in that run had an
excuse. It now records the exit code, judges the cause of a refusal, and leaves only an unanswered command open.

## Each new rule can fail

Each bug was planted in a copy of the source (`history run --plant NAME`, one store, kills and pauses), on a machine that was heavily loaded. The first four are part of `make test`.

| Planted bug | Caught as | After |
|---|---|---|
| `blend-after-rollback` | final | under 30 s |
| `fence-at-joining` | bystander | 18 s |
| `no-fresh-start-guard` | fresh | 25 s |
| `rewind-not-durable` | rewind | 34 s |
| `copies-only-warn` | copies | 9 faults |
| `silent-close`, `unread-failure` | told | 18 faults each |
| `no-domains`, also with emptied disks | survives | 18 faults |
| `restore-leaves-partial-save` | rollback | 27 faults |
| `rewind-at-every-start` | rewind | 36 faults |
| `found-steps-not-kept` | kept | 45 faults |

## What it found

Each run was made once, with `history run --faults 334` and two stores, so that each store met as many faults as in a long run. The 32 cores were shared, at load averages of up to 184.

| Commit | Seed and stores | Faults | Commits | Violations |
|---|---|---|---|---|
| 9b58de5 | 1: `sqlite,etcd` | 342 | 852 | 0 |
| 9b58de5 | 3: `sqlite,etcd` | 342 | 829 | 0 |
| 9b58de5 | 5: `domains-sqlite,domains-etcd`, `--low-limits` | 342 | 1,144 | **1 of *rollback*** |
| cf877d1 | 7: `etcd,domains-sqlite` | 342 | 1,020 | **3 of *rollback*** |
| 288675b, after the fix | 7: `etcd,domains-sqlite` | 342 | 1,734 | 0 |

**All four were one bug: a restore returned while its launch's partial save was still in flight.** The leader answers a restore at once, and fails such a save a second later. If it was
killed or cut off within that second, the agent waited 3 s for the verdict and then let the restore go on. The step that the job retrained was then skipped. No bytes were wrong.
Since ac22f38 the restore waits for the verdict.

## The short run met some mistakes by chance

On f12d380, at a load of 100, the run of 75 faults failed with no promise broken: no `save` had raised for an unread failure. The record clears the store. That program had five turns, and needs
a restore and four saves. Three of them ended before it had got that far. In the fourth the other rank fell silent, so the save was still in flight and the next was rightly skipped. In the fifth a successor had fenced the launch, so it rightly raised `LaunchError`.

Going on until a floor is met is running until it passes, and a last round without faults would meet the floors with cases that prove less. So there are now three *drills*: runs with two ranks and no
readers but the audit, which repeat one or two mistakes in the fewest calls, under the same faults. Their commits and restores count towards no floor. Visitors also repeat a rewind in two turns of three, and not in one of two.
No floor, limit, seed or fault has changed.

| Seen in 81 faults | Before: three stores, load about 100 | After: one store, load about 40 |
|---|---|---|
| saves that raised for an unread failure | 0, 3, 1 | 38 |
| closes that raised | 2, 4, 4 | 27 |
| commits of a step that a rank had left out | 5, 3, 1 | 40 |
| fresh starts that overwrote | 4, 6, 3 | 29 |
| restores of a step that only a fresh start had kept | 3 in the poorest | 20 |
| second rewinds refused | 3 in the poorest | 12 |

The lower load is part of the gain: the old runs made about half as many launches again. The other two short runs passed too, but one had only four commits after an evaluator had joined.
So evaluators now also visit the run with fresh starts, in half of the plain readers' turns. The one run since had 14 such commits, and its thinnest case was 9 rewinds by an operator.
Four runs cannot show how rare a miss has become.

## What it still does not cover

Named tests are the only evidence for these.

- PyTorch, the types of values, `PerRank`, and changes to the state during an overlapped copy.
- Large tensors or declared replicas whose copies differ. Its copies differ in one item of a bare array of 1 KiB.
- That a restart waits for a slow upload. Its uploads take milliseconds, and a save that is given up looks like any other that a fault has failed.
- That a fenced launch knows within 2 s. Some fault is nearly always in force. It checks only that `save` raises once an outcome has told of the fence.
- Foreign disks and stores, `export`, the service agent, forks, memory limits and broken installations. It does not time `close` while an exception leaves the block.
- That a store with too few domains refuses to commit, and draining a domain.
- A fence with no cause in the rewound run, once one of the operator's rewinds has gone unanswered: that rewind may take effect at any later time.

The mistakes that it makes are the ones that somebody has already found. It looks for them in new orders and under faults, but it will not invent the next one.
