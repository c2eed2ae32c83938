# A pickle can have its bytes taken for pointers

**This bug is open.**

**How it showed.** `import --trust-pickle` of a forged DCP folder died of SIGSEGV at an address that the folder chose. The state of torchtitan's loader goes through the same list of names. A tester of the fixes to the servers found it.

**Cause.** `numpy.dtype` is on the list, and its `__setstate__` takes any flags. An array of an object dtype whose flags deny that it holds objects is filled with raw bytes.

**Why it is not fixed.** Python's fast unpickler has no hook for setting a state. So dtypes, arrays and scalars all need stand-ins that are replaced afterwards, or the slow unpickler must be used. There was no time to test either against real trainers' states, and neither was tried.

**Test.** `tests/integration/security/test_forged_arrays.py` is expected to fail.
