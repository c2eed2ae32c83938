# A reader stayed apart from a job that it could reach

The history checker found both of these in a folder. `tests/simulation/cases/test_readers_apart.py` shows them.

## A wrong answer with no fault

**How it showed.** An evaluator joined before the trainer. `restore("held")` then gave it the last commit or None, in silence, and it waited for no rescue.

**Cause.** With no leader to call, it had started a coordinator of its own, and nothing ever made it look again.

**The rule.** As each restore begins, such a coordinator reads the newest record. If that has a launch which may hold work, its host tries the leader. If the leader answers, the readers' post is removed and then the coordinator ends, so all hosts find the leader as they do after a crash. Otherwise `"held"` warns.

| Option | Why not |
|---|---|
| Each host looks for a leader now and then | A restore between two looks is still wrong. |
| Try each leader only once | It needs a memory of terms, and one lost packet would part a reader from the job for good. |

**Cost.** Such a restore reads the records once more. Behind a firewall that drops packets, it also waits 1.5 s for the leader while a job runs.

## A reader that could not write was forgotten

**How it showed.** Its agent was killed, and every later call raised "so old that the store has forgotten it".

**Cause.** Such a launch is recorded only in its agent's memory.

**The rule.** A reader of one rank that the run's record lacks gets a private coordinator, which begins its record again. It agrees with no other rank there, and its pins never held anything. That writes nothing, so it cannot bring back a run that was removed.

**That rule first went too far.** The independent check deleted a run by hand and trained afresh under the same name, while a follower with a read-only key was busy. The follower began again with its place in the old run, and skipped the new run's first commits in silence. A follower therefore does not begin again, and raises as it did before. `test_a_follower_that_cannot_write_does_not_carry_its_place_into_a_new_run_of_that_name` fails without that condition. The cost is that such a follower still ends with its agent.
