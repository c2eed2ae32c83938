# A small pickle could ask for any amount of memory

**How it showed.** A reader of [the fix for crashes](pickle-crashes-the-process.md) found it. A few bytes could end `import --trust-pickle`, or a job that restored them as a loader's state or as Transformer Engine's. They used `bytes(n)`, codecs that double a string, many copies of one object, a tensor whose stride is 0, or a compressed archive. That broke P105.

**Cause.** The list of names said nothing of what a call may cost.

**Fix.** A pickle has an allowance of 256 MiB, and 256 bytes for each of its own (`torch/dcp/allowance.py`). Pickles within it share that, and so do all values of an imported folder.
- Each call and each `__setstate__` is charged beforehand for all that it could walk through. A storage is charged for its length, and an archive for its records' full sizes.
- `bytes`, `bytearray`, `str` and `encode` may only be called as a pickler calls them. A tensor must fit its storage, and no array may be written by index.
- `import` charges a value for the size that it would have as a plain value. An imported tensor is now read by the same unpickler, where PyTorch's own allowed `bytearray(n)`.

A tensor whose stride is 0 costs nothing until something would walk through it, so a loader's state may have one of any size. The charges are estimates, and the real memory can be some ten times as much. Classes that the program has declared safe are not charged.

**Tests.** The last five in `tests/integration/security/test_hostile_pickles.py`. `test_a_small_pickle_cannot_ask_for_much_memory` was the expected failure, and `test_a_sound_state_of_any_size_pays_for_itself` has sound states with next to no free allowance.

**Cost.** Metadata takes about half as long again to read. `import` refuses by name a value or a tensor whose repeats or strides make it larger than the allowance.
