# Failing seeds of snapshots and restores, and their families

At one failure in 1,400 seeds, no run of 12,000 passes. So we traced each failure, and then looked for its siblings. None of those below lost a step or gave a wrong answer. Each has a case in `tests/simulation/cases`.

## Fresh seeds

| Seed | Tree | Check | Cause | Cure |
|---|---|---|---|---|
| 60000639 | 6a8171e8 | replacement | The aftermath struck 60 ms after a drain was undone, when the store still had two voters. | [The simulator waits for the seats](../replaced-tests/seats-before-an-aftermath.md). |
| 60011149 | 6a8171e8 | A drill's restart | An old snapshot's commit waited 10 s for a lost node, and the rescue of a later one waited behind it. | The store, as below. |
| 60100904, no servers | 987043db | reported too soon | A job reused the name of a reader that the store had never recorded. | [The slip takes only recorded names](../replaced-tests/a-name-that-was-never-taken.md). |
| 60103392 | ce9523a2 | silent failure | A rank that came just after its step had failed counted no fault. With ranks late in turn, a job's third save raised nowhere. | A late rank shares the proven fault of the attempt that it missed. |

## Harder drills

These drills had no storm, always lost the leader, and mostly had slow links and lost a storage server too. They showed three waits of the store that gained nothing.

| Wait | Cost | Rule now |
|---|--:|---|
| With any node down, a fresh commit counted as unreadable until its fragments were counted. That looked like an outage, and began the wait for a lost host anew. | 10 s | The check before a commit is its first count. |
| A snapshot's commit waited for a lost node to return, though a later snapshot had to be rescued anyway. | 10 s | It fails at once, if that one is held, at hand, and on agents that stay. |
| A standby that had taken the lead went on relaying to the dead leader. | Up to 4.5 s | It ends those calls. |

The second rule at first took any later snapshot that was at hand. Its test showed that this lost the uploaded step if an unmirrored host had just died, so the later one must be held.
Before the first two cures, 9 of about 150 restarts took over 36 s, and one failed. Afterwards 3 of about 270 did, and none failed. The cases are in `test_restarts_without_a_domain.py` and `test_restarts_without_a_leader.py`.

Two failures were the drill's own: it [counted time that no store could save](../replaced-tests/a-slow-hosts-only-copy.md).

## Reading the checks against the source

Seven scripted stories broke a check while the store kept to its limits. [Three](../replaced-tests/causes-that-last.md) were of timers and skips, and [four](../replaced-tests/owed-snapshots.md) of the fifth promise. No seed had shown them yet.

## What found nothing, and what is left

- About 250 storms with many more readers, rollbacks and second jobs found nothing, at 3 s each. Reading and the harder drills paid far better.
- One earlier run had a restore of 44.0 s, of the 45 allowed. Its seed is unknown, so the summary now names the seed of each longest wait. The worst of 240 directed mixes took 42 s.
- Giving up a host and its partner has taken 14.6 s of the 15 allowed, when the restart's agent first called the dead leader.
- A new leader waits 10 s for an inherited upload that needs a lost host, before it commits the held snapshot. A staged save costs the same by the limits, so a cure would not shorten the worst restart.
- If a second launch that may save has joined and lost all its hosts, `flush` gives up after 10 s and does not commit the live job's snapshot either. Nothing is lost.
