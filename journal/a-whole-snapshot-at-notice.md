# A whole snapshot at the notice

## The problem

With one arena, and no disk or no writes left, each copy overwrites the job's only snapshot. Two arenas do so too while an older snapshot has the other. Ranks begin their copies at different times, and SIGTERM stopped each where it stood. One that was behind died with step n, the others with n + 1, and neither step was whole. An independent tester lost 17 and 55 steps so, in 2 of 8 evictions.

## What cannot be cured

Take two ranks with room for one copy each, whose states change after the call. Both must end with n + 1 where they had n. From the first byte that one of them overwrites until the last byte of the other's copy, neither step is whole. A kill then loses both, under any protocol. A barrier before the copy only shortens that time.

So a notice helps only if the ranks that are behind still reach their call. They cannot if the program crashes, if its own handler exits, or if the call is further off than the notice is long.

## The options

| Option | Verdict |
|---|---|
| No rank overwrites once it knows of the notice | Not built. The first rank may have overwritten before any signal. A rank that then skips makes the loss certain. |
| A barrier before each such copy, and no signal within the call | Not built. A snapshot must wait for no other process, and would stand still in the leader's outage. |
| Each rank dies after its next snapshot | Not built. With a snapshot every 120 s, the notice would mostly end first, and a copy late in it would destroy what is being written. |
| Treat the signal as `close` does, and let the program run until the commit | Not built. Every eviction would run a program whose data loaders may have died of the same signal, and every elastic restart would wait for a commit. |
| The hosts take their yields back, and the leader collects the answers | Not built. It takes a round to every rank, and still needs the next row whenever one answers too late. |
| **Pause at the signal, and go on only if the snapshot is gone** | Chosen. The program runs only where all since the last commit was lost before. |

## The rule

**No rank dies of SIGTERM while another could still need it for a whole snapshot** (`coordinator/launch/notice.py`). It applies only to jobs in which some host has fewer than three arenas.

The handler hands its agent a socket and waits on it. The worker stays a member, and the leader begins to commit, as for a job that has died.

| The leader sees | The worker |
|---|---|
| A rank has left, a host is silent, or the launch is fenced | Dies as before, since no further snapshot can become whole. So it does if its agent has no leader. |
| The newest snapshot has been overwritten | Goes on until a later one is whole, and then pauses again. That one's commit opens before its outcome, so no host yields it. |
| It is held, on the disks or committed, or all ranks are paused | Dies as before. The last case keeps an elastic restart from waiting for the commit. |
| None of these | Waits, since a host that has had no signal may yet overwrite. |

- I had been told that the main thread runs on while the signal is put off. It does not, and it may hold the GIL, so no Python thread can pass the answer on. The kernel does: the socket raises SIGTERM again when the agent hangs up, and a timer does so 25 s after the first signal.
- The signal does not stop the thread that copies. A rank that has taken a yielded arena says so first, and does not count as paused until that copy has ended.
- A program that crashes or ends while it goes on still waits for its agent, and dies of the signal.
- The pause does not make the agent drain. A service agent would then count as stopping, and a restart without its host would pass the staged snapshot over.

It has two prices. If only some of torchrun's pods get the signal, their workers now wait for the commit, where torchrun alone did. And if the snapshot is gone and the next is far off, the job runs for 25 s in vain, which an elastic restart waits for.

An agent that has been told to stop skipped every new snapshot, also the one that had just overwritten the last. It now takes that one, unless an older one is being committed, which a restart then gets. It does not wait for a copy that is under way, which its worker then gives to the next agent.

## Hosts that skip

A host whose arenas are on its disk skips snapshots while its budget of writes is spent. Hosts with one arena still copied, and destroyed the last whole snapshot for one that could never be.

Not yielding the arena would have been the smallest change, but `commit` needs that arena. So the host says with its part that it skips, and all ranks skip while the leader's view says so. The host now counts a snapshot against its budget once it is whole, and not at its outcome. Its word then travels with its seal, ahead of any yield.

The first try hung every such job, since the flag was the ninth bit of a field that is checked to have eight.

## Measurements

Four ranks on two hosts ran with gloo, one arena of 16 MiB each, no writes and a folder as the store. A step took 0.1 s, and each rank called `snapshot` up to 80 ms after the all-reduce. SIGTERM came at a random moment after step 12, up to 30 ms apart. Then the agents were killed, and another host restored. This was on four cores of an overloaded machine.

| Evictions that lost all steps | Before | Now | In which ranks went on |
|---|--:|--:|--:|
| Both hosts, no launcher | 2 of 10 | 0 of 10 | 4 |
| Both hosts, torchrun | 3 of 10 | 0 of 10 | 4 |
| One host, no launcher | not run | 0 of 8 | 4 |
| One host, torchrun | not run | 0 of 8 | 2 |

No eviction now lost a single step. Without a launcher the workers were gone within 0.3 s, and before within 0.4 s. torchrun took 0.9 to 2.5 s when both hosts had the signal, and 1.3 to 2.7 s before.
