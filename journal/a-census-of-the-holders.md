# Could a restart choose its step from what the holders say?

**The problem.** The leader decides what a restart gets from what it has heard over the life of a job: reports, silences, rescues and records. Most lost snapshots came from a leader that knew less than its predecessor, and each fix gave it one more thing to remember. The hosts themselves know what they hold.

**The idea.** A restart takes a *census*. It asks each host of the old launch which parts it has, and a pure function gives the newest whole snapshot, the last commit, or "wait for these hosts".

Before any product code changes, that function runs as a shadow in the simulator, beside the leader, and each difference is explained. It is `tests/simulation/census/chooser.py`, of about 125 lines. `shadow.py` gives it what hosts could have answered at that moment, and `differences.py` sorts the results. `python -m simulation.census 200` runs it from `tests/`, and exits with an error for a difference that has no class.

## Results

| Restores | 600 seeds of storms | 200 of snapshot drills |
|---|---|---|
| The same step, at about the same time or sooner | 4,562 | 1,132 |
| The census decides sooner, and the run then goes on to a later step | 357 | 40 |
| It waits up to 2 s for an agent that has just started | 104 | 6 |
| It decides sooner, on a step that a later fault destroys | 38 | 6 |
| Other classes, below | 78 | 10 |

In the storms it decided over 1 s sooner in 797 restores, over 9 s in 503, and over 50 s in 116.

| Other classes | In storms | What follows |
|---|---|---|
| A live job's hosts have yet to hear that a snapshot is held, so the census gives the one before. | 26 | Nothing. No rank has heard `held`. |
| The census gives a whole snapshot that was never held, which the leader passes over. | 21 | Nothing. It is a later step that all ranks staged. |
| It waits for a silent host, since the record does not say who mirrors whom. | 15 | The record must have the racks and the partners. |
| It waits where the leader has counted the silence of earlier restarts. | 11 | Nothing. Each restart gives its own minute. |
| It waits for a silent owner where the leader gives up on a damaged mirror after 14 s (seed 325). | 2 | The census is right by the invariant. |
| The leader offers a snapshot whose holder has just gone (seeds 577 and 1258). | 2 | The pin must stay tentative. |
| The shadow derives a host's mark of the newest held snapshot from the parts that survive (seed 1651). | 1 | The real mark must outlive the parts. |

In the drills, three restores waited where only the leader knew that nothing later had been held (seeds 2030, 2144 and 2192). In seed 2017, a host answered with a part that it failed later. So an answer must bind the host to keep what it has named.

In 200 seeds with no servers, 772 of 870 restores got the same step, and 44 fell into the classes above. The other 54 were plain restores of a reader with a coordinator of its own, which sees only commits by design.

## Two seeds that were open

- **10633495.** One mirror's failure hid another's from the leader. That is fixed, and has a page among the bugs.
- **Seed 2 of "snapshot drills with no storm", with `--aftermath`.** All agents stop with everything committed, and the leader is lost before it records that. The restart waits a minute for hosts that hold nothing. It is a needless wait, which a census removes if the agents come back.

## What the product's census needs

1. The record has a launch's hosts from its join, and their racks and partners.
2. A new agent with no parts answers "nothing" only after its workers have had 2 s to find it.
3. A host's mark outlives its parts, and an answer binds it.
4. A pin stays tentative until all ranks have read.

**What this does not show.** The shadow reads the hosts' state directly, so it measures no message and no failure of the asking itself. The table was made before the last small changes to the classes.
