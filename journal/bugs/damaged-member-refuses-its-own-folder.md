# An etcd member with a damaged database took its own directory for another's

**How it showed.** A tester of the operator's tools cut one member's database short in a power cut, after 60 commits and one restart. The member exited at every start, and the other two waited for it for ever. It also never rejoined when the others kept their majority, which it had done on 9c4015d.

**Cause.** Before a member may delete its directory, it looks there for the members' addresses in quotes. A log that began with a snapshot names no member, and the `.snap` files have the quotes escaped, so only the damaged database could have matched.

**Fix.** `require_ours` also accepts the escaped form.

**Test.** `test_a_member_knows_its_directory_by_its_snapshot_files_alone` in `tests/integration/etcd/test_etcd_comebacks.py`.

**Cost.** None.
