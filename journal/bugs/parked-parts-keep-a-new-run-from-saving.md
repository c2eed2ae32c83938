# Parked parts did not give way to a run whose saves failed for lack of room

> **Replaced in part.** A stranded snapshot [is no longer parked](../no-parking.md), so the mechanism that this page mends is gone.

Found by a tester of [the fix that parks snapshots](stranded-snapshot-is-freed-unsaved.md), which caused it (`parked_parts_keep_a_new_run_from_saving`).

**How it showed.** A dead job's parked parts took 60% of the disks. Every save of another run failed with "No space left on device", though it would have fitted twice without them.

**Cause.** The parts gave way only by the headroom, which comes from committed checkpoints. A run that cannot commit never raises it.

**Fix.** They also give way while some node's disk counts as full, which it does once it has refused a fragment for lack of room.

**Test.** `test_it_gives_way_when_a_larger_run_finds_no_room_for_its_first_save` in `tests/simulation/cases/test_parking.py`.

**Cost.** The save that meets the full disk may still fail. The parked snapshot is then lost if its hosts have freed their memory, even if that save would never have fitted.

## What is left

That one failed save is likelier now that [snapshots are parked sooner](snapshot-is-parked-too-late.md). The expected failure is `test_parked_parts_do_not_fail_the_first_save_of_another_run`.
No fix was tried. The leader cannot tell whether the hosts have freed their parts, so any rule that makes the parts give way sooner, or asks for more room, loses a held snapshot in more cases. A save that fails loudly once is the smaller harm.
