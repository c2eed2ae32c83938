# A load hook's look was refused for an option that differed by rank

An independent tester found it, while trying to break [the fix for Lightning's hooks](lightning-s-hooks-saw-no-optimizer-states.md).

**How it showed.** The job resumed on the same two ranks, and raised once its load hook read `optimizer_states`.

**Cause.** The hook's state is read through a launch of one rank, which is another world size.

**Fix.** That read takes any rank's copy, as a file has the first rank's. If the hook changes nothing, each rank still gets its own.

**Test.** `WithOwnOption` in `tests/trainers/test_lightning_optimizer_hooks.py`.

**Cost.** None.
