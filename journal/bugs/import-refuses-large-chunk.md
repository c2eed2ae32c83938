# `import` called a large transposed chunk damaged

**How it showed.** The review of 9c4015d imported a transposed chunk of over 2 GiB.

**Cause.** Linux reads less than 2 GiB in one call, and PyTorch takes a short read for damage.

**Fix.** `_Window.readinto` reads until the buffer is full.

**Test.** `test_a_chunk_is_imported_although_the_system_reads_it_in_parts` in `tests/integration/admin/test_transfer_sources.py`.

**Cost.** None.
