# Replicas that differed were saved as a blend

> **Replaced in part.** Replicas are now [hashed in one pass](../comparing-in-one-pass.md), with no samples and no checked parts.

**How it showed.** The review of 9c4015d changed two items in one of two replicas of 32 MiB (`replicas_saved_as_a_blend`). Five saves committed, and each restored as a tensor that neither rank had.

**Cause.** Each replica writes a part of the box, and large replicas were [compared only by a sample](../comparing-copies.md).

**Fix.** Each part is hashed as it is staged, by its writer's agent, and also by one other holder. The writer of the first part checks all the others, and the writer of the second checks the first (`plan/fingerprints.py`).
So the stored box equals the first writer's copy, and every stored byte has been seen on two ranks. With two replicas the comparison is exact. A holder sends one number for each box, and the leader checks that those add up to zero.

Hashing every replica whole would read 26 GB on each rank at the full size. Having each replica check only its neighbour's part is as cheap as this, but two pairs that agree within themselves would still blend.

**What the sample still decides.** It decides only whether a difference in bytes that are not stored is reported. A third replica may differ unseen outside the part that it writes, and the stored box is still the first writer's whole copy.
That keeps both promises: a committed box is some rank's copy, and a save that finds a difference fails. A test tries every way in which three replicas can differ in two parts, with the sample switched off.

**Tests.** `tests/unit/test_blends.py`, and `test_a_difference_that_no_sample_finds_fails_the_save`.
That replaces `test_a_lasting_difference_is_found_by_a_later_save`, which expected a commit at the steps whose sample missed the difference. It now demands a failure at such a step.
The helpers of `test_planner.py`, `test_many_names.py` and `test_copies.py` follow the new calls, and check what they did before.
`tests/trainers/test_jax.py` required that each of two processes reads only half of a replica, which is what allowed the blend. It now requires that each reads the replica once, with the same slack,
and a new test requires that three processes read one, two and three thirds.

**Cost.** The job reads each such box once more during the stall. These are the CPU times of a rank's copy on the host, in ms, as the mean over the ranks and for the slowest. No accelerator was measured.
There the checked parts must also cross to the host, into temporary memory. Fingerprints have 8 more bytes for each such box, which changes the protocol. Nothing stored has changed.

| State | Before | After |
|---|--:|--:|
| An eighth of the real size: 38 boxes of 82 MiB with 64 replicas, and 245 MiB of its own | 21, 30 | 24, 40 |
| The 4 GiB benchmark, whose boxes are too small to be cut | 18, 19 | 20, 21 |
| 12 boxes of 82 MiB with 2 replicas, and 245 MiB of its own | 55, 60 | 91, 94 |
