# The rule for held snapshots and the fixes beside it: their cost, their testers and the fault checks

## What they cost

This compares 2221d449 with be5cc264, alternately and three times each on a quiet machine with 32 cores. The command was `shardline bench --size 2GiB --writers 16 --workers-per-host 2 --saves 5 --readers 12`, with and without `--store FOLDER`.

| | Servers, before | Servers, after | Folder, before | Folder, after |
|---|--:|--:|--:|--:|
| A later save's stall, ms | 55 to 57 | 52 to 61 | 56 to 57 | 57 to 65 |
| A later commit, s | 1.14 to 1.28 | 1.17 to 1.26 | 0.68 to 0.71 | 0.62 to 0.76 |
| A restore, s | 2.39 to 2.49 | 2.33 to 2.35 | 1.66 to 1.74 | 1.64 to 1.72 |

A tester timed restarts of three hosts in network namespaces with 4 MiB, from the constructor to the end of a plain restore. The runs alternated, three times each in a folder and on servers, on a loaded machine.

| Seconds | 2221d449 | 17266002 |
|---|--:|--:|
| One host is lost | 2.14 to 2.23 | 2.13 to 2.23 |
| The agents die with the job, and start again on the same hosts | 10.59 to 10.75 | 10.64 to 10.77 |

If that second restart is on other hosts, it takes 60 to 62 s in place of 10. After all agents have died with a job, an `import` takes 62 s in place of 2, and a `copy` into a folder is refused until a rewind. Lightning's new work at each batch and save was not timed.

## What independent testers found

| Part | Commit | Finds | New since 2221d449 |
|---|---|--:|--:|
| A record under load, with 604 faults in 20 runs of its own checker and 392 in six of others | 7cca0c57 | 9 | 1 |
| Clients and trainers | 7cca0c57 | 9 | 1 |
| The operator's tools | 7cca0c57 | 7 | 3 |
| The rule for held snapshots | 17266002 | 5 | 2 |
| Readers, servers and security | 40aef52b | 4 | 2 |
| The fixes of the last two rows | 6c5882cc | 1 | 0 |
| Lightning's place in the data | 6c5882cc | 5 | 4 |

Three finds are in both the first row and the third. No random run restored wrong bytes, mixed steps or lost a commit.

## `make faults`

`make faults FIRST=95000000` ran once on 5203cea3, on 23 cores that other tests also used. **It did not pass,** and was stopped after 21 minutes to make room for CI.

| Check | Result |
|---|---|
| Simulator | Nine seeds failed among the first 2,600 or so: 95000011, 95000395, 95001126, 95001658, 95001892, 95002075, 95002162, 95002342 and 95002591. Four were bugs that are fixed, four were [a check's fault](../replaced-tests/a-minute-in-crash-loops-and-drills.md), and 95001126 is open. |
| History, first seed | It failed with 1,119 violations in 413 faults, all of them errors, timeouts or too little work. Four of its six stores gave up in their first two minutes, before any fault, while the trainers' tests had the same cores. So starvation is likely, but no idle run has confirmed it. |
| History, with outages | It was stopped after 646 faults. Its records have one violation, a `flush` that got no answer for 2.5 s, which was not traced. |
| The three soaks | They passed. |
| History with whole domains and without servers, and the trainers | They did not begin. |

## Leads

- `copy` does not carry a run's retention. A `keep` during an archive's copy does not protect its step from that copy's retention.
- An archive's copy may end the snapshot of an unheard launch in a folder, as `copy` did.
- If another program keeps a node's disk full, records of unequal size that share a spare may still wear the reserve down.
- A resume from `ModelCheckpoint`'s save at an epoch's end loads no loader's state, so a stream that `limit_train_batches` has cut would begin again.
- `test_a_test_after_fit_loads_the_best_step` passed 30 more times in both forms.
