# A damaged etcd member waits for an operator while another catches up

This is open. If one etcd member's directory is damaged while another member is catching up, the store stops until you empty that directory.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** In the rules for a member's start, both members decide to wait. With an empty directory in place of the damaged one, its member copies the survivor.

**Cause.** Only a member with an empty directory may copy.

**Test.** `test_some_member_comes_to_the_survivor_s_aid` in `tests/unit/test_damaged_etcd_member.py`, as a strict expected failure.
