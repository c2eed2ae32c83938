# One `rewind` happened twice, or said that it was refused

A tester of the core and a tester of the operator's tools each found this. Commit 9c4015d has it too.

**How it showed.** The leader rewound the run, and its answer was lost. The fenced job restarted before the command tried again.
That try fenced the new job and discarded its held snapshot, or with `--overwrite` went back behind its commit. Otherwise the command exited with 5 or 6, though it had rewound.

**Cause.** Each try had a new ticket, and nothing in the run's record showed that this command had been carried out.

**Fix.** All tries of a command carry one random number, and the record has those of the last 16 changes. A try that finds its number there only waits for the witnesses.

**Tests.** `test_a_rewind_that_is_tried_again_after_the_restart_s_commits_happens_once` in `tests/simulation/cases/test_late_verbs.py`, and `tests/unit/test_repeated_release.py`.

**Cost.** The protocol is version 13, and records have format 5. A record grows by 12 bytes, and by 9 for each of those changes.

**Open: an operator who runs the command again after exit code 3 makes a second rewind.** It fences a job that has restarted meanwhile and has yet to commit, and discards its snapshots.
The store cannot tell that from an operator who wants to stop a job that has gone wrong a second time, which the same verb promises to do. `test_a_rewind_that_an_operator_asks_for_again_spares_the_restarted_job` is the expected failure.
