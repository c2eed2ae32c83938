# After `gc.freeze()`, the first step undid a restore of only the weights

An independent tester found this.

**How it showed.** The losses after such a restore were 0.004, 3.684 and 3.316.

**Cause.** [The refresh of masters](first-step-undoes-restored-weights.md) searches the process for engines, and Python lists no frozen object. Megatron's uses the same search.

**Fix.** If the class is frozen, the search also follows all references from the modules and from the calling thread's variables.

**Not built.** To thaw, search and freeze again would also freeze each engine that was made since, which could then never be freed. A `state_dict()` has no parameters that could lead to their masters.

**Test.** `test_masters_follow_their_weights_after_gc_freeze` in `tests/trainers/test_differential.py`, and `test_a_load_of_only_the_weights_lasts` in `test_megatron.py`.

**Cost.** Such a restore walks through the process's objects, which was not timed. It misses a frozen engine that only another thread's variables lead to.
