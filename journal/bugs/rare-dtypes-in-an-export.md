# Rare dtypes did not survive an export to DCP

**How it showed.** A tester of the clients found that `export --format dcp` raised a bare TypeError for an array of int4, and that `import` called a plain value with float8_e4m3fnuz or int4 damaged. A trial of every dtype then found that a big-endian array within a plain value came back with the right numbers, but as little-endian.

**Cause.** PyTorch has names for dtypes that it cannot write. The unpickler's list had only three of the types of ml_dtypes. NumPy converts the byte order as it unpickles.

**Fix.** The export tries each dtype, and pickles each value, before it writes any file, and refuses by name what PyTorch cannot write. The unpickler allows every scalar type of ml_dtypes, and keeps the byte order.

**Test.** `tests/integration/admin/test_transfer_dtypes.py` takes every dtype of NumPy, ml_dtypes and PyTorch through both formats, as an array and within a plain value.
`test_honest_arrays_come_back_as_they_were` in `tests/integration/security/test_forged_arrays.py` compared with Python's own unpickler, which converts the byte order. It now compares with the arrays that were pickled, with the same assertion.

**Cost.** None.
