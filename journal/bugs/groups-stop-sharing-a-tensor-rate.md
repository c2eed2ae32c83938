# Groups stopped sharing a learning rate

This covers `groups_stop_sharing_a_tensor_rate`, which the review of 9c4015d found.

**How it showed.** After a restore by name, a program that set one tensor rate for all groups changed only the first group's.

**Cause.** Each group's options were copied apart.

**Fix.** Groups that hold one object before the restore hold one afterwards, if their saved values are equal.

**Tests.** `tests/integration/torch/test_torch_resuming.py`.

**Cost.** None.
