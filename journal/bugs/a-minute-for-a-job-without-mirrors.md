# A job without mirrors cost its restart a minute

**Who found it.** An independent tester, on real processes.

**How it showed.** The only host of a job with `mirror=False` was lost, and had led. The restart took 61 s in place of 10.

**Cause.** A new leader that heard no host could not tell that no snapshot had been held.

**Fix.** The launch's record says so, from its first snapshot on.

**Test.** `tests/simulation/cases/test_unmirrored_launches.py`.

**Cost.** One field in the launch's record.
