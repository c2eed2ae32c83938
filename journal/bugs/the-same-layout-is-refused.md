# A restore on the layout that saved it was refused

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

**Who found it.** An independent tester, on real processes.

**How it showed.** Two stages had an object each, with plain values of their own. Rank 0 alone saved a small tensor, and both restored it. Rank 1 raised. No release had this.

**Cause.** [A rank's role](one-ranks-values-for-all.md) is the set of its arrays, so that one tensor passed for a layer of the other stage.

**Fix.** On the same world size, a rank keeps its role if it has all the objects and bare tensors that it saved, and each new array is in no module or optimizer, in no object of a class in which it saved arrays, and under no entry of the state in which it did. The first fix took an array in any object for a layer, and a second tester was refused a meter's tensor. On another world size such a tensor can still cause a refusal, which `may_differ` lifts.

**Test.** `test_a_stage_keeps_its_values_though_it_reads_a_tensor_that_only_another_saved` in `tests/integration/torch/test_new_splits.py`.

**Cost.** A rank that gains a layer under a new entry of the state, as bare tensors or in a wrapper of a new class, keeps its own plain values, as in the release. A module that only another rank saved still counts as a layer, and can cause a refusal.
