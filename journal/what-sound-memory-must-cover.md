# What sound memory must cover

Two gaps were listed as wrong answers. Both lie outside the fault model, and [the promises](../docs/promises.md) now say so.

## No checksum covers the copies into and out of shared memory

The agent makes the first checksum of a save, and checks the last of a restore. A test that flipped a bit in the arena between the copy and that checksum got the wrong bit committed.

**Why no fault of the model can do that.** Between the worker's array and the agent's checksum, the bytes pass through no disk and no link. They are moved by one processor within one host's memory. The model's faults stop or delay processes, and damage disks and links. A process that stops during the copy has staged nothing, and a power cut takes the arena with it. So the bit needs faulty memory, a faulty processor or a stray write.

**Why a checksum in the worker would not close it.** Suppose that memory may flip a bit. Take two runs. In one, training computes a weight and a bit of it flips just before `save`. In the other, training computes the flipped value. The call gets the same bytes in both, so no store can tell them apart, and the same holds just after a restore has returned. A checksum in the worker would only move the edge of the unchecked time, while the weights lie unchecked in the same memory for the whole run. It would also add a pass over every byte to the stall.

## An overlapped copy does not see a device's write

The watch rests on the page tables, which record a processor's writes. A device that writes to registered memory does not go through them, so the kernel has nothing to report.

The contract of `overlap` is that the program leaves its arrays alone until `wait_staged()`. The watch is a guard against slips, and promise 3 had worded it as if it covered every write. To see a device's write, the call would have to read every byte before it returns, which is the copy that `overlap` exists to put off. PyTorch's Checkpointer copies page-locked tensors within the call for this reason. Memory that another library has registered cannot be recognised, so [the manual](../docs/api.md#overlapping-the-copy) says to wait before such a transfer.
