# Tests that required replicas to be sampled

Declared replicas are now [hashed in full](../bugs/sampled-replicas-commit-a-difference.md).

- `test_a_difference_that_no_sample_finds_fails_the_save` looked for a step at which the workers' fingerprints miss a difference. There is none now. It requires that they see it at three steps, and still that the save fails.
- Two tests in `tests/trainers/test_jax.py` bounded what a process reads of a replica to the parts that it writes or checks, which is what let a difference pass. Each now requires one whole read more, with the same slack.

## The verdict of a second reader

**No, for both.** The first test has the same states and demands the same failure, and more of the fingerprints. It no longer reaches the check of the written parts by itself, since the fingerprints now fail the save as well. The other constants in `test_copies.py` and `test_snapshots.py` have their old values.

The JAX tests still bound each process from both sides, and the test of three still demands their different shares. The new bounds allow one more read, which is a cost in time. A process of two already read the whole table, so the old bounds did not show that the reading is divided.
