# Checks that asked for what is not promised

No limit, timing, workload or seed has changed.

## A host that is cut off past a snapshot's deadline

`test_a_whole_snapshot_is_not_called_failed_by_a_host_that_is_cut_off_past_its_deadline` required that host to say `staged` while it was still cut off. [That was a bug](../bugs/half-told-snapshot-is-lost.md), and docs/limits.md says that the outcome stays unknown.
The test now requires that host to say nothing for 60 s, and to say `staged` within 10 s of its return. It still fails on `failed`.

## The history checker's wait for a commit in every run

Before the first fault, every run must commit within 120 s. The checker counted only commits of which a writer had heard. The jobs with snapshots mostly end by dying, and nobody hears of the commit that rescues them.
One run failed so, although plain restores had returned two of its commits within the first 30 s.

The wait is as it was, so a run that passed begins its faults at the same moment. If it runs out, a commit that a plain restore has returned in those 120 s counts too, but only in the run with snapshots. A restore of `"held"` does not.

## A skip while another writer has borrowed a snapshot

A live job never takes a snapshot back from a launch that may save, and may skip snapshots meanwhile. The history checker knew only some of the states in which that happens. The others were found by reading `Lending.spare` against the rule, and the simulator's rule already allows them all. A run on a bucket then failed for the second.
In the records of a long run, a writer borrowed from a job that went on and committed often about once in 500 faults.

| State | Before | Now | Still a violation |
|---|---|---|---|
| The writer still reads when the job commits a later step. | Violation | Allowed | A skip after a commit that began when it had finished |
| The writer dies or raises in its restore, so the record does not say what it had borrowed. | Violation | Allowed | A skip after a commit that began when it had ended |
| It has the last snapshot but one, and an older one is being committed. | Violation | Allowed | The same with no sign of a commit, with only two snapshots, or if it has the last one |

The first call after the commit that ends a loan may be skipped too, since a rank hears of the commit before it gets the arena. A second skip is a violation.
`test_history_snapshots.py` has a history made by hand for each of these.

## A refusal that reaches the record before its cause

If one rank's restore from memory raises, the others get `RefusedError`. The checker asked for that rank's error to stand earlier in the record. But the rank tells the store inside `restore`, and the record only afterwards, which has taken over a second on a busy machine.
An error of the same restore now counts wherever it stands, and is still judged by itself. No run has met this.

## An error from `describe` itself

`describe("held")` [now raises](../bugs/late-rank-describes-another-step.md) if its snapshot has gone, where it used to fall back. So the checker allows that error in any restore from memory that begins with `describe`, and no longer only once a rank has its description.
It is still a violation without `describe`, or if any rank returns. Three stories show that.

## The checker's own halt of a copy

To make a copy overrun, the checker sleeps inside it for 2.05 s, and `wait_staged` must return within 2.5 s of the call. Once a call took 0.5 s, so that sleep alone lasted until 2.55 s. The store gave the copy up 0.2 s later.
The sleep is as it was. The part of it that lies past the limit is now left out of the time. A copy that the store begins late or gives up late still fails, as `test_only_the_checker_s_own_halt_is_left_out_of_a_wait` shows.

## A planted bug that was caught by luck

The test of `snapshot-overwrites-the-last` asked for a missed rescue. That needs a job to die in the middle of a copy, with no fault or newer launch to excuse the loss. One run met it for one of its 18 jobs, after 198 faults where 150 were planned. A run that had ended on time would have failed.

Two tests take its place. That bug must now be caught as a needless skip, which both records show in their first job. And the new bug `no-rescue` must be caught as a missed rescue, which any death of a job shows.
CI no longer shows that the history checker finds the loss that the first bug causes. The simulator has it as `only-whole-snapshot-overwritten`.

## Second reader

The first four are accepted, after two were sent back. The wait had counted unheard commits in every run, though only one run has rescues. And the excuse for a loan had never ended if no snapshot was whole after the commit, which is how a leaked arena looks.
The checker now allows more than before, but only what docs/limits.md allows, or what the order of the record cannot tell apart from that.

The part on `describe` came later, and is accepted too, since the call's contract has changed. As before, the checker asks for no cause of that error. So only `tests/integration/restore/test_held.py` would notice a `describe("held")` that always raises.

The part on the halt is accepted. It leaves out only the checker's own sleep, and only past the limit, so the store still gets the same 0.5 s.

The planted bug's old test was wrong, since it depended on chance. Its replacement is not as strict in one respect, which the page names: a rescue that never happens is easier to find than one that is a step behind. No rule of the checker has changed, both bugs must be caught, and the simulator keeps the subtler loss. It is accepted on those terms.
