# A plain tensor came back as a DTensor

An independent tester found this.

**How it showed.** A job went from DDP to FSDP2. A running mean that was `None` in the fresh object had the shape of a bias, and came back sharded. The next step raised.

**Cause.** A tensor that the restore makes was sharded like any tensor that had been saved with the same shape and placement. Under DDP all have the same placement.

**Fix.** A tensor that was saved plain stays plain, unless its name has a number or the parameter's key, as all that a program keeps for each parameter does. A tensor that has such a name and shape by chance still comes back sharded, which is open.

The first form asked instead that the tensor's own list or dict have the shapes of all parameters. An independent tester showed that this left the moments in a bare `optimizer.state_dict()` unsharded.

**Test.** `test_a_plain_tensor_is_sharded_only_if_it_belongs_to_a_parameter` in `tests/integration/torch/test_new_splits.py`. Its case `bias` is expected to fail.

**Cost.** There is none.

**Why the last case stays.** One program keeps a running statistic under the key `bias`, and another keeps an average of just its model's `bias` there. Under DDP both save the same names, shapes and placements, and both fresh objects have `None`. The first needs a plain tensor and the second a sharded one. So either choice makes one of them raise at its next step, and a refusal would stop both.

## The verdict of a second reader

**The proof holds.** The two programs have the same checkpoint and the same fresh state, and first differ after the restore has returned. A replicated DTensor would not serve both, since it does not mix with plain tensors either.
