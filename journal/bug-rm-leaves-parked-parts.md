# `rm --all` leaves the parked parts of a run that has no commit

Found by a tester of [the fix that parks sooner](bug-snapshot-is-parked-too-late.md), which made it likelier (`rm_cannot_free_parked_parts`). It is open.

**How it shows.** A job dies before its first commit, and its held snapshot is stranded and parked. After `rm --all`, the nodes still have the parts. They go when a restart gives the snapshot up, or when the disks are needed.

**Cause.** `remove_run` takes a request for a run with no checkpoint for a repeat, and changes nothing, since a new run of that name may be starting.

**Fix.** None was tried. A repeat that fenced launches could cost the new run a held snapshot, which is worse than the room that the parts take.

**Test.** The expected failure is `test_rm_frees_the_parked_parts_of_a_run_that_has_no_commit` in `tests/simulation/cases/test_parking.py`.
