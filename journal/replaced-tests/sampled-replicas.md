# Tests that required replicas to be sampled

Declared replicas are now [hashed in full](../bugs/sampled-replicas-commit-a-difference.md).

- `test_a_difference_that_no_sample_finds_fails_the_save` looked for a step at which the workers' fingerprints miss a difference. There is none now. It requires that they see it at three steps, and still that the save fails.
- Two tests in `tests/trainers/test_jax.py` bounded what a process reads of a replica to the parts that it writes or checks, which is what let a difference pass. Each now requires one whole read more, with the same slack.
