# At a notice, the hosts wrote different snapshots

Found by an independent tester.

**How it showed.** The budget of writes was spent, step 2 was held, and one host was cut off just after it had reported step 3. Then all got SIGTERM, with too little time for a commit. That host wrote step 2 to its disk and the others step 3, so neither was complete.

**Cause.** Each host wrote its own newest whole snapshot, and the hosts need not agree on which that is.

**Fix.** A host writes its newest held snapshot first, since every host has sealed that one. Then it writes a later whole one, and then the mirrors of both (`agent/save/moving.py`).

**Cost.** If the notice fits only one write, a restart gets the held snapshot and not a later staged one.

**What is left.** A host that is cut off after it has mirrored a snapshot cannot know whether that became held. It begins with the one before, and the others with that one. So it takes a second write, of its own part or of its partner's mirror. With time for only one, no order suits both cases.

**Test.** `test_at_a_notice_all_write_the_held_snapshot_though_only_some_know_of_a_later_one` in `tests/simulation/cases/test_what_the_disks_keep.py`.
