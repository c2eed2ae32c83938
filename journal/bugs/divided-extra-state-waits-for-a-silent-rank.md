# Ranks that had divided extra state got all its keys if a further rank was silent

> **Replaced in part.** Ranks no longer compare what they hold of divided extra state, since [the stored tree](../the-stored-tree.md) says who saved what.

A tester of [the fix for divided extra state](resharded-extra-state-goes-stale.md) found this. **Other roads to the same fault are open.**

**How it showed.** Two of three ranks held one key each, and the third did not fill the model. The two waited a minute, and then got both keys.

**Cause.** When the wait ended, a rank threw away what it had heard.

**Fix.** It goes by what it has heard. Once the parts make up the whole, no further rank could change the answer.

**Test.** `test_a_rank_may_fill_only_other_entries` in `tests/integration/torch/test_extra_state_of_ranks.py`, which was an expected failure.

**Cost.** There is none. The wait stays.

**Simpler rules that we tried and undid.**

- A rank that has some of the saved keys gets only those, as under DCP, and the ranks compare nothing. That needs no process group and no wait. But every dict that had grown since the start lost its later keys in silence, even on one rank, and four tests failed.
- The ranks compare on an unchanged world size too. That divides the keys there. But take a job whose ranks each begin with their own key, and gather the others' as they train. Each of them had committed all the keys, and its plain restart gave it only one.

**Why no rule is right for most of the open roads.** Each has a sound twin that saves the same bytes, and restores into the same fresh states, but needs all the keys.

| The road | Its twin |
|---|---|
| The world size is unchanged. | The job above, which gathers. |
| A rank holds no key. | Its dict begins empty and grows. |
| Another rank holds them all. | One rank begins with all the keys, and the others gain theirs. |
| Some saved key is on no rank. | The dict has gained that key in training. |
| A rank has None for the others' parts. | None is the first value of its own entries. |

To refuse these would stop the twins, which resume today. To give all the keys loses nothing that was committed, and a later save warns if the copies differ. Only the program knows which it is, and `Keyed` is the way to say so.

**The two other roads.** With no process group, the ranks could compare only through the store, which has no such message. The first rule above was the attempt without one.
If one rank first fills another part of the model, the others take that call for its word that it holds no key. They could know better only by waiting until it has left the `pin`, and a sound job with a collective in that block would then stall for a minute. `test_one_rank_may_fill_another_entry_of_the_model_first` is expected to fail.
