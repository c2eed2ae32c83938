# Why the history checker missed the silent losses

The [history checker](history-checker.md) ran thousands of faults without a violation. Then people who tried ordinary mistakes found wrong bytes, lost runs and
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

## What it still does not cover

Named tests are the only evidence for these.

- PyTorch, the types of values, `PerRank`, and changes to the state during an overlapped copy.
- Large tensors or declared replicas whose copies differ. Its copies differ in one item of a bare array of 1 KiB.
- That a restart waits for a slow upload. Its uploads take milliseconds, and a save that is given up looks like any other that a fault has failed.
- That a fenced launch knows within 2 s. Some fault is nearly always in force. It checks only that `save` raises once an outcome has told of the fence.
- Foreign disks and stores, `export`, the service agent, forks, memory limits and broken installations. It does not time `close` while an exception leaves the block.
- That a store with too few domains refuses to commit, and draining a domain.
- A fence with no cause in the rewound run, once one of the operator's rewinds has failed: that rewind may take effect at any later time.

The mistakes that it makes are the ones that somebody has already found. It looks for them in new orders and under faults, but it will not invent the next one.
