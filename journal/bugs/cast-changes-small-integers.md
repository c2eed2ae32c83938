# `cast=True` changed values for ten pairs of dtypes

An independent tester found this.

**How it showed.** `uint4` to `float6_e2m3fn` turned 9 into 7.5, and `bool` to `float8_e8m0fnu` turned False into NaN.

**Cause.** The rule counted the bits of the mantissa. It overlooked formats with a small range, no sign or no zero, and it trusted NumPy for `bool`.

**Fix.** A cast of whole numbers is allowed if it keeps the smallest, zero and the largest. Over 37 dtypes, that refuses just those ten pairs more than before. Floats had the same fault, since a zero or a negative number became NaN in a format without them, and NaN became zero in one without that. Those values now raise.

**Test.** `tests/unit/test_casts.py`.

**Cost.** A cast to a float of one byte reads its source once more.
