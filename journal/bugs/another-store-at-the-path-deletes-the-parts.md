# Another store at the same path deletes a held snapshot

An independent tester found it on real processes.

**How it shows.** Two experiments mount their volumes at one path and share `SHARDLINE_LOCAL_DIR`, or one job starts once without its mount. The first job's restart gets step 1 in place of 9.

**Cause.** The local folder is named by user and path. An agent deleted all parts whose launch its own store lacked.

**Fix.** Parts and registers bear their store's id. An agent of another store neither takes nor deletes them.

**Cost.** See [the rules](../only-on-proof.md#what-it-costs).

**Test.** `tests/simulation/cases/test_only_on_proof.py`, and `tests/unit/test_strays.py`.
