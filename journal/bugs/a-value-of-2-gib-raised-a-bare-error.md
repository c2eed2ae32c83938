# A plain value of 2 GiB raised a bare error

An independent tester found this with a replay buffer that was given as `bytes`.

**How it showed.** The save raised "data type 'V2415919104' not understood", and at 5 GiB an `EncodeError`. Neither named the value.

**Cause.** A save wrapped a packed value as one item of a NumPy array, which must have less than 2 GiB. Padding, and a `PerRank`'s room to vary, took values from 1.6 GiB on over that limit too.

**Fix.** The copy needs only the value's address, so it is no longer wrapped so. Values of 2,200 MiB were then saved and restored, by themselves and in a `PerRank`. A single string, bytes or array of 4 GiB cannot be packed, and is refused by its name.

The first fix refused every value of 2 GiB. That would have stopped long tuples of strings, which take another path and were saved already.

**Test.** `tests/unit/test_large_values.py`.

**Cost.** There is none.
