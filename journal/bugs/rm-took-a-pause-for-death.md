# `rm` took a job or a reader that was paused for 15 s for dead

Found by a reviewer of the documented limits.

**How it showed.** `rm --all` removed the run of a job whose host was paused for 30 s, and the step of a paused reader.

**Cause.** The roll call lasted 15 s, and its one verdict both wrote off jobs and released pins. A store with servers waits a minute for the first and ten minutes for the second.

**Fix.** The roll call has both waits, and a verdict for each. `rm` says that it waits, and calls only the coordinators in its way. `copy` and `keep` had the same 15 s. No wait can tell a longer pause from death, so that stays a limit of every kind of store.

**Test.** `tests/simulation/cases/test_roll_calls.py`.

**Cost.** After a job was killed with its agents, the first `rm --all`, or `copy` over it, takes a minute. Removing a step that a dead reader has pinned takes ten.
