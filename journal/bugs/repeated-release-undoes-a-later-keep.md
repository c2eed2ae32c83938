# A repeated `keep --undo` undid a later `keep`

A tester of the operator's tools found this.

**How it showed.** The leader released a step, and its answer was lost. Another operator kept the step again. The first command then tried again, both exited with 0, and retention deleted the step.
In the same way, `rm --all` exited with 6 though it had removed the run, if a new run had taken the name before its next try.

**Cause.** Each try had a new ticket, so the leader took it for the newest request.

**Fix.** These verbs carry [the number that a rewind has](one-rewind-happens-twice.md), and the leader makes no change twice under one number.

**Tests.** The last two tests in `tests/simulation/cases/test_late_verbs.py`.

**Cost.** A run's record grows by up to 150 bytes.
