# A preemption loses the held snapshot

> **Replaced in part.** A job now [outlives the scheduler's notice](../outliving-the-notice.md), and a snapshot can survive [on the local disks](../the-local-disk.md).

This is open. A preemption loses the held snapshot if the agents are killed before they have committed it, as with a short grace or with slow links on both hosts of a part.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** With no grace, with half a commit's, or with three commits' and two slow partners, the restart got `None` in place of step 2.

**Cause.** The snapshot is only in the agents' memory, and only the two hosts that have a part can upload it.

**Test.** `test_a_held_snapshot_survives_a_scheduler_that_gives_the_agents_little_grace` and `test_a_held_snapshot_survives_a_preemption_while_two_links_are_slow` in `tests/simulation/cases/test_uncovered_losses.py`, as strict expected failures.

## Why no fix is possible

In all three cases every host of the job is taken away, and its memory with it. So a step survives only if each of its bytes has left the job's hosts by then.

1. When the notice comes, no byte of a held snapshot need have left them. Otherwise `held` would have to wait for an upload, and would be a commit. A job that wants this calls `save`.
2. After the notice, at most the grace times the rate of the upload can leave. With no grace or half a commit's, that is less than the state.
3. With two slow links, one part exists only behind those two, and each needs 600 s for it. Sending half over each, to the storage or to a third host, takes 300 s, which is more than the grace. A third copy would fail in the same way with three slow links.

Nor can the outcome foresee it, since the grace and the slow links come after `held` was said. A host's own disk is no way out either: the host is gone, and the restart cannot read it. Where only the agents are killed and the hosts stay, `SHARDLINE_MEMORY_DIR` already keeps the snapshot.

This does not show that a grace of between one and two commits must ever fail. The control passes with one and a half.

## The verdict of a second reader

The argument holds for a grace below the time that one copy needs to leave the hosts, if all of them are taken. It does not cover a longer grace. Nor does it cover a scheduler that kills the agents and leaves the hosts: a fix exists there, but it is an option, so that loss under default settings is still a bug.
