# A moved stage keeps the rank's schedule for a layer that both stages train

> **Replaced in part.** A restore no longer works out a rank's role. A value that differs [goes to its own rank or group, or is refused](../values-that-differ.md).

Found by an independent tester.

**How it showed.** Two stages had one layer in common. Each had a scheduler with another `step_size`, whose optimizer had only that layer. The stages changed ranks, and each scheduler got the other stage's values without a warning. With each stage's own layer in that optimizer too, both were right. The release does the same. The restore was right for a while between the release and the rule that a scheduler which drives what it did keeps its rank's values.

**Cause.** `DifferingValues._drives_what_it_did` in `torch/differing.py` looks only at the optimizer's parameters. It does not notice that the rank has lost its other layers and now has exactly another rank's.

**Test.** See `test_a_moved_stage_gets_its_schedule_for_a_layer_that_both_stages_train` in `tests/integration/torch/test_mistaken_schedules.py`.

This is open.
