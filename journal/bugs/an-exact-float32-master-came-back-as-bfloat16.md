# A float32 master that was exact in bfloat16 came back as that

An independent tester found it, while trying to break the rule that an optimizer's own conversions stand.

**How it showed.** An optimizer's `state_dict()` converted its entries to float32, which they were already. An entry that lost nothing in torch's cast came back as bfloat16, and its neighbours as float32.

**Cause.** The load leaves an entry cast if the optimizer would then save just what it was given, and it judged each entry alone.

**Fix.** If any entry that the optimizer converts to a dtype has lost something in the cast, it works in that dtype, and all such entries get it back.

**Test.** The last test of `tests/integration/torch/test_converting_optimizers.py`.

**Cost.** None.

**Still open.** If all entries are exact, as they may be before the first step, they still come back as bfloat16, as from a file. That test shows it, as an expected failure. Such a checkpoint is the same as that of an optimizer which works in bfloat16 and saves in float32.

**Likely rule.** Have the save note the dtype of each entry in `optimizer.state`.
