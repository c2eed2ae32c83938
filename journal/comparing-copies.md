# Comparing copies

> **Replaced in part.** Declared replicas are no longer sampled or checked part by part, but [hashed in full in one pass](comparing-in-one-pass.md).

**Problem.** Two pipeline stages both have an `optimizer.state.0.exp_avg`. The store took them for copies, saw that they differed,
committed with a warning, and gave one stage the other's Adam moments. And two declared replicas that differed in 8% of their items
passed the comparison, which read the same 32 items in every save. Each then wrote its half, and the restore returned a tensor that no rank ever had.

Now a tensor whose copies differ fails the save. The question was how much to compare. At the real size a rank holds 26 GB of replicas
and copies 2.44 GB, so it cannot read them all during the stall.

## Copies that nobody declared

Every holder stages these whole, so the agent hashes them in full after its upload, and the stall pays nothing. The plan tells the agent which boxes
have a copy, so sharded state is not read again. One core hashes 12 GB/s. Workers no longer sample these boxes at all.

## Declared replicas

Only the worker sees these whole. `benchmarks/copies.py` gives the least CPU time of one rank's save, in ms, and in brackets the part that is hashing.
The machine was loaded, and the totals are noisy: the old code's row shows the range of two runs, made just before and just after the others.

| Option | An eighth of the real size: 38 replicas of 82 MiB | The 4 GiB benchmark: 100 of 1.6 MiB | 3,000 of 64 KiB |
|---|---|---|---|
| The same 32 items (3641bd7) | 18 to 24 | 16 to 22 | 26 to 29 |
| A sample that changes with the step, and boxes of up to 64 KiB whole | 24 (1.9) | 16 (0.9) | 36 (14) |
| **That, and 16 MiB of whole boxes in each save** | 27 (2.0) | 16 (2.0) | 38 (14) |
| Everything | 257 (235) | 39 (17) | 51 (19) |

Through torch's own copy, which a tensor on an accelerator gets, the four rows were 25 to 27, 30, 39 and 520 ms in the first column, and 21 to 24, 26, 30 and 82 in the second.
The second and third options do the same work in the first column, so 30 against 39 is noise. Those tensors were on the CPU. No accelerator was measured.

Of 200 saves at different steps, this many found a difference in a replica of 10,240 x 4,096 items (80 MiB):

| What differs | The same 32 items | A changing sample | Everything (not run) |
|---|--:|--:|--:|
| 3% of the rows | 200 | 200 | 200 |
| 0.1% of the rows | 0 | 150 | 200 |
| 16 adjacent rows | 0 | 200 | 200 |
| One row | 0 | 33 | 200 |
| One column | 0 | 58 | 200 |
| 1% of the items | 0 | 200 | 200 |
| One item | 0 | 0 | 200 |

The old sample's 200 is one lucky draw: what it missed once, it missed in every save. The budget does nothing at the real size, where
every matrix is larger than it. It is there because for about 1 ms it makes the comparison exact for small jobs, and for the small tensors of large ones.

**Wrong guess.** I began with 1,024 items for every box and a budget of 32 MiB, thinking that a prefetched item costs next to nothing. It costs 37 ns,
which by arithmetic is 4 ms for the benchmark's 100 boxes. So boxes under 8 MiB get fewer items, and the budget was halved.

A difference that the sample missed was still saved as a blend. [That has since been fixed](bugs/replicas-saved-as-a-blend.md).

**Only reasoned about.**
- Each replica could hash its neighbour's part too, so that every saved byte is seen on two ranks. With two replicas that reads everything, and on an
  accelerator it doubles what crosses to the host. It may suit an option for jobs that would pay for it.
- A budget alone, spent on other boxes in each save, would take 1,500 saves to get round 26 GB, and so miss gross differences that a sample finds at once.
- Runs of 64 bytes in place of single items cost the same on the host, but an accelerator would need an index that is 32 times as large.

Ranks hold different boxes, so their budgets end in different places. A fingerprint therefore has two 32-bit hashes, of the sample and of the whole,
and the coordinator compares those that both holders took. A host's report is as large as it was.

## `may_differ`

Batch-norm statistics under DDP differ by design, so failing needs a way out. A tensor named in `may_differ` is never cut, and all its boxes come from
the first replica. Ranks that disagreed on that would leave a gap, so the flag travels in the layout and the planner refuses a disagreement.
A bare string is refused too: taken as a list of characters, its `*` would switch the comparison off for every tensor.

## The limits in detail

- Where several replicas each write a part of a box, every part is also hashed whole on a second rank, so that the stored box equals one rank's copy. That reads each such box once more in the job, during the stall.
  On an accelerator, a rank fetches those parts into temporary memory on the host, which is on average as large as its own share of the replicas.
- Beyond that, other declared replicas are compared by a sample of at least 256 items. It has 1,024 for a box of 8 to 64 MiB, and one in every 64 KiB of a larger box. With n items, a save misses a difference in
  a fraction p of the box with a chance of at most (1 - p)^n. For 1,024 items that is 3 in 100,000 if 1% of the box differs, and 36% if 0.1% does. Each step takes another sample.
