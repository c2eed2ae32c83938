# Two commits took two arenas, and snapshots were skipped

**Who found it.** The simulator, with serverless seed 51 on 67ba9f5f. I replayed it there.

**How it showed.** After a restore of an older step, a rank that had heard every outcome skipped four snapshots.

**Cause.** The restore closed a snapshot's commit in the record while that commit's own write was waiting. The snapshot must stay until that write returns. The leader saw no open commit and began the next, so two commits and the held snapshot had all three arenas.

**Fix.** The commit of a snapshot begins only once that of the one before has returned.

**Test.** `tests/simulation/cases/test_arenas_of_commits.py`.

**Cost.** The next commit can begin one write later. The two skips that the history checker has reported left no record, so I cannot say that they had this cause.
