# One failed renewal of a key fails a commit

An independent tester found it on real processes.

**How it shows.** A profile's `credential_process` fails once, while the key in hand is still good. `commit` raises `NotSavedError`.

**Cause.** Any failure of a renewal counted as a refusal.

**Fix.** The key is used until it expires, and the renewal is tried again every ten seconds, or sooner near the end.

**Cost.** None.

**Test.** `tests/integration/objects/test_patience_with_buckets.py`.
