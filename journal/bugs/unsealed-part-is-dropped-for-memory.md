# A host that needs memory drops its part of a staged snapshot

This is open.

**Who found it.** The simulator, with seed 70768906 on 2221d449.

**How it showed.** A rank had heard that step 14 was staged, no host was lost, and the restart got step 13 with a warning.

**Cause.** host2 reported its part, and was cut off at 4.9 s before it heard that the snapshot was whole. So it had no plan, and could not seal the part. The leader called the snapshot staged at 8.0 s. The job was killed at 14.2 s, while the hosts were short of memory.
`HostSaves.spill` moves only sealed parts to disk, and gives up those without a status as if some rank had not staged them. I confirmed that call in a replay with the same digest. A held snapshot cannot go this way, since all its parts are sealed.

**What I tried.** Sparing every part that a leader may have heard of keeps the step. But the memory is then not freed, which `test_a_newer_snapshot_that_was_cut_short_takes_no_memory` rightly forbids. The fix must move an unsealed part to disk, and seal it from there.

**Test.** `test_a_host_keeps_a_part_which_the_leader_may_have_found_whole` in `tests/simulation/cases/test_spilling.py`, as a strict expected failure.
