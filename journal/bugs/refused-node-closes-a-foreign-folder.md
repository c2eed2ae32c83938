# A node closed a folder to other users, and then refused it

**How it showed.** `shardline node --dir` on somebody else's folder said that nothing was changed, but left it with mode 0700. A coordinator closed any folder that it was given. A tester of the fixes to the servers found it. It came from the fix that closes a server's folder to other users.

**Cause.** The mode was changed before the check of whose folder it is.

**Fix.** A node closes its folder after that check. A coordinator closes its folder only if that holds nothing but the catalog, and closes the catalog's files in any case.

**Test.** `test_a_folder_that_is_refused_keeps_its_mode` in `tests/integration/nodes/test_node_folder.py`, and `tests/integration/admin/test_coordinator_folder.py`.

**Cost.** In a folder that holds other files, a new catalog can be opened by other users for a moment before it is closed to them.
