# Four wrong answers that no call shows

The review of 9c4015d listed the first three as inherent, and a tester of the fixes suspected the fourth. **All are open.** In each, a sound program and a faulty one give Shardline the same calls with the same arguments.
Whatever Shardline does to one it does to the other, so it could stop the faulty one only by refusing the sound one. Each has a test in `tests/integration/torch/test_unseen_changes.py` that is expected to fail.

**A rollback from memory.** Rank 0 saves step 10, and rank 1 leaves that save out. Both go back to a copy that they keep in memory, and rank 1 then saves step 10. Each rank has called `save(10)` once, with its own shard, which is just what a job with a slow rank 1 does.
No limit on the delay tells them apart, since a second try may be quicker than a straggler. The harm is bounded: the first save ends at `save_deadline`, and any tensor that both ranks hold is compared, so a replicated weight that differs between the tries fails the save.
Counting each rank's calls, or comparing their steps, does not help here, since the two ranks have made the very same calls. It does help [if the job saves an earlier step again](rollback-from-memory-mixes-two-tries.md), and that part is fixed.
The same holds for a late rank that has another state at the same step. To avoid it, have all ranks save or none, or roll back with `restore`.

**A write that raises no version, under `overlap`, where the kernel cannot watch.** This page used to say that no fix was possible at all. [On the host there was one.](overlap-misses-a-write-through-numpy.md)
What remains is chiefly a device, as under a CUDA graph, and a kernel that is too old. The program writes an item after `save` has returned and before the copy has read it. Such a write runs no code of ours. Unless the call has read that item, the memory is then just as if the program had written it before the call.
So the call would have to read every item, which is what the default does. Hashing twice in the background does not help, since the write may come before the first hash. A hash on the device's own stream might do, but we have no accelerator to try that on.
The option is off by default, and a sample of each tensor finds a change of all its items, as an optimizer makes. To avoid it, call `wait_staged()` first, as the option requires.

**An optimizer with no names.** An optimizer's parameters have no `param_names`, and no one module has them all. [If one has, they do have names.](optimizer-without-its-model-gets-another-order.md) The program that restores it lists two parameters of one shape and dtype in the other order. Fresh parameters have arbitrary values, so its state is just that of a program which kept the order.
Refusing both would refuse what `torch.load` and DCP resume. The same holds if the state has only the optimizer's `state_dict()`, which has numbers in place of its parameters. To avoid it, save the optimizer itself, beside its model.

**A handler's save before the program's own `load_state_dict`.** `restore` fills the tensors of a `state_dict()` in place, and the program then gives its objects the plain values. A handler that saves in between passes new tensors and old values.
That is also what a program passes which restores only its weights and then saves. Shardline [covers the steps that it or `dcp.load` takes](handler-commits-a-half-done-rollback.md), but cannot know that the program has another to take.
It would not help to know that the save comes from a handler, or that its values differ from those that were restored. Take a second program that resumes with a new learning rate on purpose, and so leaves out that one line, and signal both just before it. They have run the same instructions on the same memory, and differ only in what they would have done next. The second one's save is sound, and may be its last.
To avoid it, give `restore` the objects themselves, or have the handler set a flag. Under Megatron only the flag will do.
