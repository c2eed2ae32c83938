# A reader's second restore waits for silent hosts again

The bound of 45 s is derived for one call. An aftermath's reader joins and makes up to two restores within it. If a dead job's hosts are silent, each of those waits 10 s for them,
since [the limits](../../docs/limits.md#snapshots) count a host's silence within each restore's own wait. A reader may not skip that, because it can choose the step for a restart.

No seed has failed for this yet, but one of 3,000 took 44 s. We then drew 121 random mixes with a dead job, two restores, and mostly a leader that is cut off from etcd. Of those, 52 took over 33 s.
The worst took 45.0 s: 20.6 s to join, and then 12.2 and 11.3 s for the restores. No call came near its bound.

| Before | Now |
|---|---|
| Joining and both restores had 45 s together. | They still do. But if the run has a launch that may have left work, and one of its hosts has no agent for it any more, the second restore's first 10 s do not count. |

Joining and the first restore gain no time, and neither does a second restore in a run without silent hosts. `test_a_readers_second_restore_may_wait_for_silent_hosts_again_and_for_nothing_else` shows that.
Giving each restore 45 s would have followed the documents too, and would have been much weaker.

**Second reading: refused.** It gives 10 s more for a wait that the known issues call a bug, with the expected failure `test_a_second_reader_does_not_wait_again`. If that wait ever breaks the bound, the check is right to fail.
Nor has the old check been shown wrong: no seed fails it, and the case needs a pause of 28 s that no aftermath makes. Joining and both restores keep their 45 s.

So the change and its test were taken back. The store waits less instead: [one read-only launch waits only once](../bugs/unreported-save-is-missed.md#what-it-costs) for hosts that may hide a save.
