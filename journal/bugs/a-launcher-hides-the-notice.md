# Under `deepspeed` and `mpirun`, no worker can wait for the commit

Found by an independent tester.

**How it showed.** The manual said that a worker waits under any launcher. But a pod whose first process was `deepspeed` or `mpirun` lost its held step at an eviction.

**Cause.** On one node `deepspeed` passes no signal on. Open MPI kills its ranks a second after it has, and exits.

**Why no worker can cure it.** To commit within the notice takes two things: some process of ours must learn that it has begun, and the pod must stay until the commit ends. A container's runtime signals the first process and waits only for that.

- If that process drops the signal, nothing changes for the workers or the agent until the kill. Every step of theirs is the same as in a run with no notice, in which they must not commit more often than `commit_every` asks.
- If it kills its ranks and exits, the kernel kills the agent with the namespace. No other process can put that exit off. The first process ignores SIGSTOP from within, and many hosts let no child trace it.

So our code must run in the first process. torchrun loads it through an entry point, and these launchers have none. But `deepspeed` is a Python program, so [a `.pth` file could reach it](../checks/replaced-tests-of-0.3.0-second-read.md#the-proof-about-launchers), which is not built. The same holds for a handler that calls `os._exit`, or a crash by a signal, where the worker is the first process.

**Fix.** `shardline run` is that first process, and works before both launchers. The manual and the examples for Slurm, Kubernetes and DeepSpeed use it.

**Test.** `test_run_has_the_snapshot_committed_under_a_launcher_that_hides_the_signal` in `tests/integration/save/test_notice.py`, with two stand-ins that act as those launchers do. It passed before too, since only the manual was wrong.
