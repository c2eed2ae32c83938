# A job that saved nothing replaced an archive's kept step

**Who found it.** An independent tester, on real processes. No release had it.

**How it showed.** The archive's operator had kept step 10, and the store had saved that step again. A job with `overwrite=True` restored and closed, and the kept bytes were gone.

**Cause.** The copy that such a job owes in `close` carried the job's `overwrite`.

**Fix.** Only a launch that has begun a save or rewound the run overwrites anything in its archive.

**Test.** `test_such_a_restart_replaces_no_kept_step_even_with_overwrite` in `tests/integration/hosted/test_archive.py`.

**Cost.** That `close` raises the archive's refusal, as it does without `overwrite`.
