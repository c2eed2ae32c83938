# Four states that 9c4015d treated otherwise

> **Replaced in part.** [The stored tree](../the-stored-tree.md) has replaced the outlines.

A tester of the clients suspected these, and tests confirmed them. **Two are open,** and both are loud.

**Extra state of only empty dicts took another rank's form.** An outline's key depends on the names of its leaves, and these had none, so the ranks' outlines collided and each save warned. The key now depends on the form. Ranks with different forms keep their fresh ones.
Ranks that have the same leaves beside different empty dicts still get one rank's form, with that warning. `test_a_rank_keeps_its_own_form_of_empty_dicts` in `tests/integration/torch/test_extra_state_of_ranks.py` shows the fix. An earlier version that reads such a new checkpoint keeps the fresh form.

**Under JAX, the advice for a `defaultdict` did not work.** JAX walks a tuple, so the error now names `Keyed`. The test is `test_the_advice_for_a_defaultdict_that_lacks_a_key_works` in `tests/trainers/test_jax_restoring.py`.

**Open: a `state_dict()` that returns another Stateful object is refused at the save.** Commit 9c4015d saved it, gave the outer object a dict where it had given an object, and never loaded the inner one. Nothing says which the program expects, so the refusal stays. It said that two entries have one name, and now gives the reason.
The tests are the last two in `tests/integration/torch/test_values_in_place_of_branches.py`.

**Open: a `defaultdict` whose keys differ by rank is refused at the restore.** That is the cost of [not losing the keys that one has gained](defaultdict-of-tensors-is-lost.md), since a rank cannot tell those from another rank's. The error says to use a plain dict, which restores the same checkpoint.
`test_ranks_may_have_different_keys_in_a_defaultdict` in `tests/integration/restore/test_nothing_in_silence.py` is expected to fail.
