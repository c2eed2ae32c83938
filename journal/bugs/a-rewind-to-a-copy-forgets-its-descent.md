# A rewind to a copy forgot what had led to it

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

This was a known gap in the rule of descent.

**How it showed.** A step was copied in below the latest, and the run was rewound to it. The archive, whose latest was that step's ancestor, refused the job.

**Cause.** The rewind noted only the copy's own [line](../descent.md).

**Fix.** The record sets such a copy's lines aside, and a rewind to it takes them up.

**Cost.** Up to 3 kB of the record for each of the last eight such copies.

**Test.** `test_a_rewind_to_a_copy_brings_its_descent_along` in `tests/unit/test_ancestry.py`.
