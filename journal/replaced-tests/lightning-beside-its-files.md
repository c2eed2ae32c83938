# One comparison in place of the tests of single loaders

`test_lightning_places.py` replaces `test_lightning_streams.py`, `test_lightning_loaders.py`, the second half of `test_lightning_differential.py` and `test_a_save_on_an_exception_loses_no_batch`. Their loaders are in `lightning_loaders.py`. [The journal](../lightning-beside-its-files.md) has the reasons.

| Old check | New check | Can a broken promise pass now? |
|---|---|---|
| A loader is exact from one kind of save. | Every loader is tried from nine kinds, and the inexact ones are listed. Cases with more stops or other options are in `EXACT_TOO`. | No, but see the next row. |
| A loader with a state is exact from a snapshot between epochs. | That snapshot now comes a step later, and is compared with Lightning's file of that step. A `fit`'s last snapshot is compared with its file of the epoch's end. | Not under today's promise. The cases "set up by a hook", "opened by a hook" and "own with its epoch" were exact from the old snapshot, and are as wrong as the file from the new one. |
| Jobs with snapshots stop after 3, 1, 1 and 1 batches, or after each of five. | They stop after 3, 1, 2 and 1, or 1, 1, 1 and 2, since no snapshot follows the fourth batch if a loader has a state. A snapshot's job may train one batch again. | No. A separate test says which step an epoch's snapshot has. |
| Expected failures said that a resume was inexact. | It must still be inexact, Lightning's files must be too, and they must lose or repeat at least as many rows. | No. The old ones passed with any wrong batches. |
| A file that was saved after `fit` is exact for a plain loader, and an expected failure for a stream. | The same for the plain one. Five others must do no worse than without Shardline. | No. |

All jobs of one case now share a process, and the last one saves nothing. The cases with several stops cover saves after a resume. The epochs of the streams that a hook tells their epoch have four batches, and not twelve.

Two other expected failures became comparisons in the same way. Accelerate's dispatching loader must give the rows that it gives after `torch.save`. torchtitan's count of tokens from an imported or older step must equal the one from its own files. The old tests passed with any wrong value, and their controls remain.
