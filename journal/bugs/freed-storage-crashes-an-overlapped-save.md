# Freeing memory during an overlapped copy crashed the trainer

> **Replaced in part.** Torch's methods are no longer wrapped. The copy [catches the fault](../overlap-without-guesses.md#on-the-host) instead.

This covers `freed_storage_crashes_an_overlapped_save` and `share_memory_crashes_an_overlapped_save`, which the review of 9c4015d found.

**How it showed.** `untyped_storage().resize_(0)`, `share_memory_()` or sending a tensor to another process gave SIGSEGV in the copy thread.

**Cause.** The copy reads by address. Holding a storage does not hold its memory, which PyTorch can swap inside it.

**Fix.** The first overlapped save wraps the three methods of `torch.UntypedStorage` that free memory, and `Tensor.resize_` and `Tensor.resize_as_`. They wait for a copy that is reading that storage, so the save commits with the values of the call.

**Still open.** C++ code that resizes a storage, such as an operator whose `out` is too small, passes none of those methods, and can still crash the process. A copy-on-write clone would hold the memory, but any writable access in the next pass would then move the weights and double their memory.

**Tests.** `tests/integration/torch/test_torch_resuming.py`, in `test_memory_is_not_freed_under_an_overlapped_copy`. Its case for such an operator is expected to fail.

**Cost.** Those calls block until the local copy ends. Shardline changes two classes of PyTorch's.
