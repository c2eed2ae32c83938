# A node with a full disk never got the record that would have made room

Suspected from reading [the fix that added batches](all-records-exceed-a-message.md), and shown in the simulator by a developer of the leader. The size of a batch was scaled down for that.
A tester of the operator's tools found it at the full size on real disks, where `rm` succeeded and freed nothing.

**How it showed.** A node came back with a full disk, after one run had been added and another removed. It never deleted the removed run, and never caught up.

**Cause.** A node that cannot store a record deletes what any record of the same batch declares dead. But the leader gave up at the first batch that was refused, and took the later ones for refused too.

**Fix.** After such a refusal the leader offers the later batches, without the store's record, which still comes only after all the others.

**Test.** `test_a_full_node_catches_up_though_the_record_that_makes_room_is_in_a_later_batch` in `tests/simulation/cases/test_verbs_on_full_disks.py`.

**Cost.** A disk that takes no writes is sent each version of the later records once. Nothing changes while a node lacks under 64 MiB of records.
