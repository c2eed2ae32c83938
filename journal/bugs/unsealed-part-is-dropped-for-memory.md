# A host that needs memory dropped its part of a staged snapshot

**Who found it.** The simulator, with seed 70768906 on 2221d449.

**How it showed.** A rank had heard that step 14 was staged, no host was lost, and the restart got step 13 with a warning.

**Cause.** host2 reported its part, and was cut off at 4.9 s before it heard that the snapshot was whole. So it had no plan, and could not seal the part. The leader called the snapshot staged at 8.0 s. The job was killed at 14.2 s, while the hosts were short of memory.
`HostSaves.spill` moved only sealed parts to disk, and gave up those without a status as if some rank had not staged them. I confirmed that call in a replay with the same digest. A held snapshot cannot go this way, since all its parts are sealed.

**What I tried.** Sparing every part that a leader may have heard of keeps the step. But the memory is then not freed, which `test_a_newer_snapshot_that_was_cut_short_takes_no_memory` rightly forbids.

**Fix.** A host gives up only a part that it has not packed, since no leader can have found that whole. Any other goes to disk. With no plan, the host cannot tell which bytes are the part's, so it copies all that its workers have staged. The seal later picks its runs from that file, as it would from the arenas.
The same now frees the memory of a part that was known to be whole but still waited for its share of the plan.

**Cost.** Such a file also has the copies that the plan would have left to other hosts. Until it is sealed it has no description, so it ends with its agent, as an unsealed part in memory does.

**Test.** `test_a_host_keeps_a_part_which_the_leader_may_have_found_whole` in `tests/simulation/cases/test_spilling.py`.
