# With the Lightning example, the latest step could stay behind

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

A tester of the fix for a callback's second save found this. Commit c235b14 does not have it.

**How it showed.** A module stepped the raw optimizer, so `global_step` never moved. Every save after the first went to a folder, with no warning, and the run's latest step kept the first epoch's weights. A save also goes to a folder if a hook has changed a parameter since another save of that step.

**Cause.** The strategy takes a second save of one `global_step` with other weights for a save on the side.

**Fix.** [Saves now have numbers of their own](../numbering-lightning-s-saves.md), and the count of batches tells that training has moved on.
