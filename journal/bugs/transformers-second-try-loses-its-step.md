# `auto_find_batch_size` went back to a step that was gone

An independent tester found this.

**How it showed.** A resumed job with `save_total_limit` ran out of memory, and its next try raised.

**Cause.** Each try restored the step that the job had first resumed from.

**Fix.** A try that follows a save of its own job resumes from the latest step.

**Test.** `check_a_second_try_with_a_smaller_batch` in `tests/trainers/transformers_differential.py`.

**Cost.** None is known.
