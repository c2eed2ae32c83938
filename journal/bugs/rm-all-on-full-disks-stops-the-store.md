# `rm --all` on full disks blocked the run, and the next leader could not begin

**How it showed.** A tester filled the disks of an idle store, and ran `rm --all`. It got no answer, nor did any later `rm` of that run. After a restart of the coordinator, the store did not serve. `rewind` did the same.

**Cause.** Both count as commits, and wait for their witnesses once they are written. The leader took the nodes for able witnesses, since none had refused a record copy yet. A save finds that out when it is opened, but these two have no earlier write.

**Fix.** Before such a commit the leader writes the run's record once more as it is. Nodes that cannot store it then count as unable, and the commit is refused before it is written. A command gets that answer after 2 s, and not after the 10 s that a job waits, which was as long as its timeout. `rm` of an older step makes room, as the runbook says.

**Test.** `tests/simulation/cases/test_verbs_on_full_disks.py`.

**Cost.** One more write to the catalog for each rewind, and each removal of a latest step. Disks that fill in the moment between the two writes still make the commit stuck.

**Open: `rm --all` is refused while no disk has a free block.** A tester saw that beside a dead node, and the simulator shows it with all nodes up too. The removal of a latest step is a commit, and no node may delete anything for it until its witnesses have stored it.
The verb could remove the older steps first, but then a refusal would no longer mean that nothing was changed. `test_a_run_is_removed_from_disks_with_no_free_block` is the expected failure.
