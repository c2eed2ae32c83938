# An agent did not stop for parts of a deleted store

**Who found it.** An independent tester.

**How it showed.** A job and its agent crashed, the store's folder was deleted, and the agent started again. It still ran 40 s after SIGTERM, and by the code it waited for ten minutes.

**Cause.** An agent [commits the parts that it has found](sigterm-skips-found-parts.md) before it stops. It could not tell a deleted folder from a mount that will return. Stopping for both would lose a held snapshot in an outage.

**Fix.** A part's description has the device and the inode of each folder above the store, as far as its mount reaches. A store that is absent or empty was deleted or moved if the nearest of those that exists is still the same folder. A lost mount takes them all away, and its empty mount point is another folder.
Only then does the agent stop without the commit. It says so in its log, and leaves the files to the next agent, in case the folder comes back.

**Test.** `test_a_service_agent_stops_though_it_has_found_parts_of_a_deleted_store` in `tests/integration/hosted/test_jobs.py`, and `tests/unit/test_store_place.py`. As an expected failure the first gave up after 5 s. It now allows a loaded machine 60 s, against the bug's 600, and checks the exit code too.

**Cost.** One look at each folder on the store's path, for each launch and host. The agent still waits wherever it cannot know: for a bucket, a store that is the root of its mount, or a file system that has another device number since it was mounted again.

## The verdict of a second reader

The test's 60 s hide no broken promise. The 5 s only ended an expected failure early, the bug's ten minutes still fail, and the exit code is a new check.
