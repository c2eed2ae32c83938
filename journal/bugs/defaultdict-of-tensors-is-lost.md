# A defaultdict of arrays came back empty

This covers `defaultdict_of_tensors_is_lost` and `defaultdict_of_arrays`, which the review of 9c4015d found.

**How it showed.** A fresh `defaultdict` got none of its saved arrays, with no error and no warning.

**Cause.** `require_saved_keys` looked only at plain values.

**Fix.** It looks at every saved name that the state does not ask for. A `Counter` or `defaultdict` that is the whole state gets a warning, since a state may always be a subset.

**Tests.** `tests/integration/restore/test_nothing_in_silence.py`.

**Cost.** A stage of a pipeline that keeps only its own arrays in a nested `defaultdict` is now refused, as it was for numbers. The error says to use a plain dict.
