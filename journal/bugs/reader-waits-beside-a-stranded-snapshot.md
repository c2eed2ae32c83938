# Each restore beside a stranded snapshot waited anew

**Who found it.** A reader of the fixes to snapshots.

**How it showed.** A job had died with every copy of some part of its snapshot, and was not restarted. Each restore of a read-only launch waited for 10 s, warned, and returned the last commit.

**Cause.** A host counted as lost only for silence since that wait had begun.

**Fix.** [The silence belongs to the launch that has the snapshot](../giving-a-snapshot-up.md). Once it has ended one wait, a later reader only asks the silent hosts once more. A reader still frees nothing, so the snapshot commits if they return.

**Test.** `test_a_second_reader_does_not_wait_again` in `tests/simulation/cases/test_stranded.py`, and `test_only_the_first_reader_waits_the_minute_and_it_frees_nothing` in `test_given_up_too_soon.py`.

**Cost.** A later reader waits up to 3 s for that answer. A new leader begins the count again.
