# Three states committed and could not be restored

This covers three faults, which the property test over random states found.

**How it showed.** A NumPy state with a plain value beside a `PerRank` in a tuple was refused as read-only. A `defaultdict` named `a` was refused for the entries of a sibling named `a.b`. A PyTorch dict with the keys `0` and `"0"` raised `KeyError`.

**Cause.** A tuple that is walked like a list cannot be set, and the other two took a dotted name for one place in the state.

**Fix.** The restore puts a new tuple in the old one's place. A name that the state asks for anywhere does not count as lacking. A branch is known by its identity as well as its name, and two objects of one name are refused at the save.

**Tests.** `tests/integration/restore/test_random_states.py` saves random nested states through the NumPy and PyTorch Checkpointers, from a fixed seed. It restores each into a state of the same form, and into one whose arrays are shared or whose containers are short. The last part of `test_nothing_in_silence.py` has the three cases.

**Cost.** None.
