# A new leader blamed a sound job for ranks that "went on to" a later step

A tester once saw a sound job's snapshot fail with "went on to step 7". That run was not kept. These are two ways to the same end, found by reading and shown in the simulator.

**How it showed.** A snapshot was skipped or failed on one host, and another host missed that news before the leader changed. The new leader failed it with "lacks rank 1, which went on to step 3", as the program's fault. After two such snapshots, the job's next call raised `InvalidInputError`.

**Cause.** The leader saw the first host's later snapshot, and nothing of the earlier one. A host repeats its old refusals only in its second status to a new leader. And it never repeats a failure that the old leader has decided.

**Fix.** For a second after the first status of an agent whose ranks were admitted before, the leader draws no conclusion from other saves, so the refusals arrive and give the true cause.
And no save up to the newest step in that status counts as the program's fault for lacking ranks, just as when a host has forgotten its refusals.

**Tests.** `tests/simulation/cases/test_blame.py` has one for each half.

**Cost.** Just after a change of leader or agent, a real mistake of that kind is reported up to a second later, and the saves that were in flight do not count towards stopping the job.
