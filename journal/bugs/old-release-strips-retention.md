# An older release served a newer store, and stripped its retention

**How it showed.** The review of 9c4015d started a store once with the servers of 02823e0, and restored from it. Back on the newer release, a run with `keep_last=10` lost four of its seven checkpoints at its next commit.

**Cause.** `Run.retention` and other fields came without a new format. The rule in docs/format.md thought only of old readers, but a leader also writes each record back, without the fields that it does not know.

**Fix.** Records have a format of their own, `RECORD_FORMAT`, which is now 3. Every earlier release refuses a record of that format, and each term begins by writing the store's record. A test lists the fields of the format, so that none can be added unnoticed.

**Test.** `tests/unit/test_record_format.py`.

**Cost.** A store that this release has led cannot go back to an earlier one. A store that only 9c4015d has led is still open to 02823e0, since neither can be changed.
