# A fence ended a held snapshot that nothing had replaced

**Who found it.** The simulator (seeds 56001343 and 56002834), which was then taught to excuse it. An independent tester showed it on real processes.

**How it showed.** A second launch's first save, or an import, failed. The restart got step 1 with no warning, though step 50 had been held.

**Cause.** The fence spared only the one snapshot that the newcomer had restored, and a third launch ended that too.

**Fix.** A launch adopts all whole snapshots of those that it fences: see [the decision](../fences-end-no-snapshot.md). A `copy` fences only as it commits. It is now refused if the record has a later snapshot on silent hosts.

**Test.** `tests/simulation/cases/test_ended_adoptions.py` and `tests/unit/test_copy_over_a_snapshot.py`.

**Cost.** One more upload, and the old launch's arenas until that ends. The old step is the run's latest commit until the newcomer commits.

**Still open.** A `copy` that succeeds ends a dead job's snapshot if the record does not have its step: no leader has heard the hosts, or they answer and the snapshot is stranded.
