# A census forgets a host that has answered, and the restart waits a minute

The simulator met it with seed 653466382, on 4b920a4c. The scripted case shows it on bbedc1e4 too. Nobody has shown it on real processes. **It is open.**

**How it shows.** A job on three hosts dies with a snapshot that is only staged. One host's agent is lost, and the leader changes. The restart should wait 10 s for that host. If a second host goes within that time, the restart waits over a minute. In the seed, that was an agent which had been told to stop, and which left once the snapshot was stranded. The restart then resumes from the last commit, as it would have anyway.

**Cause.** A new leader that has not heard all hosts cannot know whether the last one said "held". While two hosts answer, they rule that out, since both copies of a held part cannot be on the one that is silent. But `Census.answers` drops the answer of a host that has fallen silent, and `_may_both_copies_be_away` in `chooser.py` then sees two silent hosts, which may have both copies.

**Why it is not fixed.** The answer must go as evidence of the parts, and stay as evidence that the snapshot was not held. That changes the rule by which a restart gives up a snapshot, where a mistake loses one, and there was no time for the sweeps that such a change needs. The bug costs less than a minute, and no step.

The simulator does not excuse the wait, since it counts no agent as lost that exits by its own choice. So a sweep can meet it again, as a job that still waits after 45 s.

**Test.** `test_a_host_that_has_shown_that_a_snapshot_is_not_held_need_not_stay` in `tests/simulation/cases/test_whom_a_restart_awaits.py`, which is expected to fail beside its control.
