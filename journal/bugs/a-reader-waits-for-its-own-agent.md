# After a kill, a reader waits ten seconds for its own agent

An independent tester found it on real processes. The [rule for which parts an agent claims](../only-on-proof.md) had caused it.

**How it shows.** All of a job's processes are killed, with a held snapshot in `SHARDLINE_LOCAL_DIR`. A read-only `Checkpointer` comes first, and gets the step after 12 s. With `timeout=8` it raises `UnavailableError`.

**Cause.** The reader waited for a leader. Only the parts on its disk would have made one, and its agent claimed those only once the reader had a coordinator, which showed that it may write.

**Fix.** The reader tries a write before it waits. That write now counts as the proof.

**Cost.** None. A reader that may not write still claims nothing.

**Test.** `test_a_reader_that_comes_first_has_its_agent_commit_what_the_folder_holds` in `tests/integration/save/test_local_folder.py`.
