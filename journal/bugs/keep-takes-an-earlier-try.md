# `keep` took an earlier try at its step

An independent tester found this.

**How it showed.** A reader evaluated a held step 20 that the job had made again after its own rewind, and `keep(20)` kept the abandoned one. So did a job whose save of step 20 had failed in a second `generation`.

**Cause.** A try that has no serial stood for any later commit of its launch. And a rank took a second try at its last step for the same state, whatever the generation.

**Fix.** An abandoned checkpoint is kept only by a rank that has seen that very one, and a new generation is a new try.

**Cost.** After a rewind past a snapshot that the store has committed, its job must restore that step before it can keep it.

**Tests.** `test_a_reader_of_a_snapshot_does_not_keep_the_try_before_a_rewind` and the next in `tests/integration/hosted/test_kept_steps.py`.
