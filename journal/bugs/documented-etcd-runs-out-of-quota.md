# An etcd that was set up as documented ran out of quota

**How it showed.** The review of 9c4015d started read-only launches of a run with 1,000 kept steps until etcd raised NOSPACE, which stopped every run.

**Cause.** deployment.md asked for an hour of history. Nothing reads it, and it holds the run's whole record for each write.

**Fix.** The documented setting is now 10 s, which the members of `shardline etcd-member` have always used. Shardline does not compact by itself, since that would also take the history of the etcd's other users.

**Test.** `tests/unit/test_documented_etcd.py` checks the documented setting against the quota by arithmetic.

**Cost.** Whoever runs an etcd with the old setting must change it.
