# A preemption loses the held snapshot

This is open. A preemption loses the held snapshot if the agents are killed before they have committed it, as with a short grace or with slow links on both hosts of a part.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** With no grace, with half a commit's, or with three commits' and two slow partners, the restart got `None` in place of step 2.

**Cause.** The snapshot is only in the agents' memory, and only the two hosts that have a part can upload it.

**Test.** `test_a_held_snapshot_survives_a_scheduler_that_gives_the_agents_little_grace` and `test_a_held_snapshot_survives_a_preemption_while_two_links_are_slow` in `tests/simulation/cases/test_uncovered_losses.py`, as strict expected failures.
