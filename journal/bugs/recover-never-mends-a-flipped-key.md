# `recover` could never mend a flipped bit in a key of the SQLite catalog

**How it showed.** A tester of the operator's tools flipped one bit of a run's key in the index. After the next commit and restart, `status` and `recover` said for ever to run `recover`. Other bits made `recover` fail with "no longer leads", or kept the coordinator looking for the leader.

**Cause.** Our checksum covers only a record's value, and SQLite has none. The record under the damaged key was never written again, and overrode the real one at each load. A leader key that was no longer text raised at each look.

**Fix.** A record under its own key wins over one under any other. The coordinator checks the file as it opens it, rebuilds a damaged index, and exits with the remedy if that does not help. A damaged leader key counts as that of a leader that does not answer.

**Test.** `tests/unit/test_damaged_catalog.py`.

**Cost.** A coordinator reads its whole SQLite file once more as it starts. An entry under a damaged key stays in the catalog, unused.
