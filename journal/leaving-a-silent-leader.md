# Leaving a silent leader

## The problem

In a run of `benchmarks.scale.fleet` with 16 hosts, the standby led 3.7 s after the leader was paused, but the restart joined only after 6.7 s. An agent's log of its requests showed why.
Each call waited 3 s for the old leader, reached the standby half a second too soon, and went back to the old leader for 3 s more. [We had once left that](failover.md), as three seconds for a rare fault.

A large job pays twice. Its hosts ask their last combiner for the leader, and that one gives up after 6 s, just before its own second wait ends. Then every host calls the coordinators itself.

## The rule

**A standby holds a host's heartbeat until the next is due, and answers at once when it begins to serve.** The host then begins all its open calls anew, at that coordinator. Every request is safe to repeat.
There are as many heartbeats as before, and no new timer. Only a coordinator that this host has seen standing by counts, so two that both claim to lead cannot keep cutting its calls.

| In the simulator, with a paused leader: from the takeover until the restart has resumed (s) | Before | After |
|---|--:|--:|
| 12 hosts in three groups | 6.24 | 0.30 |
| 12 hosts with no combiner | 3.28 | 0.29 |

With 64 real agents in four groups, the combiners' calls came back within 0.2 s of the takeover.

These were thought through and not built:

| Option | Why not |
|---|---|
| Act on plain heartbeats. | At 16,384 ranks they are 3 s apart, which is the wait that we wanted to spare. |
| A standby that is about to lead holds the requests themselves. | It helps only a call whose first wait is over. A watch waits 6 s at that size. While etcd is out, every refusal would come late. |
| Ask all coordinators at once. | Every host of a first join would shake hands with each. |

## What is left

A host that is no combiner sends no heartbeats. If its combiner is lost together with the leader, it waits 3 or 4 s for the one and may then wait 3 s for the other, and a join needs every host.
In the run with 64 agents one such host reached the standby 0.04 s too soon, and held the join up until 7 s. A rack has a quarter of a group's hosts, so about one lost rack in four has a combiner.
A new agent also waits 3 s if a paused coordinator is the first in its list.
