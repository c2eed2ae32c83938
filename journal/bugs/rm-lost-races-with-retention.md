# `rm --lost` reported an intact step as lost

**How it showed.** The review of 9c4015d found it. Retention retired the step while the verb ran, and the verb printed "Removed", or blamed a pin.

**Cause.** A removal may be repeated, so the leader passes over steps that are gone. It also took the fragments that retention had just deleted for
lost ones.

**Fix.** `Admin.remove` makes a dry run first, which raises `NotFoundError` if a step is gone by its end. So the removal follows only for steps that
were really lost, and may still be repeated. `require_lost` draws no conclusion from a save that is being deleted.

**Test.** `tests/simulation/cases/test_told_the_truth.py::test_a_step_that_retention_retires_is_not_removed_as_lost`.

**Cost.** `rm --lost` makes one more request.
