# An agent deleted the commits of a store that had been put back

Found by an independent tester.

**How it showed.** An agent was paused while its folder was put back, and a new job committed two steps. The agent woke and deleted every save. Idle jobs also emptied a bucket that came back from a backup after 35 s.

**Cause.** The sweeper judged a fresh listing by the serials that it remembered, deleted by prefix, and repeated a failed deletion for 30 s. A backup brings dead saves back, and issues their serials again.

**Fix.** Each try lists a save's files, reads the newest record, and deletes those files once. [The list of deletions](../deleting-in-folders-and-buckets.md) has the window that is left.

**Test.** `tests/simulation/cases/test_backups.py`.

**Cost.** One look at the records for each save that is deleted.
