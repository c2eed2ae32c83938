# `rm --all` removed the run of a live job that uses DCP

A developer found this.

**How it showed.** A process loaded step 1 through `StorageReader` and lived on, and `rm --all` removed that step.

**Cause.** The writer keeps its launch between saves, but had none before the first.

**Fix.** After a load, rank 0 keeps a read-only launch of one rank until its first `dcp.save` or its exit. `rm --all` knows such a launch by its name, and is refused while that lives.

**Not built.** A launch that may save would make every evaluator look like a restart, and needs the right to write. A pin would keep a whole step for as long as an evaluator lives.

**Test.** `tests/integration/torch/test_dcp_and_rm.py`.

**Cost.** A process's first load of a run joins once more, and its agent stays as long as the process does. An evaluator that has used `dcp.load` also holds `rm --all` up until it exits. A process is seen in only the last eight runs that it loaded.
