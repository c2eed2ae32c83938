# `keep` took another try of the same launch

**Who found it.** An independent tester, on real processes.

**How it showed.** An evaluator read a held step 20, and its `keep(20)` kept a commit that the job had made before or after a rollback. And a job whose second try at step 20 was skipped kept the first, which was still in flight then.

**Cause.** A snapshot stood for any commit of its step by its launch. And the outcome of the first save replaced what the rank remembered of its second try.

**Fix.** A checkpoint, a held snapshot and what a rank has seen now all have the `restores` and the `generation` of their attempt, and `keep` compares them. A commit's outcome leaves a later try in place.

**Tests.** `test_a_reader_of_a_snapshot_keeps_only_a_commit_of_that_try` and the next in `tests/integration/hosted/test_kept_steps.py`.

**Cost.** Three small fields in the record. Those of a checkpoint take no room if its job has made one restore and no rollback. If a job makes any restore between its snapshot and its commit of one step, a reader of the snapshot must restore the commit before it can keep it.
