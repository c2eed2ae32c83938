# What the record knew of a job's hosts gave a newer snapshot up

An independent tester found two ways, on real processes. In each a restart gave a sound held snapshot up after 10 s.

**How it showed.**

1. A job's hosts were cut off, and an evaluator waited its minute, which [the record counts](a-minute-that-never-ends-in-a-storm.md). The hosts came back in an outage, so the count could not be cleared, and held new snapshots. After another cut, the next leader went by the old count.
2. Agents on fixed ports were restarted with a memory folder. The record still said that their copies die with them, since a leader looked at that only for a new address.

**Cause.** Three facts in a launch's record let a later leader shorten its wait. Only one of them, `is_drained`, was withdrawn before a snapshot was staged.

**Fix.** `admit_snapshot` withdraws all three. A new agent's memory folder is also recorded when it first calls.

**Tests.** `test_no_snapshot_is_held_while_the_record_has_an_earlier_silence_of_its_hosts` and `test_an_agent_that_returns_to_its_port_with_a_memory_folder_is_not_taken_for_emptied`, in `tests/simulation/cases/test_minute_in_a_storm.py`.

**Cost.** If such hosts come back within an outage, their job's snapshots get no outcome until it ends.

**A second tester** showed that this missed a snapshot which an earlier leader had staged. So the record now counts only the waits of restarts, and an evaluator's or a `flush`'s minute begins anew under each leader.

**Still open.** A restart's count cannot be cleared in an outage either. `test_holders_that_have_called_in_an_outage_get_a_new_minute` has the reader as its control, and the restart as an expected failure.
