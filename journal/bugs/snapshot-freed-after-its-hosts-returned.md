# A held snapshot was freed for lacking hosts after they had returned

Found by a tester of [the fix that caused it](cut-off-hosts-cost-a-held-snapshot.md) (`snapshot_freed_after_its_hosts_returned`).

**How it showed.** Two of a dead job's four hosts were cut off for over ten minutes, and returned while the disks were full. Memory was then low for 3 s. The other two freed their parts, and the restart resumed from the last commit.

**Cause.** An agent added up the time for which the snapshot had lacked hosts, and the sum never fell.

**Fix.** The count starts again when a leader that knows of the snapshot says that it lacks no host. That is so before its upload can begin. A new leader's first answers do not count, since it knows of no snapshot yet.

**Test.** `test_it_is_not_freed_for_lack_of_memory_once_its_hosts_have_returned` in `tests/simulation/cases/test_stranded.py`.

**Cost.** If the hosts return and go again, a job that lacks that memory may have to wait another ten minutes for it.
