# A retry waits for all ranks

**Problem.** Restores are matched by count. If one raised on rank 0 alone and the program tried again there, that was the launch's next restore, and got whatever was the latest by then. In a test, rank 0 ended with step 2 and rank 1 with step 1, and nobody got an error.

**The rule.** After a restore or a `describe` has raised on a rank, its next one is answered only once all ranks have begun that restore. Otherwise it raises at its `timeout`, and names the missing ranks. The rank says so in its status, so a new leader knows it too.

| Option | Why not |
|---|---|
| Give a retry the old answer | The store cannot tell a retry from an evaluator that skips a failed step and asks for the next with all the others. That would split those. |
| Have every restore wait for all ranks | Each restart would pay for its slowest rank before the first byte moves. |
| Fail the restore on all ranks | The others may have returned long before. |

**Cost.** A program that tries again on all ranks waits for the slowest, and for its agent's next status, at most 0.25 s later. DCP programs load together anyway. If the slowest is more than `timeout` behind, the others raise. The history checker, whose timeout is 15 s, met that in three launches of one run with 54 faults, each after a missing step. That answer is the same on all ranks, so a restore that finds no such step is exempt. At first it was not, and an independent tester met the wait in a plain program.

A restore whose arguments are refused counts too. Otherwise the other ranks would wait for a restore that this rank never begins.

**Not ours.** A signal handler that saves between a restore and the program's own `load_state_dict` commits what it was given. `test_saving_in_a_handler.py` shows that DCP's files then hold the same half-loaded state.
