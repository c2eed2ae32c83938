# Extra state that only one rank kept came back as None

A tester of the clients found this. Commit 9c4015d did not have it.

**How it showed.** `get_extra_state` gave a dict on rank 0 and None elsewhere. The restore gave rank 0 None too.

**Cause.** Any value under the bare name was taken for the whole extra state, though entries had been saved below it.

**Fix.** A rank that has a dict or a list of tensors there takes those entries.

**Test.** `test_a_dict_comes_back_though_another_rank_has_saved_none` in `tests/integration/torch/test_extra_state_of_ranks.py`.

**Cost.** None. A rank whose fresh value is None still gets None, as under DCP, and warns of the entries that it has passed over.
