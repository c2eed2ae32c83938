# An optimizer that is restored alone keeps its old sharding

Found by an independent tester.

**How it showed.** A job saved its model and optimizer under DDP, and resumed under FSDP2 with one restore for each. The moments came back as plain tensors, and the first step raised. After a change of tensor parallelism they came back on another mesh than their parameters. The release does the same.

**Cause.** Without the model in the state, `Blanks.make` in `torch/blanks.py` has no saved note on the parameter, and takes the present one. That differs from the note on the moment, so the moment is not made like its parameter.

**Test.** `tests/integration/torch/test_lone_optimizers.py` has an expected failure.

This is open.
