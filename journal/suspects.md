# The suspicions that nobody had tried

The review of 9c4015d left these untried. The worst come first.

| Suspicion | How it was judged | Result |
|---|---|---|
| A Slurm epilog kills the service agent during a rescue. | By reading the unit and several sites' published epilogs. No epilog was run. | Real. [The guide now has a recipe](bugs/schedulers-end-the-agent-first.md), which is all that can be done. |
| The DaemonSet has no priority. | By reading. No Kubernetes was run. | Real, and [fixed in the example](bugs/schedulers-end-the-agent-first.md). |
| Touching an arena raises SIGBUS with `vm.overcommit_memory=2`. | By reading, and on a made-up `/proc`. The setting is the whole machine's, and was left alone. | Real by reading, and [fixed](bugs/strict-overcommit-kills-a-worker.md). |
| `prepare` waits only 3 s for an eviction. | With an agent that is paused for 4 s. | Shown, and [fixed](bugs/prepare-gives-up-on-an-eviction.md). |
| Repair on 512 nodes deposes the leader. | By a measurement and by reading. See below. | Dismissed, but not tried on real nodes. |
| Mirrors are freed on the agent's loop. | | [Fixed earlier](bugs/freeing-arenas-loses-held-snapshot.md). |
| A restore by columns costs the leader 52 s, and a large demand is dropped. | | [Fixed earlier](bugs/resharding-overflows-the-owners-answer.md). |
| A stranger chooses costly groups in TLS. | | [It has its own page](bugs/costly-groups-in-tls.md). |
| A coordinator, `many_names.py` and `lost_time.py` ended or hung for no known reason. | No log or trigger is known. | Not settled. Both soaks and the history checker report a server that ends by itself. |

## Repair on 512 nodes

`benchmarks/repair.py --disks 8 --seconds 40` ran once, with each turn of the event loop timed in processor time. Repair used 1.5 seconds of that for each virtual second, as before. The longest turn took 0.31 s.
That is without the limit of 0.1 s on listing jobs, which never comes due on virtual time.

A standby posts a challenge only after 1 s of silence, and wins only if that stays for 2 s. The leader removes challenges on a thread of its own, so even a longer turn would not depose it.
It also steps down for a standby that hears more nodes, but a node counts as heard for 4 s.

This leaves out the polls of 512 real nodes, which take half a core. [The benchmark at the real size](earlier-measurements.md#at-the-real-size) has those, and there a crowded leader marked live nodes down. That was not run again.
