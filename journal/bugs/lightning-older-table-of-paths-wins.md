# The Lightning example mistook what a path stands for and failed in a read-only folder

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

A tester of [the fix for paths](lightning-loads-an-older-step.md) found these. That fix had caused the first and the last.

**How it showed.** A job tested an older checkpoint, resumed from the latest, and then got step 2 for a path that had step 4. A rank died before a full save to a path that had newer weights, and the next job got an older step instead of those weights. And a relative path or a link to what `ModelCheckpoint` had saved was not found. Every full save raised if its folder was on a read-only file system.

**Cause.** Each step has a table of paths, the first one that a process loaded won, and its next save passed that on. The mark of the weights was removed before the full save had committed. Paths were compared as strings. Such a file system refuses to remove even a mark that is not there.

**Fix.** The latest step's table wins, but for the paths that the process has saved itself. A full save that finds a mark waits for its outcome, and removes the mark only if it has committed. A path that is not in the table is looked up again as its real path. Only a mark that exists is removed.

**Test.** `test_another_job_finds_what_a_path_stands_for` in `tests/trainers/test_lightning.py`.

**Cost.** A full save to a path that last had only the weights blocks until its outcome is known. If the job dies between that commit and the call's return, the path still stands for the weights. A program must copy the strategy again.

Two spellings of one path were still kept apart, which [has since been fixed](lightning-two-spellings-of-a-path.md).
