# The last sound step

## The problem

A tester put one NaN into a gradient at step 40 of 80. Three commits later, every checkpoint that retention had kept had NaN weights, and `verify` said that all was intact. At the default settings that takes an hour. Only the torchtitan adapter looked for NaNs, and only in a snapshot that it had just restored.

The store reads every byte of a commit anyway. So each commit now records four figures of every floating-point tensor, and retention spares the newest step with no NaN. The budget was 5% of a commit's time, and nothing on the trainer's path.

## Where the figures are taken

| Place | Why it was taken or not |
|---|---|
| In the worker's copy | It would add to the stall 4,320 times a day, for snapshots of which one in 30 or 60 is committed. Not built. |
| As a snapshot is sealed | That is off the trainer's path, and would tell whether a held snapshot is sound. But it too runs for every snapshot, and a save has no such pass. Not built. |
| **As a section is encoded** | Every way to a commit goes through `encode_blocks`: a save, a snapshot, a partner's upload and an import. A copy keeps the manifest, and so needs nothing. |

A partner has a part's bytes but not the workers' layouts. The leader could have sent it the places of the tensors, but would then keep them for all hosts. Instead the seal has them as *runs*, packed once for each plan. The seal and the report also carry `may_be_nan`, since a rescue may come when no worker is left.

Boxes lie end to end in a part, so an item can be cut by a cell, a block or a section. The meter carries a cut item over within a section. Sections are encoded in any order and sometimes twice, so each try has a meter of its own, the last whole one counts, and the items between sections are measured at the end.

## The kernel

All figures are from one core of an AMD EPYC with AVX2 and GCC 12, beside other load. These loops ran over 16 KiB in the cache, in GB/s:

| Loop | SSE2 | AVX2 |
|---|---|---|
| float32, item by item with branches | 2.8 | 1.8 |
| float32, squares as doubles | 8.5 | 20.6 |
| float32, a pass for the largest, and then scaled squares as floats | 11.7 | 34.4 |
| **float32, one pass with the last piece's scale** | | 32 to 51 |
| bfloat16, squares as doubles | 7.6 | 9.9 |
| **bfloat16, scaled squares as floats** | 12.8 | 18.9 |
| float8, a histogram of the bytes | 2.5 | 2.1 |
| **float8, shifted into floats** | | 7 to 9 |

The loops are plain C that the compiler vectorizes, with a second copy for AVX2 on x86. Built for aarch64 and run under QEMU, the kernel gave the same counts and maxima as on x86 for 26 formats, and the same sums to five digits. Its speed there is unknown.

Floats add at most 128 squares in a lane, and then go into a long double, in which the square of any double fits. So no norm overflows on the way. The tests allow a norm to differ from NumPy's by 2e-6, and nothing else to differ beyond the rounding of a complex magnitude.

This is what measuring adds to encoding from memory, in ms of CPU for a GB. Encoding itself took 260 for a folder, and 360 with 4+2.

| | float32 | bfloat16 | float16 | float8 | all NaN |
|---|---|---|---|---|---|
| Each cell, after it is copied | 16 | 37 | 55 | 106 | 360 |
| **And with no scaling for ordinary bfloat16, and NaNs zeroed in a second vector loop** | 15 | 30 | 56 | 107 | 52 to 87 |
| The same, but from the source before the copy | 31 to 46 | 48 to 60 | 57 | 89 | 69 to 85 |

Wrong guesses:

- I expected the last row to win, by hiding the arithmetic behind the wait for memory. It doubled the cost of float32.
- I took pieces with NaNs for too rare to matter. But a diverged state has nothing else, and its commit took 45 to 60% longer.
- The loop for single items first added up long doubles for all formats, and ran at 0.1 to 0.4 GB/s. With doubles for the narrow ones it runs at 0.3 to 1.5. It still serves complex and big-endian values, `float8_e8m0fnu` and packed float4.
- I meant to take the float8 values from ml_dtypes as tables. Importing it takes 0.8 s, so the formats are spelt out, and a test compares every code with it.

## What a commit pays

`python -m benchmarks.speed.figures` commits the same bytes in turn as floats and as integers, and times from the end of the local copy to the outcome. This is the figures' share of that time, from medians of 15 commits of 1 GB on three cores of a busy machine. A commit took 0.34 to 0.45 s and was bound by the CPU, which is the worst case. Single commits varied by a fifth, so a share is uncertain by some points.

| State | A folder on a disk | A folder in memory | The first kernel, with 7 commits of 500 MB on two cores |
|---|---|---|---|
| bfloat16 weights, with float32 copies and moments | 1.0% | 4.1% | 3.7% and 12.5% |
| Only bfloat16 | -1.8% | 3.9% | 4.0% and 8.3% |
| Only NaNs | 5.0% | 4.0% | 31% and 38% |
| Only float8 | 6.7% | 10.1% | 8.1% and 16.9% |

By the CPU time above, the first state should pay about 1.5%. **A state of nothing but float8 misses the 5%** where the CPU is the limit. So would one of only float16, narrowly, and one of only complex values by far. Commits to servers and to a bucket were not timed.

## At 4,096 hosts

A host reports one row for each tensor that it uploads, in order of name, and the leader knows from its plan which those are. So no name is sent, and replicas count once because each item has one uploader. These figures are for the real layouts and the real plan of `benchmarks/scale`'s mixture of experts, with 16,384 ranks and 660,236 names, and made-up values:

| | |
|---|---|
| Added to a snapshot | 1.0 kB in the seal, beside a layout of 7.1 kB, and 0.04 ms on the agent. Nothing goes to the leader. |
| A host's report of a commit | 14 kB |
| Added to making a plan | Less than 0.34 s of 10.7 s, and 42 MB |
| The leader's work for a commit | 1.1 s in a thread, of a commit of 98 s. If every tensor has a NaN it is 2.2 s. |
| The manifest | 6.6 MB more, beside 17.6 MB of pages. Only `describe`, `show` and `report` fetch them. |

The figures are a last item of the manifest, which earlier releases ignore, so the format stays 3. The record has only how many tensors have NaNs, and three names.

## Which step is the sound one

It is the newest commit with no NaN, but one that the run has gone back from comes last. With the plain rule, a job that restores step 10 of 30 and diverges would spare step 30, lose step 10, and then replace step 30 too.

- A step that was copied in below the latest counts by its number, since its serial is the newest whatever its age. That is how an archive gets the sound step that fell between two of its copies. Marking it as spared for a trainer would have been shorter, but a plain `copy` would then have kept it for good.
- A rewind to "sound" first waits for a dead job's rescue, which other rewinds do not. Otherwise a script with that call would discard a good snapshot at every restart.
- One that finds the latest step sound is not noted as a rewind to that step. At first it was, and an operator who later named the step was refused for a rewind that had gone nowhere. A rewind to a number is noted even then, since that script would discard its progress at the next start.
- It may go back to one step many times without `overwrite`, since it passes over nothing but NaNs.
- A run has one checkpoint for each step, so a save with NaNs can replace a sound one. That fails only if no other is sound. Refusing it always would break programs that save a step twice, and refusing a snapshot would break the promise that a held one is committed.
- Each such commit tells the ranks of its NaNs, and each rank decides that it is the first. A rank hears only of the last background commit, so it could miss a warning that the leader gave once.

torchtitan now asks the store, and rewinds to "sound". It still looks at the weights itself where the store has no figures: for a snapshot that is only held, and for a step of an older release.

## The checks

In one seed of five, the simulator's jobs save NaNs and ask for "sound", with and without a rewind. Those draws come from a generator of their own, so other seeds draw as before. `tests/simulation/soundness.py` judges each change of a record by what the programs have saved. In the history checker, the two busiest runs diverge, and their readers end by asking for "sound".
The simulator finds a retired sound step, planted as a bug, in 12 seeds. Its first version of the check took a rewind in an empty run for a change of the latest step, which was the check's mistake.

## What an independent tester found

- A branch whose first commit had a NaN released its parent's step, which was its only way back. The parent now keeps that until the branch has a sound step.
- After `overwrite=True`, "sound" went to a step of the experiment before. Each checkpoint now names the beginning that it descends from, which also travels with a copy. Marking the older steps as abandoned would have needed no field, but would have changed retention and followers too.

## On a quiet machine

Three alternating runs of `python -m benchmarks.speed.figures --size 500MB --repeats 9` gave these shares of a commit to a folder. The noise is about five points.

| | 8150225a | 502fd5f4 |
|---|---|---|
| Adam's mix | 4.2, 3.9 and -1.4% | 0.6, 8.7 and 2.2% |
| bfloat16 | 2.7, 3.4 and 3.4% | -0.7, 4.9 and 0.9% |
| float8 | 9.3 and 8.9%, and one run cut off | 0.4, -2.8 and 3.4% |
