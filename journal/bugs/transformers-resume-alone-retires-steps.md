# A restart with a lower limit retired steps before it had saved

An independent tester of the fixes found this.

**How it showed.** A run with no limit had eight steps. A job with `save_total_limit=1` resumed and was killed at once, and five were gone.

**Cause.** [A restart releases](../sparing-a-trainers-steps.md) what the last job may have died before releasing, and did so by its own limit.

**Fix.** Each save has its job's limit, and a restart makes up for that release only if its own is the same.

**Test.** The case `lowered` in `tests/trainers/transformers_differential.py`.
