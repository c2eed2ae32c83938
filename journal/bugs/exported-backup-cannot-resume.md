# A job could not resume from its exported step

**How it showed.** The review of 9c4015d followed the runbook for backups with `examples/train.py`. After the import, the restore refused its `PerRank` value.

**Cause.** The export wrote such a value as a list, and the import could not tell it from any other list. The runbook also did not ask for DCP's format.

**Fix.** The export lists those names in `shardline-per-rank.json`, which DCP ignores. The import turns them back, and commits the step with the world size that they are for. The runbook gives both commands.

**Test.** `test_a_job_with_per_rank_values_resumes_from_its_imported_export` in `tests/integration/admin/test_backups.py`.

**Cost.** An export has one more file. An older export lacks it, and can be given one: it is a JSON list of the names.
