# Transformers and Lightning stand still while the store is out

[Routine saves now give way](../trainers-in-an-outage.md), and only a best or a final one waits. The rest of this page is from before that.

While the store is out, a save of the Transformers or the Lightning adapter waits for the one before it, and the training stands still.

**Who found it.** An independent tester.

**How it showed.** The store's folder went away for 5 s. Both trainers stayed in their second save until it was back, as their stacks showed.

**Cause.** Neither trainer asks whether a save was skipped, so the adapters call `wait` before each.

**Why it is open.** A save can be skipped, kept or waited for. A skipped one leaves a path or a best step that names nothing, which is a loss. Each kept one takes a checkpoint's memory, so any bound only puts the wait off by a few saves. Neither was built.

**Test.** `test_the_training_goes_on_while_the_store_is_out` in `tests/trainers/test_saving_in_an_outage.py`, as a strict expected failure.

## The verdict of a second reader

**This is a proof only for an outage without end.** The one that showed the bug lasted 5 s, and a rank has three arenas. An adapter could keep a second save in a free arena, and wait only when there is none. The bug stays open.
