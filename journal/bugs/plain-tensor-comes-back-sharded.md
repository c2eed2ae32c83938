# A plain tensor came back as a DTensor

An independent tester found this.

**How it showed.** A job went from DDP to FSDP2. A running mean that was `None` in the fresh object had the shape of a bias, and came back sharded. The next step raised.

**Cause.** A tensor that the restore makes was sharded like any tensor that had been saved with the same shape and placement. Under DDP all have the same placement.

**Fix.** A tensor that was saved plain stays plain, unless it belongs to a parameter. It does if its name has the parameter's key, or if its list or dict has the shapes of all trained parameters, as an average of the weights does.

**Test.** `test_a_plain_tensor_is_sharded_only_if_it_belongs_to_a_parameter` in `tests/integration/torch/test_new_splits.py`.

**Cost.** A plain list with averages of only some trained parameters now stays plain when the model becomes sharded. Give the fresh object its sharded tensors then.
