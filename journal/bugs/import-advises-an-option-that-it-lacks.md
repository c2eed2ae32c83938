# `import` advised an option that it lacks

A tester of the operator's tools found this by reading.

**How it showed.** The refusal of a value that repeats one large array said to leave it out with `--match`, and so did the README. Only `export` has that option.

**Cause.** The two commands shared one sentence of advice.

**Fix.** The import advises `--exclude`.

**Test.** The first test in `tests/integration/security/test_sound_pickles.py` asked for the wrong advice, and now asks for the right one.
