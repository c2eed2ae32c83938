# A search of the process could still give another thread a SystemError

**Found** by CI, once. Two ranks that were threads saved a numbered `optimizer.state_dict()`, and one save failed with "bad argument to internal function" from Python's tuples. Any thread of a trainer could have got that error.

**Cause.** [The earlier fix](search-crashes-another-thread.md) kept the search in C, so that no thread would run while it held a tuple that is still being built. Two things in it could run Python code all the same. `tee` allocates, which can set off a collection with its callbacks and finalizers. And a set of classes calls the `__hash__` of a metaclass. Which of the two struck in CI is not known.

**Fix.** The search compares the addresses of the classes, and fills, searches and empties one list without allocating anything that the collector counts. It is still a single pass.

**Test.** `tests/unit/test_instances.py` fails for either cause alone.
