# `shardline up` stopped its store if its output went to the full disk

**How it showed.** A tester of the operator's tools started `up` on a full disk with its output in a file there, as `nohup` does. The store started and was stopped at once, so `rm` could not make room.

**Cause.** The line that says that the store serves raised an `OSError`.

**Fix.** All that `up` prints goes through one function, which ignores such errors.

**Test.** `test_a_store_serves_though_there_is_no_room_for_what_up_prints` in `tests/integration/admin/test_up.py`.

**Cost.** None.
