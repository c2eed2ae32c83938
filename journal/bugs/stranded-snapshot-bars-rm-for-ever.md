# A stranded snapshot made `rm --all` refuse for ever

Found by a tester of [the fix that caused it](cut-off-hosts-cost-a-held-snapshot.md) (`stranded_snapshot_bars_rm_for_ever`).

**How it showed.** A job with `mirror=False` took a snapshot, and died with one of its hosts. Thirteen minutes later `rm --all` still said that the run was being written.

**Cause.** A launch counted as a writer until all its hosts had been silent for a minute. The host that kept the rest of the snapshot never fell silent.

**Fix.** For a removal, a launch also counts as gone if it has lost a worker, no worker has been heard for a minute, and its snapshot lacks hosts. The removal fences it, which frees the memory.

**Test.** `test_the_run_can_be_removed_a_minute_after_its_job_has_died_and_a_host_is_lost` in `tests/simulation/cases/test_stranded.py`.

**Cost.** None.
