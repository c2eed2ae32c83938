# Copies from devices

**Nothing here was measured on an accelerator.** `tests/support/standin_device.py` imitates CUDA's streams, events, current device and page-locking on the CPU, from CUDA's documents and PyTorch's source.
It shows what Shardline asks of a device, and not how a real one answers.

**Problem.** On such a stand-in the first design had six faults.

| Fault | What the code does now |
|---|---|
| The replay of a CUDA graph during the copy committed tensors of the next step. A replay runs no hook and raises no version. | The call clones a few items of 16 random tensors on the trainer's stream, and the copy thread compares them after the copy. |
| `stall_limit` did not hold behind queued or hung kernels, since the first copy blocked. | The copy thread polls an event until the deadline, and queues nothing before it has passed. It then queues 64 MiB, waits, and reads the clock. |
| With replicas, the gather of a sample ran on the trainer's thread, and waited for all its kernels. | All gathers run on the copy thread. |
| Leaving `with stream` put the copy thread back on device 0, so every rank opened a context there. | The thread sets its device first. |
| Each save took a new stream from torch's pool of 32, which also holds the trainer's. | There is one side stream for each device. |
| The arena was not page-locked, so every copy blocked. | Each arena is locked once, on a thread that then ends, since a failure stays pending on its thread. |

**The samples are not a proof.** Sampling every tensor would cost a kernel for each. A replay that changes none of the 16 chosen tensors goes unnoticed, which is likely only
if most of the state is frozen. So the documents tell a trainer to call `wait_staged()` before it replays or captures a graph.

**`wait_before_step` still waits on the host.** It could make the trainer's stream wait for an event instead. With long steps the copy has ended by then anyway. With short ones, the guard would take the queued step for a change.

**The stand-in takes no time.** Where a real call would wait for running kernels, it raises, so no test depends on a clock. Its tensors are a subclass, and so do not take the path that keeps views
([the cost of a call](cost-of-a-call.md)). That path is tested with CPU tensors that are forced through torch's copy. It uses `torch._C._construct_storage_from_data_pointer`, which is private, and is the first thing to check on a real device.
