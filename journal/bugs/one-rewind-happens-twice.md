# One `rewind` happened twice, or said that it was refused

A tester of the core and a tester of the operator's tools each found this. Commit 9c4015d has it too.

**How it showed.** The leader rewound the run, and its answer was lost. The fenced job restarted before the command tried again.
That try fenced the new job and discarded its held snapshot, or with `--overwrite` went back behind its commit. Otherwise the command exited with 5 or 6, though it had rewound.

**Cause.** Each try had a new ticket, and nothing in the run's record showed that this command had been carried out.

**Fix.** All tries of a command carry one random number, and the record has those of the last 16 changes. A try that finds its number there only waits for the witnesses.

**Tests.** `test_a_rewind_that_is_tried_again_after_the_restart_s_commits_happens_once` in `tests/simulation/cases/test_late_verbs.py`, and `tests/unit/test_repeated_release.py`.

**Cost.** The protocol is version 13, and records have format 5. A record grows by 12 bytes, and by 9 for each of those changes.

**An operator who runs the command again** after exit code 3 has a new number, and so used to fence the restarted job. The store cannot tell that from an operator who wants to stop a job that has gone wrong a second time.
Having the command look up the launch to fence would not help, since the second command would find the new one. So the store refuses: if the run's last turn is an operator's rewind to this same step, and a launch that has started since may hold work,
the error names that launch and asks for `--overwrite`. `test_a_rewind_that_an_operator_asks_for_again_spares_the_restarted_job` shows it.
