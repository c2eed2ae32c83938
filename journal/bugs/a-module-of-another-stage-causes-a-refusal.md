# A stage that reads another's module is refused its own plain values

**Who found it.** It was a lead in [the long checks](../checks/faults-on-68592f9c.md), and a developer showed it on real processes.

**How it shows.** Two stages have schedulers with different values. Rank 0 alone saves one more module, such as an average of its weights, and both restore it on the same layout. Rank 1 raises `InvalidInputError`. On 2221d449 each rank got its own values, so this is a regression. With the scheduler in `may_differ`, each still does.

**Cause.** [Any module that a rank gains counts as a layer](the-same-layout-is-refused.md), so rank 1 seems to have layers with two schedules.

**What was tried.** A module counted only under an entry of the state in which the rank had saved arrays. That ended the refusal. But a stage that took over a layer as a new entry then gave it the wrong schedule, as on 2221d449, so the change was undone. Both ranks ask for all that they saved and for one module more.

Whether an optimizer has the module would be a guess, since one may hold master copies, or be left out of the restore. That was not built.

**Tests.** `test_a_stage_keeps_its_values_though_it_reads_a_module_that_only_another_saved` in `tests/integration/torch/test_unclear_roles.py` is expected to fail without `may_differ`. The test after it has the case that a fix must still refuse.

This is open.
