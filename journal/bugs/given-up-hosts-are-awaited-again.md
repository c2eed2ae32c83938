# A reader waited a second minute for hosts that a restart had just given up

The simulator found it, in seed 37 of 0192972d.

**How it showed.** All hosts of a job were lost, and the leader changed. A restart waited its minute and went on with a warning. A reader that began a second later waited another minute.

**Cause.** Two minutes end together if a restart is waiting as the leader is elected: the restart's, and the one after which the leader records that a launch has vanished. The restart gave the hosts up while that record was being written. The leader then dropped the launch, and the record still said that they might return.

**Fix.** The leader drops a launch only when the record says all that it knows of the launch's end.

**Test.** `test_nor_if_it_gave_them_up_while_the_leader_was_recording_that_they_had_vanished` in `tests/simulation/cases/test_one_minute.py`.

**Cost.** One more write to the catalog, in that case only.
