# After an overlapped save, a subclass of Tensor no longer knew `resize_`

> **Replaced in part.** Torch's methods are no longer wrapped. The copy [catches the fault](../overlap-without-guesses.md#on-the-host) instead.

A tester of the fixes found this, as `overlap_hides_resize_from_subclasses` and `overlap_breaks_functionalized_resize`. Commit cc5024c had neither.

**How it showed.** A subclass's `__torch_function__` looked `torch.Tensor.resize_` up in a table of handlers, and found none once the process had made an overlapped save. The method could no longer be pickled. Under `torch.func.functionalize` it raised while a copy ran.

**Cause.** [That save wraps the method](freed-storage-crashes-an-overlapped-save.md), and torch hands the wrapper to the subclass, whose table has the original. The wrapper also asked for the storage of a functional tensor, which then counts as a view.

**Fix.** The wrapper equals the original, has its hash, and is pickled by its name. It leaves a functional tensor alone.

**Tests.** `test_a_subclass_still_knows_resize_after_an_overlapped_save` and `test_a_functionalized_pass_may_resize_during_an_overlapped_copy`, in `tests/integration/torch/test_torch_resuming.py`.

**Cost.** None. A comparison by `is` with a reference from before the save still fails.
