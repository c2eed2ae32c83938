# A lost plan made a restore return wrong bytes

This covers `agent_drops_a_plan` and `worker_ignores_a_plan`, which the review of 9c4015d found.

**How it showed.** With a few free descriptors in the agent or in a worker, a restore of several rounds returned its step, and up to 75% of the items were wrong.

**Cause.** The agent swallowed the error of a plan that it could not send, and went on. A worker skipped a plan whose window the kernel had dropped.
The worker then applied the previous plan to the new blocks, and nothing checked that everything had been filled.

**Fix.**

- An agent that cannot send a message sends no later one. It hangs up, and the worker connects again and resumes.
- Plans are numbered. Each batch of blocks names its plan, and the last message names the last plan. The worker raises on any gap.
- The worker counts the bytes of every box from the plans and the batches (`worker/receipts.py`), and raises unless each count is exact.
  A new agent may repeat bytes, so its plans are counted from nothing. They name what they leave out, and the worker checks that it has copied that.
- Only the first plan carries the window, and one that lacks it is an error. A long message whose descriptor was dropped is an error too.
  It needs one descriptor at each end, where it needed two.

**Tests.** `tests/unit/test_receipts.py` and `tests/integration/restore/test_shortages.py`. The helper `restore_in_memory` in `test_planner.py` and the simulator's worker
now pass the plans' numbers on. None of their checks has changed, and every restore in them is now counted as well.

**Cost.** The messages between worker and agent have changed. The count is one more pass over each plan's pieces.
