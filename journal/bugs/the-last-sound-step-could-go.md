# The last sound step could go

**Who found it.** A second reader and an independent tester.

**How it showed.** A snapshot with NaNs replaced the only sound step of the same number. Retention also took it from a job that began again. And if an old job's rescue opened later than a new job's save but committed first, "sound" gave the rescue, and retention deleted the newer sound step.

**Cause.** Only a `save` could be refused, retention looked at one experiment alone, and age went by serial, which tells when an upload began.

**Fix.** The last sound step makes way for a commit that cannot be refused, and retention spares it whatever experiment it is of. "Sound" and retention's order ask [the record's history](../a-run-records-its-history.md).

**Cost.** A run whose steps all have NaNs keeps one more checkpoint.

**Test.** `tests/unit/test_sound_rules.py`, and `test_a_save_that_opened_first_and_committed_last_is_the_newer_one` in `tests/unit/test_history_of_a_run.py`.
