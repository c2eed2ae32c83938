# A cycled stream repeated only its tail

An independent tester found this, and a developer found the epoch's late end.

**How it showed.** A job had two Hugging Face streams in `StatefulDataLoader`s, and Lightning cycled the shorter. In a resumed epoch, each cycle began at the saved place. If that was the stream's end, the epoch ended at once. If the shorter had been cycled before the save, the epoch could outlast the longer.

**Cause.** Such a stream applies a loaded state at every `iter`. The adapter [took that state away](lightning-hugging-face-epochs-are-short.md) only for the next epoch, but Lightning's cycling calls `iter` by itself. Lightning also does not save which loaders have ended once.

**Fix.** The stream forgets the state when its own resumed pass ends. A `StatefulDataLoader` whose pass has given fewer batches than the epoch has trained on counts as having ended once.

**Still open.** A loader of the program's own has no such count, so the adapter cannot tell whether it has been cycled.

**Test.** `tests/trainers/test_lightning_cycles.py`.

**Cost.** The persistent workers of a cycled stream start once more after a resume.
