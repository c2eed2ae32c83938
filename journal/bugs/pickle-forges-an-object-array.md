# A pickle can have its bytes taken for pointers

**How it showed.** `import --trust-pickle` of a forged DCP folder died of SIGSEGV at an address that the folder chose. The state of torchtitan's loader goes through the same list of names. A tester of the fixes to the servers found it.

**Cause.** `numpy.dtype` is on the list, and its `__setstate__` takes any flags. An array of an object dtype whose flags deny that it holds objects is filled with raw bytes.

**Fix.** A pickle no longer sets a dtype's state. We make the dtype that the state describes with NumPy's constructor, and refuse a state that such a dtype would not have. An array is filled only once, and only with as many objects as its shape has, which NumPy does not check either.
A second reader broke the first version in two ways, with a shape whose product wraps round and with a scalar that is read from an empty array. Both are refused now.
That reader and the next found [more ways to crash the process](pickle-crashes-the-process.md).

**Test.** `tests/integration/security/test_forged_arrays.py`.

**Cost.** Only Python's slow unpickler shows a state before it is set, so a loader's state and an imported folder's plain values are read more slowly.
A scalar with objects in it is refused, and a dtype's own metadata is dropped. At first a dtype with titles was refused too, which 9c4015d had read. A tester saw that, and `test_a_dtype_keeps_its_titles` shows the fix.
