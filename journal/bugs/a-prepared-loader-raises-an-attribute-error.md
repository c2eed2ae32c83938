# A prepared loader raised Accelerate's own `AttributeError`

**How it showed.** A save of a loader from `Accelerator.prepare` said that a `DataLoader` has no attribute `dl_state_dict`, and named neither the entry nor the remedy. It was among the known issues, with no finder. A restore failed likewise.

**Cause.** Accelerate's wrapper always has `state_dict` and `load_state_dict`, but they work only with `use_stateful_dataloader`.

**Fix.** A save and a restore raise `InvalidInputError` with the entry's name and the setting. To save nothing for the loader would make a resumed job repeat its rows in silence.
If a program's own `state_dict` calls the loader's, it still gets Accelerate's error.

**Test.** `test_a_prepared_loader_resumes_or_is_refused_with_the_setting_that_it_lacks` in `tests/trainers/test_loaders.py`.
