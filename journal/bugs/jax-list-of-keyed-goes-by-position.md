# Under JAX a list of Keyed went by position

This covers `jax_list_of_keyed_goes_by_position`, which the review of 9c4015d found.

**How it showed.** A key that had another place in its list, as after a resize, raised `NotFoundError`.

**Cause.** JAX walked the list, so each item's position became part of its name.

**Fix.** Such a list is one leaf. A checkpoint that has the older names is searched for each key, at any position.

**Tests.** `tests/trainers/test_jax_restoring.py`.

**Cost.** New checkpoints have the documented names, `<name>.<key>`.
