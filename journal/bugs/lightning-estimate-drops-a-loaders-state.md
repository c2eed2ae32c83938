# A loader gets no state if the model has estimated its steps

> **Replaced in part.** These cases are now judged by [one comparison with Lightning's own files](../lightning-beside-its-files.md).

An independent tester found this. It is open, and no fix has been tried. The release 2221d449 and Lightning's own files have it too.

**How it shows.** `configure_optimizers` reads `trainer.estimated_stepping_batches`, as for `OneCycleLR`. After a resume, a loader with a `state_dict` of its own begins again without a warning. A `StatefulDataLoader` is exact.

**Cause.** That property sets up the data before the loops are restored, and Lightning loads the loaders' states only as it sets up the data. `find_place` leaves such states to Lightning. A fix must do more than load them later, since a pass has begun by then and may have fetched a batch.

**Test.** One case of `test_a_loader_gets_its_state_though_the_model_has_estimated_its_steps` in `tests/trainers/test_lightning_streams.py` is expected to fail.
