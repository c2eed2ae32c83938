# A rank's tensors do not always tell its stage

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

An independent tester found both cases. They are open, and no fix has been tried.

**How it shows.** Two stages swap ranks and restore only their schedulers. Each gets the other's values, without a warning.

In the second case, two stages of two ranks each have an object whose value differs by stage, and rank 0 alone saves one more tensor. With one rank for each stage, a restore without that tensor is refused on rank 0.

**Cause.** A restore tells a rank's role by its tensors. With none, nothing shows that the stage has moved, so the rank's number decides. In the second case the extra tensor makes two roles of one stage, so `ValuesOfRanks.is_shared` misses that its ranks agreed.

**Test.** One case of each test in `tests/integration/torch/test_unclear_roles.py` is expected to fail.
