# After one slow save, the next four could not lose two nodes

**How it showed.** An independent tester slowed one link of five nodes for one save, and mended it. The next save gave that node no fragment. Two other nodes were then lost, and the only step could not be restored. On a crowded machine the same tester saw segments with nine fragments of ten, with no fault made.

**Cause.** The leader has four saves go around a suspect "unless that narrows the stripe". The writer compared the codes, and one domain fewer gets the same code with a fragment missing. So on up to ten domains a suspect always cost the second parity. A node that fell a second behind was left out in the same way for ten seconds, and its fragments were left to repair.

**Fix.** A suspect is left out only if every fragment still has a domain. A node that this very host has just outrun is still left out, or it would set the save's pace. But at the end of its upload the host offers it the missing fragments, as it already did for a node that had restarted.

**Cost.** In a store with no domain to spare, a node that stays slow costs each save two waits, each of a second or two, or of a few sections' time, where it cost one wait in some of the saves. Stores with a spare domain pay nothing.

**Test.** `tests/unit/test_full_stripes.py`.
