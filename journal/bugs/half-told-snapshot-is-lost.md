# A snapshot that only some hosts knew to be whole was lost

**How it showed.** The history checker reported a missed rescue and a needless skip, in a job with `mirror=False`. Three ranks had heard `staged` for steps 11 to 13, and the fourth heard `failed`.

**Cause.** The leader was killed when it had told one host that those snapshots were whole, and not yet the other, which was slow. The next leader came after their deadline. Two rules then went wrong.

- At the deadline, the first host's agent called them `staged` by itself. Only a leader frees the older arenas, so its ranks had every outcome and still no arena.
- The new leader heard the second host first. It saw snapshots that lacked ranks and were overdue, and failed them 0.2 s into its term.

**Fix.** An agent gives a snapshot that it has reported no outcome of its own, as the documents already said. A new leader calls no snapshot overdue while it still awaits hosts, which is for 10 s after the first has called.

**Options.** The agent could have freed the older arenas as well, but it cannot know that the other hosts have sealed the newest. The leader could wait for unheard hosts without end, but a job that has lost one would then never get an outcome.
Sparing snapshots from every kind of failure during those 10 s would hold up a restart after the loss of a host together with the leader.

**Test.** `tests/simulation/cases/test_half_told.py`.

**Cost.** On a host that is cut off, `wait()` on such a snapshot returns when the store is back, and no longer at the deadline. A host that stays silent for the 10 s counts as lost, which a snapshot without mirrors does not survive.
