# After `dcp.load`, a process could not remove its run

**Who found it.** An independent tester, on real processes.

**How it showed.** A process loaded a run, closed all its Checkpointers and called `Admin.remove_run`, which was refused. No release had this.

**Cause.** [The launch that a load leaves](rm-all-misses-a-dcp-job.md) guarded the run against its own process too.

**Fix.** `Admin.remove_run` first ends that launch of its own process.

**Test.** `test_a_process_can_remove_the_run_that_it_has_loaded` in `tests/integration/torch/test_dcp_and_rm.py`.

**Cost.** A dry run or a refused removal ends it too, so others no longer see that process until it loads or saves again.
