# Arenas that nobody used stopped every save

**Who found it.** An independent tester. It came with [an earlier fix](save-overwrites-a-kept-snapshot.md), and was never released.

**How it showed.** An evaluator that was not read-only restored `"held"` once. Every `save` straight after a `snapshot` was then skipped, and with two evaluators `commit` failed. A job on one host whose memory folder turned unusable skipped such saves too.

**Cause.** The leader kept a snapshot until the job's next commit, and a save could no longer take its arena.

**Fix.** A job keeps no snapshot for a launch that has finished reading it, since a fence now keeps the newest. If a memory folder takes no more snapshots of a job that has called `save`, the leader commits one, which frees the last held one. The tester suggested the former. For the latter it suggested keeping the last arena for a save, but that would skip every snapshot until a commit.

**Test.** `tests/simulation/cases/test_two_writers.py`, and the last one in `test_memory_folders.py`.

**Cost.** If a live job replaces the snapshot that its successor has restored, that step is never committed. A bad folder costs one upload, during which snapshots and saves may be skipped, and it may cost the job's very first save.
