# Snapshots are held at the slowest host's pace

All figures are for 16 hosts with 16 MiB each, in network namespaces on links of 20 Mbit/s. A step takes 10 s, a mirror 7 s and a commit 30 s. Each is one run, on a machine that was busy with other work.

**Problem.** A mirror was given up after 60 s, and any failed transfer made the whole snapshot `staged`. With one link at 10%, where a mirror takes 70 s, no snapshot was held for 400 s, and the host's death cost 38 of 40 steps. Nothing named the host.

## The rules, and what each gains

| Rule | Without it | With it |
|---|---|---|
| A mirror runs until it ends, or until `save_deadline` | 38 steps lost | The steps of three mirrors, by arithmetic |
| A snapshot that has waited behind a sick host is not mirrored if the job has skipped a later one | Three mirrors, since the next one begins with a step that is a mirror old | Two: 9 steps lost at 400 s, and 16 at the worst moment of the run |
| A part that fails or falls behind goes to its next partner | A host with closed ports ends all holding: 10 steps lost after 100 s | 1 step, and a mirror takes 14 s |
| A job that skips snapshots behind a mirror does not count as hung | A needless commit over the same link, by the rule for jobs that hang | None |

The second rule applies only while a host is named. A healthy job whose steps are shorter than a mirror would otherwise hear `staged` half of the time.

## Which host is it?

A slow transfer has two ends. Partners half the job apart are mutual, so even a link that is slow both ways spoils just one pair, and shows nothing.

- Turning the ring after each snapshot tells them apart, but only after a whole slow mirror.
- Sending to a second partner as well halves the pace if the sender is the sick one.
- **Moving the part to its next partner** is the experiment and the cure in one. If it arrives in time, the first partner is at fault. If it is late again, the sender is, and is never moved again while it stays slow.

The move wastes 16 s once for a slow sender, which is why the worst moment is 16 steps and later ones 14 or 15. Until the experiment has ended, both ends are named. That was 19 s after the link slowed, and the right one alone after 26 s.
Lateness is the rule of [uploads](sick-hosts.md): twice the time of the first half, and 2 s. With under four hosts there is no healthy half, so the last good snapshot sets the pace.

Each snapshot tries the first partner again, so nothing has to find out that a host is well again, and no state is lost with a leader. That costs the wait in each snapshot. On these links it hides behind the other host's two mirrors.

## What went wrong

- **Five seconds of silence ended a piece.** Eight pieces on a link of 2 Mbit/s starve each other for longer, so one slow mirror in four failed at all three partners, and 15 steps were lost. Pieces now get the usual 30 s.
- **The second partner's own mirror counted towards the allowance,** though it had long arrived. An agent that ran for a tenth of the time was then in time at its second try, and its healthy first partner got the blame.
- **A new leader called the snapshot `staged`** if it heard of a mirror before that part's own host. That cost little when a mirror took 7 s. It now waits for the host as it does for a missing part.
- **Giving up every staged snapshot that needs a slow host** would have lost much. A host that reaches no peer looks slow before it fails, yet reaches the nodes, and the last held snapshot may be 20 minutes old. So the restart waits if the last mirror has failed.

## A restart that leaves the slow host out

The newest snapshot is then not held, and only the sick link has one of its parts. The leader commits the held one first, and has the slow host's partner upload from the start. The restart then goes on, with a warning.
Leaving the host out is the operator's word that it is as good as lost. A restart that uses it again must pull its state through that link anyway, and waits.

The table has the seconds from the workers' death until all ranks have their state, with the link at 5%. With that host dead it took 35.6 s, and before any of the rules for sick hosts 229 s.

| The link has been slow for | The host counts as slow at its second partner | ... at the first doubt |
|---|--:|--:|
| 0 s, with no newer snapshot | 40.5 | |
| 4 s, just after a snapshot began | | 56.7 |
| 13 s | 61.8 | 46.7 |
| 45 s | 42.3 | |

A doubt is the first lateness, or for a host that the restart leaves out, being 2 s behind the first half. A wrong one costs a second commit and loses nothing, since the newer snapshot is held by then.
The 56.7 s are 1.6 times the dead host's. The rescue begins with the newer snapshot, and nothing tells the hosts apart until half of its mirrors have arrived.
Always committing the held one first would cure that, and double the time of most ordinary crashes.

## Notice

Four of the 16 hosts, two of them partners, got SIGTERM with 45 s of grace. No code was changed for this.

| At the signal | Steps lost | |
|---|--:|---|
| No commit is running | 0 | The agents exit after 32 s. |
| A periodic commit is 5 s old | 0 | |
| A periodic commit is 15 s old | 1 | It ends first, and the newer snapshot runs out of time. |
| Only the agents get it, and the job trains on until they exit | 3 | Those steps are made after the signal, and their snapshots are skipped. |

With 256 hosts of 2 MiB on three cores and no caps, a commit took 7.2 s. Sixty-four hosts got 10.8 s of grace and were gone after 10.3 s, and 192 resumed with no step lost.

Uploading the stopping hosts' parts first would save the step in the third row. It needs every other host to wait on hosts that may already be gone, so it was left out.

## The limits in detail

- Each further mirror on a host takes three more shares of memory, and the time of one more transfer. The check for room at the first snapshot counts one mirror, and a host refuses a further one that does not fit.
- A part has up to three partners, all outside its rack. It goes to the next if one refuses it, is silent for 5 s at the start or for 30 s later, or takes more than 2 s beyond twice the time that half of the hosts needed.
  So a host that takes mirrors slowly or not at all costs that wait in each snapshot, and another host keeps two. If it is the only host outside a rack, snapshots are held at its pace, or only `staged`.
- A host that sends slowly is left to finish. Meanwhile the job skips snapshots, and one that has waited behind it is only `staged`, so that the next mirror begins with a new step.
- A new leader lets the running mirrors finish, and judges the hosts from the next snapshot on.
