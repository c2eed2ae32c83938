# `shardline up` could not start again on a full disk

**How it showed.** `up` exited with "No space left on device", so no restore worked, and no `rm` could make room. A tester of the fixes to the servers found it.

**Cause.** Each start wrote identity.json, even unchanged, and had to write cluster.json.

**Fix.** identity.json is written only if it changes. If there is no room for cluster.json, the store serves without it, and `up` says where the token is. A failed write leaves no draft.

**Test.** `test_up_starts_again_on_a_full_disk` in `tests/integration/admin/test_up_among_others.py`.

**Cost.** After such a start, cluster.json may be missing until the next one.
