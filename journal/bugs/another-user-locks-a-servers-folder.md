# Any user could lock the catalog or a node's folder

**How it showed.** The review of 9c4015d found it, with `another_user_locks_the_catalog` and `another_user_locks_a_nodes_folder`. A user with no token
read the catalog, stopped all saves, and kept a node from starting.

**Cause.** A lock takes only the right to read, and servers closed only the folders that they made. systemd makes them first, with mode 0755.

**Fix.** Servers close their folder at every start, unless it has the sticky bit or is not theirs. `up` closes its lock file. The units set
`StateDirectoryMode` and `UMask`.

**Test.** `tests/integration/admin/test_up_among_others.py::test_a_server_closes_the_folder_that_was_made_for_it`.

**Cost.** A backup that reads those folders must run as their owner or as root.
