# An agent that lacked descriptors for a few seconds stopped the job

Found by the check of the promises on 12cfd57 (`short_agent_kills_the_job`).

**How it showed.** An agent had no free descriptor across two saves of a state with 6,000 names. `save` then raised `InvalidInputError`, and said that a live rank had closed or died.

**Cause.** The agent hung up when it could not receive a long message, and reported the worker as gone. A save that lacks a rank which has gone is the program's fault, and two in a row stop the job.

**Fix.** The leader now [knows who has only hung up](reconnect-drops-the-pin.md). A save that lacks only such ranks fails with that reason, is not counted against the program, and is not excused at `close`.

**Test.** `test_saves_that_fail_meanwhile_are_not_blamed_on_the_program` in `tests/simulation/cases/test_hanging_up.py`.

**Cost.** None. The saves within the shortage still fail.
