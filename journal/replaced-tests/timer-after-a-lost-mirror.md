# The simulator's rule "timer", after a lost mirror

Seed 295 once broke it. An agent died with a mirror of held step 33. The job staged steps 34 and 35 and restored. Then the new agent called, and the leader saw that the mirror was gone and committed the newest snapshot, step 35.

[The limits](../../docs/limits.md#snapshots) ask for that commit. The rule was wrong, since it counted only deaths after step 35 had begun.
It now counts them from the start of the held snapshot before the one that commits, unless that is committed already. A death before that still excuses nothing.

`test_a_lost_mirror_commits_a_later_snapshot_too_though_a_restore_has_followed_that` tells the story, and fails with the old rule.

**Second reader: accepted.** The window grows only back to the held snapshot whose mirror was at risk, and only while that has no commit. The planted bug `timer-ignores-restores` is still caught.
