# On another layout, every rank got one rank's plain values

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

A reader of the documents found this, and an independent tester showed it for schedulers.

**How it showed.** Two stages with decays of their own changed ranks, and each went on with the other's. On another world size, all ranks got one rank's place in the data. Only the save had warned, and it said falsely that one copy was saved.

**Cause.** Each rank saves its own copy of an object's plain values, but a restore read only the entry of its own number, or none.

**Fix.** A rank that has another role or world size reads all ranks' entries (`state/roles.py`). It takes the value of the ranks that saved its arrays. If those disagree, the restore is refused before it fills anything (`torch/differing.py`).

- A loader's values do not follow the layers. They stay with the rank's number, and on another world size all ranks must agree.
- On the same world size, an object of an unknown class could belong to the number or to the layers, so those two must agree. On another size it follows the layers only if several ranks had those, since each rank may have had experts and data of its own.
- A scheduler's first rates follow the groups, and the seed that torchdata draws for its workers may be any rank's.
- `may_differ` accepts one rank's value. A `read_only` Checkpointer only warns, since an evaluator seldom has the job's size.

Matching only the ranks that saved all of the reader's arrays failed: one array that only rank 0 had saved made its values pass for everybody's.

An unflattened `get_state_dict` within an object is now refused on another split of a pipeline. On 2221d449 that restore returned, and left one stage's optimizer with no learning rate. The flattened form resumes on both.

`dcp.load` gives one rank's values on another world size, as DCP does.

**Test.** `test_a_stage_that_has_moved_to_another_rank_keeps_its_schedule` and the two tests after it, in `tests/integration/torch/test_new_splits.py`.

**Cost.** On another layout, each rank fetches the plain values of all ranks, as for a `PerRank` that merges. That was not measured on a large job. A resized job whose objects have a harmless difference, such as a timer, now needs `may_differ`.
