# A damaged etcd member waits for an operator while another catches up

If one etcd member's directory was damaged while another member was catching up, the store stopped until an operator emptied that directory.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** In the rules for a member's start, both members decide to wait. With an empty directory in place of the damaged one, its member copies the survivor.

**Cause.** Only a member with an empty directory could copy.

**Fix.** A member whose etcd cannot start on its directory copies the survivor too, unless its disk is full. Its own files go only once the copy is whole.

**What is left.** A directory that is put back to before its member's last restart starts well, so this rule does not cover it. Its etcd exits on hearing that its ID has been removed. `test_etcd_outlasts_an_old_directory_while_another_member_rejoins` is expected to fail.

**Test.** `test_some_member_comes_to_the_survivor_s_aid` in `tests/unit/test_damaged_etcd_member.py`, and `test_etcd_outlasts_damage_to_one_directory_while_another_member_rejoins` on real members.

**Cost.** None.
