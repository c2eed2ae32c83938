# A rewind happened after a rank had been told that it was refused

**How it showed.** The review of 9c4015d called `restore(state, 1, rewind=True)` with two of three nodes down. Rank 0 got `RefusedError`. Rank 1 came once the nodes were back, got step 1, and the run was rewound.

**Cause.** The refusal was raised in the launch's loop, which took it for a crash. Only the hosts that called in the next 3 s heard of it, and nothing recorded it.

**Fix.** The refusal is written into the restore's pin, like that of any other rewind. That write needs no quorum. Every rank gets `RefusedError` from it.

**Test.** `tests/simulation/cases/test_one_answer.py::test_a_rewind_that_was_refused_for_lack_of_witnesses_is_refused_to_a_late_rank_too`.

**Cost.** A pin has a new field.
