# Overlap without guesses

> **Replaced in part.** On a device the clone [is kept between saves](a-kept-clone.md), and has only the parts that the rank writes.

**Problem.** An overlapped save was guarded by tensors' versions, a hook on all optimizers, samples of 16 items, and watched pages ([before](guarding-overlapped-saves.md)).
Each missed something, and each failed open. On a device, in shared memory and under Docker only the sample was left, and the NumPy Checkpointer had no guard.
An operator that grew its output freed the memory under the copy, and the trainer died.

**Rule.** The background copy reads only what cannot change unnoticed: a clone on a device, or pages that the kernel watches. The call copies all else.

## On the host

- **What cannot be watched goes straight to the arena.** Clones would need the state's memory twice wherever `userfaultfd` is forbidden. To block the whole call would let one shared tensor end all overlap.
- **An array's ends are copied, not compared.** They share pages with other memory. A comparison before and after misses a write that is undone, while the copy may have seen it. So each box is cut into a middle and two ends.
- **Only a positive answer counts.** The last scan must report the whole range as registered, present and unwritten. That one test covers writes, errors, unmapping, a new mapping at the same address, and `MADV_DONTNEED`.

Shared pages must be told from private ones at the call. Each figure is the range of three runs on 1 GiB of ordinary pages, on a shared machine.

| Way | ms |
|---|--:|
| Protect only, as before, which cannot tell | 10.9 to 11.4 |
| Have the protecting scan test each page's kind, which leaves the kernel's quick path | 20.6 to 23.5 |
| Read `/proc/self/maps` once, and protect | 12.7 to 14.0 |
| **The same, but protect only pages that are present** | 16.7 to 16.9 |

The third way failed one sound save in a test, while the machine was compacting memory. It did not recur in 15,000 tries, so its cause is inferred from the kernel's source:
a page that is protected during its migration comes back writable, and so looks written. `UFFDIO_WRITEPROTECT` handles such pages, but took 51 to 54 ms.
In the last way such a page is not present, so its array is copied at once. [Huge pages](a-cheap-watch.md) have since made the watch cheap.

| Freed memory | Result |
|---|---|
| Wrap torch's methods, as before | It misses C++, and changes `torch.Tensor` for the whole process. |
| Read by `process_vm_readv` | Not built. Strided boxes and hashes would need a buffer in between. |
| Torch's copy-on-write storages | Not built. The writer gets the new address, which leaves its NumPy views behind. |
| **Catch the fault in the copy loop** | Chosen. The handler is there only during an overlapped copy, and calls the earlier one for other faults. The first version put the earlier one back instead, which races in a process with a JVM. The save then fails, where a wrapped method had waited. |

## On a device

The call concatenates the rank's tensors on the trainer's stream, in one operation, so the stream's order protects the clone.
Room is judged by reserved memory, since trainers reset the peak of allocated memory at each log line. A freed clone stays in the allocator's cache and counts as taken, so cloning at every step needs room for two.

Without room, the call itself waits for the transfer. To have only the stream wait would keep the CPU ahead. But that queues copies into the arena behind kernels that may hang,
and a queued copy cannot be called off at `stall_limit`, after which the arena goes to another save. Nothing here has been measured on a device.

## Which tensors may change at once

A wrong choice can now only fail a save or slow a call. The search of the process took 0.1 s and missed frozen objects.
To watch only known parameters would end overlap for trainers that hold bare tensors. A list of all modules, kept by hooks, would miss deep copies.
So a tensor that shares its storage with an unknown other, as those of a `state_dict()` do, is copied at once, unless an optimizer that we were given has that storage.
The price is that frozen weights in a `state_dict()` on the host no longer overlap.

## What a call copies and what it watches

- Linux watches the pages of each large array until it is copied. Any write fails the save, even one that leaves the values as they were. So does freeing or moving the memory, which does not crash the process.
  For that, the copy handles `SIGSEGV` and `SIGBUS`, and passes on those that are not its own.
- The call itself copies what is not watched: arrays under 64 KiB, those beyond the 4,096 largest runs of neighbours, views that have gaps or run backwards, shared memory, mapped files, pages that were never touched or are being moved, and an array that an earlier call is still copying.
  It also copies each array's two ends, which share their pages with other memory. Changing only those in a declared replica may fail the save for copies that differ.
- After a copy, a background thread has Linux move the watched arrays to huge pages, which changes no address and no byte. That takes a few seconds, once, and makes [later calls cheap](measurements-at-7ec750e9.md#seconds-lost-a-day).
  Until then, or if the machine has no huge page to give, watching adds about 12 ms to the call for each GB. A process opts out with `prctl(PR_SET_THP_DISABLE)`.
