# `import` flipped the sign of a conjugate

**How it showed.** The review of 9c4015d imported a DCP folder that held `z.conj()`, in two scripts of this name. Each imaginary part had the wrong sign.

**Cause.** PyTorch saves the original bytes and a flag, and the import streamed the bytes of any contiguous chunk.

**Fix.** A chunk that is a lazy conjugate or negative, or that has another byte order, is read whole through PyTorch. What is read whole, plain values included, now has its CRC checked too.

**Test.** `test_a_lazy_conjugate_or_negative_is_imported_with_its_sign` and `test_damage_is_found_in_what_is_read_whole` in `tests/integration/admin/test_transfer_sources.py`. The byte order has no test.

**Cost.** A chunk that is read whole is read twice, and must fit in memory.
