# An import replaced a step that was committed during its upload

**Who found it.** An independent tester. It came with [an earlier fix](fence-ends-the-held-snapshot.md), and was never released.

**How it showed.** An import of step 50 fenced a job that held step 50. The job heard that its step was committed, and the import then replaced it.

**Cause.** The import's step was checked only at its fence, and an adopted snapshot can commit after that.

**Fix.** Its commit checks the step again. The snapshot also [stands by](../fences-end-no-snapshot.md), so the import usually wins.

**Test.** The last one in `tests/simulation/cases/test_replaced_jobs.py`.

**Cost.** An import that a rescue overtakes with the same or a higher step is refused after its upload.
