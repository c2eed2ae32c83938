# A save overwrote a snapshot that the leader still kept

**Who found it.** The simulator (seed 70003219). An independent tester repeated it on real processes.

**How it showed.** A newer writer restored a held snapshot beside a live job, fenced it and died. The restart got the last commit. With `mirror=False`, the last sound snapshot could go the same way.

**Cause.** A `save` that found three arenas in use took one whose snapshot looked replaced. Only the leader knows why it keeps one.

**Fix.** A rank writes only to an arena that it has been given back. Otherwise the save is skipped, and `commit` waits. I first had such a save wait up to half of `stall_limit` for a release. That worked, but a save must block only for its copy, so I took it out.

**Test.** `tests/simulation/cases/test_taken_arenas.py`, and the simulator's check "arena taken" on every call.

**Cost.** A `save` straight after a `snapshot` is skipped while an older snapshot is being uploaded or read.
