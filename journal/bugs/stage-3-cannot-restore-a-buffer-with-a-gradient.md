# Stage 3 cannot restore a buffer that requires a gradient

Found by an independent tester.

**How it showed.** The restore of an engine raised `RuntimeError`, since its module had a buffer with `requires_grad`. The release restores it.

**Cause.** `EngineState.load` in `deepspeed/engine.py` copies the values of each rank into the buffer without detaching it.

**Fix.** It detaches both.

**Test.** `tests/trainers/test_deepspeed_buffers.py` failed before the fix.
