# The Lightning example loaded an older step than was last saved under the path

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

A tester of the fixes found this.

**How it showed.** A path got a full save and later only the weights, and a new process tested the full one. An evaluator kept getting the step that a path had at its first load.

**Cause.** The store hears of a file only at the next full save, and a process looked each path up only once.

**Fix.** A save of only the weights leaves an empty file beside its path, which a full save removes. To remove the path itself would be simpler, but it may be a folder with other things in it. A process looks up anew each path that it has not saved itself.

**Test.** `test_a_path_stands_for_what_was_last_saved_under_it_by_any_job` in `tests/trainers/test_lightning.py`. The test that expected just one entry in the folder of weights now expects just that and its mark.

**Cost.** There is one more file, whose name ends in `.newest`, and one small restore at each such load. A program must copy the strategy again.
