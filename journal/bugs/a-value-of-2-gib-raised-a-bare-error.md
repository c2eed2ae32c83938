# A plain value of 2 GiB raised a bare error

An independent tester found this with a replay buffer that was given as `bytes`.

**How it showed.** The save raised "data type 'V2415919104' not understood", and at 5 GiB an `EncodeError`. Neither named the value.

**Cause.** A packed value is one item of a NumPy array, which must have less than 2 GiB. Padding, and a `PerRank`'s room to vary, took values from 1.6 GiB on over that limit too.

**Fix.** Both stop at the limit. A larger value is refused by its name, with the advice to give it as an array.

**Test.** `tests/unit/test_large_values.py`.

**Cost.** There is none.
