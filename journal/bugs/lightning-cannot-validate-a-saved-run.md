# Under Lightning a new process could not `test` or `validate` a saved run

A tester of the clients found this, as `lightning_cannot_validate_a_saved_run`.

**How it showed.** `trainer.test` with no `fit` before it raised `NotFoundError` for "optimizers".

**Cause.** Only `fit` makes optimizers, so the example's strategy gave an empty list, which asks for a plain value of that name.

**Fix.** The strategy leaves that entry out when there are none.

**Test.** `tests/trainers/test_lightning.py::test_a_new_process_can_test_a_saved_run`.

**Cost.** None.
