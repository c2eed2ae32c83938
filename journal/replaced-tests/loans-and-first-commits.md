# Three checks that asked for what is not promised

No limit, timing, workload or seed has changed.

## A host that is cut off past a snapshot's deadline

`test_a_whole_snapshot_is_not_called_failed_by_a_host_that_is_cut_off_past_its_deadline` required that host to say `staged` while it was still cut off. [That was a bug](../bugs/half-told-snapshot-is-lost.md), and docs/limits.md says that the outcome stays unknown.
The test now requires that host to say nothing for 60 s, and to say `staged` within 10 s of its return. It still fails on `failed`.

## The history checker's wait for a commit in every run

Before the first fault, every run must commit within 120 s. The checker counted only commits of which a writer had heard. The jobs with snapshots mostly end by dying, and nobody hears of the commit that rescues them.
One run failed so, although plain restores had returned two of its commits within the first 30 s.

The wait is as it was, so a run that passed begins its faults at the same moment. If it runs out, a commit that a plain restore has returned in those 120 s counts too. A restore of `"held"` does not.

## A skip while another writer has borrowed a snapshot

A live job never takes a snapshot back from a launch that may save, and may skip snapshots meanwhile. The history checker knew only some of the states in which that happens. No run has met the others. They were found by reading `Lending.spare` against the rule, and the simulator's rule already allows them all.
In the records of a long run, a writer borrowed from a job that went on and committed often about once in 500 faults.

| State | Before | Now | Still a violation |
|---|---|---|---|
| The writer still reads when the job commits a later step. | Violation | Allowed | A skip after a commit that began when it had finished |
| The writer dies or raises in its restore, so the record does not say what it had borrowed. | Violation | Allowed | A skip after a commit that began when it had ended |
| It has the last snapshot but one, and an older one is being committed. | Violation | Allowed | The same with no sign of a commit, with only two snapshots, or if it has the last one |

`test_history_snapshots.py` has a history made by hand for each entry of the last two columns.
