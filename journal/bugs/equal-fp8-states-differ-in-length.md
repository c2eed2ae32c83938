# Equal FP8 states failed a save when their pickles differed in length

The developers knew of it and took it for rare. CI then met it by chance.

**How it showed.** `test_equal_states_on_two_ranks_are_saved` failed once: "it is uint8 of shape (625,) on rank 0, but uint8 of shape (627,) on rank 1".

**Cause.** PyTorch writes each tensor's address twice into a pickle, in decimal. On Linux the main heap has addresses of 14 digits, and other threads' heaps have 15. A thread can be handed memory that another has freed, so two equal states can differ in length. The ranks already compared a digest in the pickle's place, but the plan required one shape for each name.

**Fix.** The adapter marks such a pickle's box with `ANY_SHAPE`. If all boxes of two tensors of one name have that mark, the plan takes the tensor of the lower rank. The digests are compared as before. Only saves that used to fail take the new path.

| Option | Why not |
|---|---|
| Give the test equal addresses | A job's saves would still fail by chance. |
| Write addresses of one width into the pickle | A restore would give bytes that no rank had passed. |
| Store the pickle as a plain value | It changes how every such state is stored and exported, also where the save works. |
| Let every tensor in `may_differ` differ in shape | Such a step would commit, and a rank could not restore it. Extra state is restored in any shape. |

**Test.** `tests/integration/torch/test_fp8_addresses.py` sets the addresses. Without the fix it fails each time, with the same message. The test that failed by chance is unchanged.

**Cost.** No stored format changes. A layout's `may_differ` has one more value.
