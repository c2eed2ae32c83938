# Waiting for transfers to page-locked tensors

A reviewer read that an overlapped call copies page-locked host tensors at once, without waiting for the stream. An offloaded moment with a `non_blocking` copy still queued would be saved with its old values. A blocking save waited only if its state also had tensors on the device, so it had the same fault for a state that is all offloaded.

Now a save whose state has any page-locked tensor first waits for the current stream, within `stall_limit`. A state without one waits for nothing, and the storages are examined again only when they have changed.

The other design treats such a tensor as one on the device, and queues its clone behind the transfer. That keeps the call free of waits, but takes device memory for exactly the tensors that were offloaded to save it. I did not build it.

The test runs on the stand-in for CUDA. **Neither the fault nor the fix has run on a GPU.**
