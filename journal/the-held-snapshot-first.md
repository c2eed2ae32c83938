# A notice is spent on the held snapshot first

If a host's link turned slow just before SIGTERM, the held snapshot could go with the hosts, though a partner had that host's part all along.
`python -m benchmarks.failures sigterm-sick` shows it, and so does `tests/simulation/cases/test_notice.py`. The grace is 1.5 commits in both. There were two causes.

1. The leader began with the newest snapshot, whose mirrors were still on their way. That one needs every host's link. It saw the slow host only once the others had finished, and then began anew with the held one.
2. A host earned time by its progress. At 40% of the others' speed, its partner stepped in after 1.7 commits.

## The options

| For the first cause | Why not |
|---|---|
| Begin anew as soon as a mirror is in doubt | [That lost 5 snapshots of 15](bugs/notice-spent-on-two-commits.md) on sound links. |
| Compare the hosts' progress after a few seconds | Nodes make hosts queue, and progress is counted in sections of 32 MiB. So a sound host can show none for long. Not built. |
| Wait for the mirrors before any upload | It adds a mirror's time to every such notice, and twice that if a link is slow. Not built. |
| Upload both snapshots at once | It doubles the commit's time. Not built. |

**What was built needs no judgement of any link.** If both holders of some part of the held snapshot must stop, that snapshot is committed first. The newer one ends as `staged`, so its mirrors leave the links, and it is committed next if the grace allows.
During a notice, a part that is less than half sent earns no time.

## What it gains and costs

In the simulator, three cases of four lost the held snapshot. Two have the first cause, and one has only the second. None loses it now.
These are the seconds until the restart had its state, and the steps that it lost, with `--seed 77123 --count 3` on eight cores of a busy machine:

| The notice comes | Before | After |
|---|---|---|
| early in a mirror | 47 s, 1 step | 71 s, 1 step |
| late in a mirror | 86 s, **4 steps, all since the last commit** | 53 s, 1 step |
| between mirrors | 40 s, none | 40 s, none |

**It has a price on sound links,** when a notice hits two partners during a mirror. The row `sigterm` had taken 31 to 44 s and lost no step. Now three restarts of five lost the one step that was not yet held. This is what each further rule gained in one of them, in one run each:

| | Seconds |
|---|---|
| The restart waits for the second commit, until the leader finds the hosts silent | 65 |
| It does not wait, if it leaves out a host that must stop | 49 |
| Nor does it read that snapshot in advance, but the held one | 33 |

With only the first of these, three jobs side by side on two overloaded cores gained nothing, and one lost its held snapshot. Mirrors took up to 11.5 s there. Its logs were not kept, and alone that case gave the 49 s above.

## What remains

A partner has one link for two parts, and begins the second when half of all parts are in. So with a slow host, the grace must cover a commit, 2 s, and one more part on one link. If two partners are both slow, nothing can carry their part.
