# A dry run stopped a job of the last release

**How it showed.** An independent tester ran `rm --all --dry-run` on a folder, from a machine that could not reach the job's hosts. The job was of the release before. Its snapshots failed from then on, its release could not open the run, and the held snapshot was lost. `rm --all` without `--yes` did the same.

**Cause.** To learn whether a silent job is alive, a removal calls the roll, and a roll call is a record. Every record has this release's format. Dropping a branch that has ended was a second such write.

**Fix.** A verb's coordinator may raise a run's format only after a request that is meant to change something, and `RunLog.append` enforces that. On a run of an older format, a dry run decides on a copy of the record, takes silent launches for dead, and warns that it does. Where the real removal would be refused for an earlier release's job, so is the dry run.

**Cost.** On such a run, a dry run may promise a removal that a live job would have prevented.

**Tests.** The two dry runs in `tests/integration/hosted/test_older_jobs.py`, and `test_one_who_only_looks_writes_no_record_after_one_of_an_older_format`.
