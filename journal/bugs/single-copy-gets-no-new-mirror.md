# A part that was left with one copy got no new mirror

This is fixed for a job that runs, and open for one that has died.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** With commits of 100 s, an agent died or a host was lost. The loss of another host a minute later cost step 2, and the restart got step 1.

**Cause.** The store answered a lost copy only with [an early commit](restarted-agent-leaves-one-copy.md).

**Fix.** While no new snapshot is being mirrored, the leader has the owners of such parts send them again, to their usual partners. The early commit stays, since no partner may take them.

**Test.** `test_a_host_may_be_lost_a_minute_after_its_partner_s_agent_has_died` and `test_a_rack_may_be_lost_after_all_agents_have_died_in_turn` in `tests/simulation/cases/test_uncovered_losses.py`.

**Cost.** One transfer of each such part, beside its upload.

## What is open

After a lost host the job is dead, and two parts have one copy until the rescue commits or the restart holds a snapshot. `test_a_second_host_may_be_lost_a_minute_after_the_job_has_resumed_from_memory` shows that, as a strict expected failure.

A fix is possible, and I have not built it. It takes three things:

- A partner must pass a mirror on, and the leader must count two mirrors with no owner as two copies.
- Where no other host of the dead job is left in another rack, an agent of the restart must take a part of a launch that it has no worker of. Today the leader hears of parts only from a launch's own hosts.
- The transfer must give way to the restore, which reads from the very hosts that would send.

No fix closes the gap altogether, since the second copy takes one transfer to make.
