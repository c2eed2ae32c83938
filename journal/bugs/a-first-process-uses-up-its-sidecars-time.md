# A container's first process used up its sidecar's time

Found by an independent tester.

**How it showed.** A trainer beside a sidecar trained through the whole grace period. The sidecar was then left 2 s, in which no commit fits. Step 11 was held, and the restart got step 1.

**Cause.** Beside a service agent the worker has nobody to wait for, and took its handler away. The kernel drops a signal that the first process of a PID namespace does not handle.

**Fix.** A writer that is such a process always has the handler, and exits at once with 143. Any other worker that has nobody to wait for keeps the default. Unlike a handler, that also ends a process which is stuck in the kernel, so torchrun's restarts are as they were. A shell or a launcher in that place drops the signal too, so the example now begins with `shardline run`.

**Cost.** None.

**Test.** `test_the_first_process_of_a_container_leaves_the_notice_to_its_sidecar` in `tests/integration/save/test_notice.py`.
