# Five rare values did not come back

This covers `odd_values`, which the review of 9c4015d found.

**How it showed.** An array whose items have no bytes could not be restored. A bfloat16 scalar could be read only where ml_dtypes was loaded. A bfloat16 field came back as raw bytes. `cast` rounded a big-endian int64 and wrapped a date. The fifth is in empty-list-differs-without-a-warning.md.

**Cause.** The restore asked for chunks that were never stored, NumPy describes such fields as raw bytes, and the test of a cast went by the dtype's spelling.

**Fix.** A restore asks for no box of such an array. Reading a value loads ml_dtypes if it names such a type, and fields are described one by one. A cast goes by the dtype's name, and dates and structures may change only their order of bytes.

**Tests.** `tests/integration/restore/test_nothing_in_silence.py`.

**Cost.** A plain value with a bfloat16 or float8 field has a new description, which 9c4015d cannot read.
