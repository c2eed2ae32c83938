# A restore that raises

> **Replaced.** This rule was first [widened to any restore that raises on every rank](bugs/failed-restore-discards-held-snapshot.md), and now [no restore discards a snapshot unless it rewinds](a-restore-only-reads.md).

**Problem.** Every restore discarded the launch's snapshots, even one of a mistyped step. The job caught the error, closed without a word, and had lost every step since its last commit.

**The rule now.** A restore discards nothing if the leader answers it with an error: the step is not there, or the rewind is refused. That is safe because all ranks get the same answer, so none has changed its state.
The call still counts, so the ranks go on matching their restores by number. The launch's record notes how many of its latest restores were of this kind. An old record has none, which is the old rule.

A restore that finds an empty run returns, and the program starts afresh, so it still discards. So does one that raises while it fills the state, since other ranks may have filled theirs.
A worker cannot always tell which kind of error it met, as after a timeout. So after any restore that raises, it still asks at `close` for its last snapshot to be committed, and `close` raises if that has been discarded.

**Wrong guess.** I changed the leader and the worker, and the test of a mistyped step passed. In the simulator's log, though, that restore took 30 s. The agent held back the answer until the leader had ended the
rank's snapshots, which now happened only when the job seemed to hang and the snapshot was rescued. A case with a second, real restore failed because of that commit. The agent now waits only for what the restore undoes.

## A race that the tests met on the way

On a loaded machine `test_a_restart_gives_up_a_save_whose_host_is_silent_and_says_so` failed once. The leader's log has the restart giving the save up, and that save committing 84 ms later.
The restart only marked the save, and the old launch was to abort it at its next tick. The silent host came back before that. The restart now wakes the old launch. The test is unchanged.
