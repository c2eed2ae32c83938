# A pickle with only allowed names crashed the process

**How it showed.** A tuple that is nested a million times crashed `import --trust-pickle`, and a torchtitan job that restored it as its loader's state. The second reader of [the first fix](pickle-forges-an-object-array.md) found it. The next reader found these:
- Nested deques crash the process when they are freed, and a tuple that holds one tuple twice, sixty times over, never finishes hashing.
- `UntypedStorage(16, allocator=0x41414141)` was allowed, and PyTorch calls through that address. The process died of SIGSEGV.
- A pickle could set attributes of any class or function on the list, and of a member of an enum, for the whole process.
- An imported tensor, and a tensor in a loader's state, went to PyTorch's `weights_only` unpickler. That has the same nests, and once Megatron is imported it also calls NumPy's constructor of arrays, which takes any bytes for pointers.

**Cause.** The list limited what a pickle may name, and not what it does with those names, or the shape of what it builds.

**Fix.**
- Before anything is built, `Outline` in `torch/dcp/nesting.py` follows the opcodes, and notes which object holds which. It refuses more than 2,000 levels, more than about a thousand million visits, and any change to a class or a function. Refusing afterwards would be too late, since freeing a nest crashes too. Circles are allowed, and all objects that lead to one count as levels.
- The unpickler refuses to call a storage's class, to change a member of an enum, to replace `__dict__` or `__class__`, and to fill an object through a method that the pickle has given it.
- A storage within a state is read by the same unpickler. An imported tensor's pickle is measured, and may name nothing of NumPy's.

**Tests.** `tests/integration/security/test_hostile_pickles.py`, and `test_a_deeply_nested_pickle_does_not_crash_the_process` in `test_forged_arrays.py`, which was an expected failure.

**Cost.** Every pickle is now read twice in Python, and DCP's metadata no longer takes the fast unpickler. The metadata of 100,000 chunks takes 10 to 15 s to read where it took 1.7, and about 200 MiB more meanwhile. A state in which more than 2,000 objects lead to a circle is refused.

A small pickle could also [ask for any amount of memory](small-pickle-asks-for-any-memory.md).
