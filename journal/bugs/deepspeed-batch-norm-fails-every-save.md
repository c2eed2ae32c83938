# A batch norm failed every save under ZeRO

An independent tester found this on real processes.

**How it showed.** Each save failed because the ranks' copies of the statistics differed. DeepSpeed's own files worked.

**Cause.** DeepSpeed never brings buffers into step, and the adapter saved them as copies that must agree.

**Fix.** It does as DeepSpeed does. Rank 0's buffers are the model's, and under stage 3 each rank also gets its own back.

**Test.** The cases "batch-norm" in `tests/trainers/deepspeed_differential.py`.

**Cost.** An engine's buffers are no longer compared. Under stage 3 they are stored once more for each rank.
