# A cast to float8 gave NaN

This covers `cast_to_float8_gives_nan`, which the review of 9c4015d found.

**How it showed.** With `cast=True`, a float32 of 500 became NaN in float8_e4m3fn, where PyTorch gives 448.

**Cause.** The conversion of ml_dtypes does not saturate.

**Fix.** In a float8 format with no infinity, a value that is too large becomes the largest one of its sign.

**Tests.** `tests/integration/restore/test_nothing_in_silence.py`.

**Cost.** A cast to float8 makes one more pass.
