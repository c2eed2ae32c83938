# A reader's pin blinded the guard for backups

An independent tester found it. It came with [the fix for a needless wait](a-forgotten-change-stops-the-store.md).

**How it showed.** The disks were backed up at step 1. An evaluator had that step pinned while step 2 retired it. The backup came back under the current catalog, with one disk empty. The store served, and deleted the backup once the pin had gone.

**Cause.** The guard asked whether a node would delete a step by catching up. A pinned step is deleted only later.

**Fix.** A step is also at stake if the node's record lists it and the catalog's does not.

**Test.** `test_a_retired_step_is_at_stake_even_while_a_reader_has_it_pinned`, on real processes.
