# A rewind left a mistaken job's step the daily one

**Who found it.** An independent tester, before the change that caused it was released.

**How it showed.** A run had reached step 1000. A mistaken job with `overwrite=True` committed 10 and 20, and then started again. The operator rewound to 1000. On the next day, step 20 was the first day's daily checkpoint, and 1000 was deleted.

**Cause.** Since [a run records its history](../a-run-records-its-history.md), a rewind abandoned only what had led to the step that it left, or had come of its target. Step 20 was neither.

**Fix.** A rewind also abandons all that was committed after its target and has not led to it. The daily steps from before `overwrite=True` are older than the target, and stay.

**Cost.** None.

**Test.** `tests/unit/test_history_of_a_run.py`. Its random stories had missed this for two reasons. Their model repeated the faulty rule, and it only dropped the promise for a day whose last step was passed. It now demands the step that takes that place, and some stories stray on purpose.
