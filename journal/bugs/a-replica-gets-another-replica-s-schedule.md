# A replica gets another replica's schedule

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

Found by an independent tester.

**How it showed.** Two replicas had different schedules, and each saved a tensor of its own beside the model. The optimizer was not in the state. On the same ranks, rank 0 then restored the tensor of rank 1 in place of its own. It got the `step_size` of rank 1 without a warning. The release gives each rank its own, since it always goes by the rank's number.

**Cause.** `ValuesOfRanks` takes all of a rank's arrays for its role. Once the rank lacks a tensor that it saved, the other tensor counts as a layer, and only the other replica's role is akin. With no saved optimizer, `_drives_what_it_did` in `torch/differing.py` sees that the replicas disagree, but then falls back on that role and does not refuse.

**Test.** See `test_a_replica_keeps_its_schedule_though_it_reads_another_s_tensor_in_place_of_its_own` in `tests/integration/torch/test_mistaken_schedules.py`.

This is open.
