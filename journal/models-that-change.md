# Experts as views, converted names and new parameters

An independent tester took ordinary models from public reports, and three kinds were refused. `tests/integration/torch/test_changed_models.py` has them all.

## One expert on each rank

A module trains one stacked weight, and saves each of the rank's experts as a view. An optimizer's parameter was named after any entry with the same storage, offset and local number of items. A rank's only expert has all three, so each rank stored its part of the moments under another name, and every save failed.

An entry now names a parameter only if it also has as many items on other ranks. Otherwise the parameter goes by its name in the module, as it did with two experts on a rank.

That was not enough for a change of layout. A moment is made like its parameter if the two lay alike at the save, and a parameter that is no entry had no note of where it lay. I weighed two guesses, "always like the parameter" and "like it if the world size has changed". The first would shard the plain state of an optimizer that keeps one, and the second misses a new mesh of the same size. So the save now notes such parameters too.

A stacked weight that is a plain tensor says nothing of its place. With several experts on a rank, its moments still fail the save as copies that differ.

## Names that loading code converts

A module asked only for the keys that it has, so a hook such as `weight_norm`'s never saw the old names. Now, where loading code has a key that was not saved, it also gets what was saved under it with other keys (`torch/conversions.py`). Both conditions are needed. Without the first, each stage of a pipeline with a hook at its root would read all other stages' layers from an import.

- Leaving a key out would be silent under `strict=False`. So a last hook raises if the module's own hooks have not made it.
- A hook makes whole tensors, which torch cannot copy into a sharded weight. The same last hook takes the rank's part.
- With `missing="skip"` the fresh value stays in the state that the hooks get, since other loading code may read it. It is then reported as missing even if a hook replaces it.

Buffers that change their shape needed no change: their loading code already got new tensors. The tests now show that for `FakeQuantize`, also from DCP's backend into DDP and FSDP2.

## New parameters

With `missing="skip"`, a parameter that no saved group names keeps its fresh state. That is allowed only if every saved parameter has a name, since otherwise it could be an old one. A group with only new parameters keeps its options and its items in the scheduler, and does not take those of the saved group with its number.

Under `ZeroRedundancyOptimizer` a rank may hold only the new parameter of an old group. It would have kept the fresh rate while the other ranks got the saved one, so the groups are matched by the parameters of all ranks.

## A dense model becomes a mixture of experts

`rename` gives a saved name one new name, so it cannot copy a weight to several experts. Restoring a whole dense model beside the new one needs twice the memory, and a branch in the program for restarts. A loading hook needs neither, so [the recipe](../docs/recipes.md#a-dense-model-becomes-a-mixture-of-experts) uses that with the two changes above.
