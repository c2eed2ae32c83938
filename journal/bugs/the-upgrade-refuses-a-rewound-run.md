# An older archive refused a run that had been rewound

> **Replaced in part.** An archive no longer goes by descent or works out the marks of lost steps, but [keeps whatever is in doubt](../archives-in-doubt.md).

**How it showed.** An independent tester found it on real processes. A released job was killed three commits after its last archived step, 21. After the upgrade and a rewind to 10 the constructor raised, and the advised copy undid the rewind.

**Cause.** The rule for older archives asked for a higher latest step.

**Fix.** It asks for the highest step that the run has ever committed. A run whose latest was given up with `rm --lost` does not qualify.

**Test.** `test_an_older_archive_takes_a_run_that_has_been_rewound_and_retires_nothing_of_its_own` in `tests/unit/test_ancestry.py`.

**Cost.** None.
