# A backlog of a run's changes starved its joins

**Found** twice by the history checker, with etcd on a busy machine. For a minute, launches raised "The store has yet to record launch", and a rewind timed out, while the same runs went on committing. Nothing was lost.

**Cause.** A run's changes wait in one line. Joins, pins and verbs leave it after 2 s and ask again, so that none piles up without a majority. All other changes stay. Once the line was longer than 2 s, the first kind never got to its head.

**Fix.** The changes that stay join the line one at a time. One write for all waiting changes would also shorten the line, but is a larger change, and was not tried.

**Test.** `test_a_backlog_of_a_run_s_changes_starves_no_join_restore_or_verb`. The two records of the checker fit this cause, but do not prove it.
