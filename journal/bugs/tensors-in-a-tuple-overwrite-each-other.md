# A tensor within a plain value overwrote another entry

This covers `tensors_in_a_tuple_overwrite_each_other` and `per_rank_under_two_names`, which the review of 9c4015d found.

**How it showed.** With `{"model": model, "best": (model.state_dict(),)}`, the restore gave the model the weights of its best step. Two `PerRank` values with one array both got the last value.

**Cause.** Tensors and arrays within plain values are filled in place after the main read, where no check for aliases saw them. One `PerRank` or one object under two names was not compared either.

**Fix.** `Filled` in `worker/aliases.py` knows the memory that the restore has filled. An array within a plain value is written only outside that. Otherwise it stays if it has the right bytes, and is replaced if not. One `PerRank`, `Keyed` or Stateful object under two names is refused if the saved values differ.

**Tests.** `tests/integration/restore/test_shared_memory.py`.

**Cost.** A restore with such values looks up the address of each array once more.
