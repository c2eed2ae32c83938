# The Lightning example loaded an older step for another spelling of a path

> **Replaced in part.** The example's strategy has become an adapter, in which [a path has a pointer and a program's own saves are files](../keeping-lightning-s-contract.md).

A tester of [the fix for tables of paths](lightning-older-table-of-paths-wins.md) found this. Commit 12cfd57 had it too.

**How it showed.** A job saved step 1 as `a` and step 2 under the absolute path of `a`. A load of `a` gave step 1.

**Cause.** The strategy's table of paths had each path as it was spelled.

**Fix.** The table and the marks go by the real path, as rank 0 sees it. A URL stays as it is. The keys of an older table are resolved when it is read, and of several spellings the highest step counts. To remove a link leaves the step that it leads to.

**Tests.** The cases "two spellings stand for the same step" and "an older table may have two spellings" of `test_another_job_finds_what_a_path_stands_for` in `tests/trainers/test_lightning.py`.
Its last case covers an earlier fix that had no test: a path that has gone to the weights stays in the table as None, so that an older step's table cannot bring it back.

**Cost.** Each save and each load of a path has one small broadcast, as in the base class. A relative path now means what it means to the file system, so a job in another working folder must give the absolute one. A program must copy the strategy again.
