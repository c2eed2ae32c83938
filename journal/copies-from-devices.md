# Copies from devices

> **Replaced in part.** [One kept clone](a-kept-clone.md) has replaced the samples, replicas are hashed on the device, and a restore there reads its host's arena itself.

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

## Restores, checks and clones

The guard of samples has since [given way to a clone](overlap-without-guesses.md). These changes came after that, and were checked on the stand-in alone.

| Problem | Choice | Rejected |
|---|---|---|
| A restore made a blocking copy from pageable memory for each piece. | It queues all pieces of a batch, and waits once. The window is page-locked in stretches of 32 MiB, each once as many bytes have come through it as it holds. | To lock the whole window would fault in 512 MiB for one reader and 2.3 GiB for eight, of which the agent mostly uses a few slots. A page-locked buffer in between would copy each byte once more. |
| Torch gathers a piece with gaps, such as some columns, into pageable memory. | The piece crosses with its gaps, and the device gathers it. | A gather on the host takes the trainer's cores. But it would send fewer bytes, so it may win where a rank wants under an eighth of each row. |
| The parts that a replica only checks came into new pageable arrays, all at once. For the first writer that is nearly the whole state. | They come in batches through one page-locked buffer, and are hashed between the batches. | Torch's page-locked allocator rounds each size up to a power of two, and never gives it back. |
| The clone was one `torch.cat` of single bytes, and made a new flat view of each tensor at each call. | There is one `cat` for each width of word, up to 8 bytes, and the views are kept. | |

**A restore cannot reach 80% of a raw copy yet.** Every byte passes through the agent, which checks it and copies it to the window. That gives one host 7 to 10 GB/s at best, and PCIe 5 carries about 50.
The workers would have to read their host's arena themselves. `benchmarks/device_restore.py` times the same restore to the host too, so that this limit shows.

## The copies as they are made

- The copy thread waits for the queued kernels, and then copies 64 MiB at a time on one side stream. If the kernels do not end within `stall_limit`, the save fails.
- On CUDA each arena is page-locked once, by `prepare` or else by its first copy. If CUDA refuses, Shardline logs a warning, and copies are slower.
- The parts of replicas that a rank only checks come through a page-locked buffer of 64 MiB, or of the size of the largest such part.
- A restore queues its copies on the current stream, and waits once for each batch that the agent delivers. A large one page-locks the memory that it reads from.
- `shardline bench --device cuda` times saves and restores of tensors on the device, and checks every byte. `python -m benchmarks.lost_time calls --device cuda --ranks 1 --tokens 65536` times the call in a training loop,
  and `python -m benchmarks.speed.device_restore` compares a restore with DCP's and with a raw copy.
