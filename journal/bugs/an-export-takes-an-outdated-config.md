# `export --format hf` took an outdated config

An independent tester of the operator's tools found it, in three runs of three.

**How it showed.** Import a model as step 0, and keep it. Import one of equal shapes and another `rope_theta` with `--step 100`, and let a job go on to step 200. `export --format hf` then exits with 0, and writes the second model's weights with the first one's config. With only the second import it is right.

**Cause.** `_template` in `cli/export.py` looked only at the exported step and at the lowest.

**Fix.** It takes the nearest import before the exported step, by the numbers that their jobs gave them. It passes over the steps that a rewind has gone past, unless the exported one is among them.

**Cost.** Without `--like`, the export opens each kept step on its way back. It cannot see an import that retention has removed, so it still takes an older one that is kept.

**Test.** `test_the_config_is_that_of_the_nearest_import_that_has_led_to_the_step` in `tests/integration/admin/test_export_hf.py`.
