# Large replicas that differ can commit

This is open. Declared replicas beyond a rank's first 16 MiB are only sampled, so a save can commit although a few of their items differ.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** One item differed in the second of three replicas of 20 MiB, and the save committed.

**Cause.** Such replicas are [sampled](../comparing-copies.md).

**Test.** `test_one_wrong_item_in_any_of_three_replicas_fails_the_save` in `tests/integration/save/test_sampled_replicas.py`, as a strict expected failure.
