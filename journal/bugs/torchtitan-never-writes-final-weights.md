# torchtitan's final weights were never written after a kill

**How it showed.** A tester of the clients killed a job while it wrote its final weights. The restart exited with 0, and the folder stayed empty.

**Cause.** The last step is committed first. The restart restored it, trained no step, and so never saved.

**Fix.** A job that restores its last step writes the final weights. It does so even if the folder has some, since those may be partial or another run's.

**Test.** `test_a_restart_after_the_last_commit_writes_the_final_weights` in `tests/trainers/test_torchtitan_restarts.py`.

**Cost.** Starting a finished job again rewrote its final weights, until torchtitan-restart-rewrites-whole-weights.md.
