# The step that `describe` had chosen was retired before the restore

**How it showed.** In the review of 9c4015d (`described_step_is_retired`), a job with snapshots and `keep_last=1` described step 1. A snapshot was committed, and `restore(state)` raised that there was no step 1.

**Cause.** Such a job describes through a read-only launch, which it closed at once, and the pin with it.

**Fix.** That launch stays open until the next restore has ended, or until the next save, `describe` or `close`. The leader finds the named step among its pins, even if it has been retired. A rewind to a retired step is still refused.

**Test.** `test_a_restore_reads_the_described_step_though_a_commit_has_retired_it`.

**Cost.** The described checkpoint stays on the disks until then, and the save after a `describe` closes that launch during its stall.
