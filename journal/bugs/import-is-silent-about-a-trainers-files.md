# `import` did not say that a job would not get a trainer's other files

**How it showed.** A reader of the manual listed it. The import of a folder with `scheduler.pt` and `trainer_state.json` said only that it had committed the weights. No restore sees the counters in those files.

**Cause.** They are stored as side files for an export, and so did not count as left out.

**Fix.** The import names every file whose contents no restore sees, also as `side_files` under `--json`. It still does not turn them into state.

**Test.** `test_a_trainer_s_files_that_no_restore_sees_are_named` in `tests/integration/admin/test_transfer_drops_nothing.py`.

**Cost.** A config and a tokenizer are named too, since no name shows what a file holds.
