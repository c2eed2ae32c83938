# A service agent that starts before the mount serves no job

An independent tester found it on real processes.

**How it shows.** A host boots, and its service agent starts a moment before the store's folder is mounted. Jobs fail with `SHARDLINE_REQUIRE_SERVICE`, and otherwise start agents of their own.

**Cause.** The token that workers and their agent share is derived from the mount and the folder, and the agent derived it once.

**Fix.** A service agent derives it again every two seconds, and listens under each new one too. Its unit is also ordered after `remote-fs.target`, so that a shutdown unmounts the store only after the last commit.

**Cost.** A service agent of a folder looks at that folder every two seconds.

**Test.** `tests/integration/hosted/test_changing_surroundings.py`.
