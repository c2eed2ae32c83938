# Retention spares the highest steps

**The problem.** Retention counted only the order of commits. A DCP script with `overwrite=True` that saved steps 1 to 3 so retired step 100, and torchtitan's `load_step` cost the steps beyond it. With their own files, both keep those steps. Tests beside the trainers' files showed it. In an archive, the steps that a rewind had gone past went first, though the store might have lost its own copies.

**The rule.** Besides the `keep_last` newest commits, a run keeps its `keep_last` highest steps. A run that only goes forward keeps what it kept before. One that has gone back keeps at most twice as many, until it has passed the old steps.

| Option | Result |
|---|---|
| Retire only the proven ancestors of the latest | A run remembered 256 launches, so older steps would have stayed for ever. It also needs the record of descent that [archives no longer keep](archives-in-doubt.md). |
| Make DCP's `overwrite=True` replace one step only | It mends one caller. Any rewind would still cost the run's furthest work within three commits. |
| The highest ordinary commits alone | The prototype did this, and passed the failing tests. But a job that was preempted has a rescue as its highest step, and that went. So a rescue counts if it is among the highest of all, and takes no ordinary commit's place. |
| Leave torchtitan to retention | It passes the test. But committed snapshots count for `keep_last`, so by reasoning two of them would oust a save that torchtitan's files keep. torchtitan sorts its folders by step, and its adapter now releases its saves in that order. |

Five older tests failed, each because more steps remain. [They and the checkers](replaced-tests/archives.md) follow the rule now.
