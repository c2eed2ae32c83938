# Arenas were unlocked where the trainer waits

An independent tester found this by tracing the calls to the stand-in for CUDA. Neither it nor the fix has run on a GPU.

**How it showed.** `cudaHostUnregister` ran within a save that had outgrown its arena, and while the program was leaving with an exception. If that call waits for queued kernels, as we expect, a hung collective would hold the save beyond `stall_limit`, and keep the rank from exiting.

**Cause.** An arena was unlocked by whichever thread dropped it.

**Fix.** `worker/save/locking.py` does it on a thread of its own, which keeps the arena mapped until then. A restore still unlocks its window itself, since it has just waited for its stream, and the next restore may lock the same addresses.

**Test.** `test_no_call_waits_for_an_arena_to_be_unlocked` in `tests/integration/torch/test_torch_device.py`.

**Cost.** An outgrown arena's memory comes back a little later. An exit waits up to 5 s for such a thread, since Python would abort if it came back from CUDA during the interpreter's end.
