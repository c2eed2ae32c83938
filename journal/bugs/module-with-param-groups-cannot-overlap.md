# A module's `param_groups` broke every overlapped save

This covers `module_with_param_groups_cannot_overlap`, which the review of 9c4015d found.

**How it showed.** An overlapped save raised `TypeError` if any module had an attribute of that name in another form.

**Cause.** `_tensors_of` read it from modules as well as from optimizers.

**Fix.** It reads it from optimizers only.

**Tests.** `tests/integration/torch/test_torch_resuming.py`.

**Cost.** None.
