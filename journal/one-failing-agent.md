# One failing agent in a restore of shared blocks

**Problem.** With 16 hosts, a pause of 3 s on one agent made a restore of 2 s take 35. With 48 simulated hosts, storage was read 11 times over. The aim is that one agent which is paused,
cut off or killed costs at most 1.25 times the reads from storage, and 1.5 times the time plus 5 s. I found five causes.

1. **A home counted its readers, and a count cannot say who is missing.** During a pause, some readers of a lot go to its stand-in and the others stay. Both homes then waited 30 s for readers that
   had been served elsewhere, took that many hosts for gone, and [told all other homes](lots.md#what-a-home-holds), which stopped waiting for as many.
2. **A restarted agent began again, alone.** It formed a cohort of its own, and a lone host that wants a strip of everything reads the whole checkpoint.
3. **A host that had been away blamed its peers.** It never asked them again, so stand-ins read their lots a second time.
4. **A host that was away while the others planned** was left out after 2 s, and also read the whole checkpoint.
5. **Small replies were batched across many lots.** This shows only with lots that are scaled down: the batches in flight then spanned a quarter of the restore.

## Designs

I built only the last of these.

- *Keep the counts, and do not pass on who is gone.* Each home then waits 30 s by itself, and the two homes of a split lot still wait for nobody.
- *Have each request name its reader and its position.* This needs no leader. But a home that readers have left hears no more from them, and that is the home which needs to know.
- *Have the leader pace all readers, so that homes never wait.* The shelf becomes a plain cache. But every healthy restore would stop when the leader does.
- *Put an absent host's strips aside.* This alone would make an absence of any length cheap. But a home learns a reader's strips from its request, so each home would have to plan for the absent host.
- **A watermark.** Each host tells the leader how far it has got, and a home drops the lots that every live host has passed. It does not matter who served whom. Counts remain the fast
  path, so a healthy restore does not wait for the leader. The count of readers that are gone is deleted. The price is one new message, which a host sends when it advances and every 1 to 4 s.

For the second cause, a worker remembers the addresses that it has copied and repeats them to its next agent, and the leader gives that agent the same lots. The worker keeps this record, because only it knows what is in its
arrays. That is safe only if a worker never copies garbage. One that had been left behind could, from a slot of the window that had been reused, since it used to start over anyway. Such slots are now never written again.

For the third, a silent peer is probed and asked again when it answers. I thought that this would also cover an agent's own pause. A new test on six hosts then read 1.34 times, since the agent woke and left all five peers at once.
Now the time that an agent stands still does not count as its peers' silence, and that test reads 1.09 times. For the fourth, the leader waits a second for every 80 GiB of the checkpoint, up to 30 s.

## Figures

`cd tests && python -m simulation.fan_in --hosts 24`, with 20 lots to a home, which holds 3.2. Pauses and cuts last 3 s. *Before* is the commit "Measure in the simulator what one failing agent costs a restore".
The mean of four seeds, and the worst:

| 24 hosts | Read, before | After | Seconds, before | After |
|---|--:|--:|--:|--:|
| No fault | 1.000 | 1.000 | 2.5 | 2.6 |
| Paused | 1.265 (2.000) | 1.011 (1.017) | 27.7 (65.1) | 5.5 (5.5) |
| Cut off | 1.419 (2.000) | 1.047 (1.071) | 20.9 (37.4) | 6.2 (6.3) |
| Killed | 1.753 (2.004) | 1.024 (1.040) | 25.2 (32.8) | 3.3 (3.6) |

A run on 192 hosts takes a quarter of an hour, so there are fewer. The old code failed only when a fault happened to split a lot's readers, and in its one seed the pause and the cut did not.

| 192 hosts, seed 0 | Read, before | After | Seconds, before | After |
|---|--:|--:|--:|--:|
| No fault | 1.000 | 1.000 | 2.2 | 2.2 |
| Paused | 1.002 | 1.002 | 5.2 | 5.2 |
| Cut off | 1.012 | 1.005 | 6.3 | 6.0 |
| Killed | 2.001 | 1.005 | 32.2 | 3.0 |

With seed 1, run only after the change, a pause read 1.002 times in 5.2 s, and a kill 1.005 times in 2.5 s. Its cut was not run to the end.

All the runs *after* were made before the agent discounted its own pause. With 16 real agents, a pause of 3 s now takes a restore from 1.3 s to 4.2 s and reads 1.04 times. Killing an agent halfway takes it to 1.9 s and reads 1.05 times.
That was 1.19 times until a batch was kept to about one lot.

## What is not met

- **A host that never comes back costs the others 30 s, once.** On 24 hosts they took 32.5 s and read 1.01 times, so the limit on time can hold only for restores of 50 s or more. I kept the wait, because the job cannot
  go on without that host, and every lot that is dropped in its absence must be read again for it.
- With `--pace-seconds 60` on 24 hosts, a round trip takes a second, and the restore 83 s with no fault. Three such lasting faults of four were within the limits. One took 148 s, and I did not find out why.
- A longer pause costs its own length: with 20 s, the restore took 22.5 s and read 1.02 times. After 30 s, what the host has missed is read again.
- A host that reaches the leader but no peer reads the whole checkpoint. The others now wait for it for up to 30 s at each lot, where they waited once. So they do for a dead host while there is no leader.
- A new leader does not know the lots. An agent that is restarted after a change of leader fetches what it lacks from storage, alone.

## Connections from before a reboot

In seed 8003688 the pause was not the cause: two owners had idle connections to three machines that had since lost power, each connection broke at its first use, and so all readers went around those owners for good and storage was asked for 191 blocks, where 181 are allowed.
A read now asks a node whose connection broke once more, after the nodes that it has not asked; since this also changes that seed's earlier history, the evidence is the scripted case in `test_power_cuts.py`, which failed on all three of its seeds before.

## The limits in detail

- An agent gives up on a peer that has kept its link below a quarter of its usual rate for 2 s. Peers that do so together share the blame, so two are given up after 4 s. The agent asks that peer again once it answers a probe. If a peer keeps saying that it is waiting for storage,
  the agent believes it until no peer has delivered anything for a quarter of `timeout`.
- An agent holds at most 4 GiB for its peers. In a restore that needs more, the hosts wait for one that lags. They wait up to 30 s or an eighth of `timeout` at each partition,
  and 30 s in all if it is silent. A host that is slower still reads what it has missed from storage, which can be the whole checkpoint. A host that cannot reach its peers reads all that it wants from storage.
