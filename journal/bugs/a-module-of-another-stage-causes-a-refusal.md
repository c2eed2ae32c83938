# A stage that reads another's module is refused its own plain values

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

**Who found it.** It was a lead in [the long checks](../checks/faults-on-68592f9c.md), and a developer showed it on real processes.

**How it showed.** Two stages have schedulers with different values. Rank 0 alone saves one more module, such as an average of its weights, and both restore it on the same layout. Rank 1 raised `InvalidInputError`. On 2221d449 each rank got its own values, so this was a regression. If rank 0 had also saved a copy of all of rank 1's layers, rank 1 could get rank 0's schedule in silence.

**Cause.** [Any module that a rank gains counts as a layer](the-same-layout-is-refused.md), so rank 1 seems to have layers with two schedules.

**Fix, for PyTorch's schedulers.** A scheduler has its optimizer, so the restore can see which parameters it drives, even if the optimizer is left out. On the same world size it keeps the rank's values, whatever else the rank reads, if all of these hold (`torch/differing.py`):

- The rank saved every one of those parameters. Master copies have no names, so they never pass.
- The optimizer has as many groups as the saved scheduler had, and they are groups that this rank saved. If it saved no optimizer, all ranks that saved one of the parameters must agree on the schedule.
- All ranks' schedulers of that name have the same entries.

In every other case the restore does what it did before.

**What was tried.** At first a module counted only under an entry of the state in which the rank had saved arrays. But a stage that took over a layer as a new entry then gave it the wrong schedule, as on 2221d449, so that was undone.

A seeded comparison of the old code with the new broke an earlier form of the present fix twice. It looked for the rank's groups among its plain values, to which the restore adds other ranks' as it goes, so a moved stage passed for unmoved. And without the last condition, a refusal became a scheduler that lacked an attribute which only its stage had saved.

The comparison has two or three stages, with replicas, shared and frozen layers, master copies and seven kinds of scheduler. Its restores swap ranks, resize, and add or drop modules. With this fix and [the next](a-lowered-base-rate-is-reset.md), it ran 10,417 restores of a rank on 3,460 layouts. 933 refusals and 30 wrong values became the right value, and nothing else changed.

**Tests.** `test_a_stage_keeps_its_values_though_it_reads_a_module_that_only_another_saved` and the tests after it, in `tests/integration/torch/test_unclear_roles.py`.

**Cost.** A module that the program adds to the optimizer after the restore follows the rank's own schedule, as on 2221d449.

**What is left.** An object of another class is still refused, and so is a scheduler that fails a condition. Such an object does not say which modules it belongs to, so a module that its rank only reads looks like a frozen layer that the rank has taken over. The last test in that file is expected to fail without `may_differ`.

That part is open.
