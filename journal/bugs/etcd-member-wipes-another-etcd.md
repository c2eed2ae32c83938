# `shardline etcd-member` deleted another etcd's data

**How it showed.** A tester gave a member the directory of an etcd that was not the store's. The member took it for an old disk, deleted it and rejoined.

**Cause.** The check of the directory looked only at the names of its files, which are the same for every etcd.

**Fix.** A directory that has a log must name most of the members' peer URLs, in its snapshots, its log or its database. Otherwise the command exits and changes nothing. Searching the bytes works on a damaged database too.

**Test.** `test_a_member_exits_on_the_directory_of_another_etcd` in `tests/integration/etcd/test_etcd_outages.py`.

**Cost.** An operator must empty a directory that is so damaged that it names no member. An etcd with the very same https peer URLs still passes for ours.
