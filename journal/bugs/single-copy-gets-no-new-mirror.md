# A part that is left with one copy gets no new mirror

This is open. After an agent has died or a host is lost, a part of the held snapshot has one copy until it is committed, and the loss of that host then loses the snapshot.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** With commits of 100 s, a second fault a minute after the first cost step 2. The restart got step 1.

**Cause.** The store answers a lost copy with [an early commit](restarted-agent-leaves-one-copy.md), and makes no new mirror.

**Test.** `test_a_host_may_be_lost_a_minute_after_its_partner_s_agent_has_died` and `test_a_second_host_may_be_lost_a_minute_after_the_job_has_resumed_from_memory` in `tests/simulation/cases/test_uncovered_losses.py`, as strict expected failures.
