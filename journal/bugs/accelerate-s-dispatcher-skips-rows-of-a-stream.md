# Accelerate's dispatching loader skips rows of a stream at a resume

Found by an independent tester.

**How it showed.** Accelerate prepared a stateful loader over a Hugging Face stream on two ranks. The job saved after row 35, and resumed at row 42. `torch.save` and `torch.load` of each rank's state do the same. Before [the fix for uneven objects](a-dict-on-one-rank-and-none-on-another.md) this restore raised, but a stream of the program's own lost the same rows. With `dispatch_batches=False` no row is lost.

**Cause.** Accelerate's dispatcher takes the loader's state after it has fetched ahead. It corrects the counts in that state, but not the stream's own place.

**Test.** `tests/trainers/test_accelerate_streams.py` shows that we equal `torch.save`. The fault is Accelerate's.
