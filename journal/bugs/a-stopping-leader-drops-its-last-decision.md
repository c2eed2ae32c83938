# A stopping leader dropped its last decision, and a restart waited a second minute

The simulator found it, in seed 99001945 of 568b23e6 with `--aftermath 'no servers'`.

**How it showed.** A dead job had lost both holders of some part. A surviving agent had been told to stop, but stayed for its own part, and hosted the run's coordinator. A restart gave the snapshot up after its minute, and then waited another under the next leader.

**Cause.** Giving the snapshot up freed the agent's part, so the agent exited at once, and cancelled its coordinator's writes. Neither the restore's pin nor the loss was stored, and the next leader heard from no host of that job. [Recording the loss at once](a-given-up-snapshot-costs-a-minute.md) helps only if the write takes under 0.1 s, since the leader tells the hosts its news during longer ones.

**Fix.** Before an agent closes its coordinators, they finish the changes that have already been asked for. It waits no longer than any caller waits for a turn, and not at all for a coordinator that is stuck.

**Not chosen.** The leader could hold its news back until the write is done. An outage that began just then would keep outcomes from live ranks, and the agent from stopping for ten minutes.

**Test.** `tests/simulation/cases/test_stopping_coordinators.py`. On real processes, with MinIO's replies delayed by 0.15 s, the restart took 127 s before, and takes 65 s now.

**Cost.** An agent that hosts a coordinator exits later by the requests that are under way, which took 1 s in that run. If the storage has just begun to hang, it waits 2 s and four times as long as its last change took. Live workers of that host get their next agent that much later.

**Limit.** If the agent is killed instead, or the write fails, the next leader still begins the minute anew.
