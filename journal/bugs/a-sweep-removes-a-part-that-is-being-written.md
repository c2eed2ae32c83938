# A sweep may remove a part that another host is writing

A second reader found it in the code.

**How it shows.** Hosts share a spill folder on a file system that does not share their locks. A commit's sweep takes an unfinished part for abandoned.

**Cause.** A lock that does not show counted as proof that the writer is dead.

**Fix.** An unfinished part goes at a commit only on a local file system.

**Cost.** Elsewhere it stays for a week.

**Test.** `tests/unit/test_strays.py`.
