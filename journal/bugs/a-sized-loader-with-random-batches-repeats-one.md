# A loader with a length and random batches repeats one under Lightning

> **Replaced in part.** These cases are now judged by [one comparison with Lightning's own files](../lightning-beside-its-files.md).

**This is open.** A developer found it while comparing loaders with the release.

**How it shows.** The user's own loader has four batches, and counts after its `yield`. A job that stops after two and resumes trains on 0, 1, 1 and 2. The release and Lightning's own files do the same.

**Cause.** The loader's state names the batch that it gave last, so that one comes again. Lightning then ends the epoch by the length. No fix has been tried.

**Test,** expected to fail. `test_a_lagging_loader_with_a_length_and_random_batches_resumes_within_an_epoch`.
