# An object is restored only in part on a rank that saved `None` in its place

Found by an independent tester.

**How it showed.** Rank 0 saved an average of the weights, and rank 1 saved `None` under that name. The restart had the object on both ranks. Rank 1 got the saved count and none of the saved tensors, with no warning. Before [the fix for uneven objects](a-dict-on-one-rank-and-none-on-another.md) that rank raised.

**Cause.** The rank saved a leaf of that name, so `Saved.is_of_other_ranks` lets it keep its own tree, which has no form for the object. The object is then filled by name from the other rank's entries, only where it has keys. `Saved.is_entry_of_others` hides the rest from `Rebuilder.passed_over`.

That method also takes a rank's own `Keyed` value for another's, if another rank saved `None` under that name. A state with no place for it then loses it without the warning that it got before.

**Fix.** An entry below a rank's leaf is not another's if the state has a branch in that place, or if the leaf is noted as placed, as a `Keyed` is. Both cases raise or warn again. The tester wrote this patch, and a developer read it.

**Test.** `tests/integration/torch/test_changed_objects.py` failed before the fix.
