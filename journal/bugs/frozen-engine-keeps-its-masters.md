# After `gc.freeze()`, the first step undoes a restore of only the weights

An independent tester of the fixes found this.

**How it showed.** The losses after such a restore were 0.004, 3.684 and 3.316.

**Cause.** [The refresh of masters](first-step-undoes-restored-weights.md) searches the process for engines, and Python lists no frozen object. Megatron's uses the same search.

**It is open.** Under ZeRO a parameter leads to its own master, so a restore into the module itself needs no search. A `state_dict()` has no such parameters.

**Test.** `test_masters_follow_their_weights_after_gc_freeze` in `tests/trainers/test_differential.py` is expected to fail.
