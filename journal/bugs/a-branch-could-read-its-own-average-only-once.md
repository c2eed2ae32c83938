# A branch could read its own average only once

An independent tester found it, while trying to break [the fix for a branch's `rename`](a-branch-renamed-twice.md).

**How it showed.** A job read its average after each commit with `rename={"ema": "spare"}`. The second restore raised `NotFoundError`.

**Cause.** The pairs of every restore were stored as applied, though this state was never saved.

**Fix.** Only a restore that resumes the job adds pairs: one of the parent's step, or one before the job's first save. The tester proposed to store a pair only if a later save has its new name. That would apply a key which moves an entry away at each restart.

**Test.** `test_a_job_reads_its_own_saves_with_one_rename_again_and_again` in `tests/integration/torch/test_restarted_branches.py`.

**Cost.** None.

**Still open.** A job that evaluates so before its first save stores the pair, and the pair then does nothing for later steps. That call is the same as a resume with a new key. A Checkpointer with `read_only=True` always renames.
