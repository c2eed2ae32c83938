# A loader goes on at another place on another world size

On another world size every rank's loader got one rank's place, so the job could repeat or miss rows.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Two ranks read 16 of 48 rows. One rank resumed, and read rows 8 to 15 again.

**Cause.** The loader's place counts one rank's rows, and is restored as a plain value that nothing converts.

**Fix.** The tree notes among how many ranks a `DistributedSampler` dealt the rows, and the restore converts the counts of torchdata's loader (`torch/samplers.py`). It refuses if the new ranks cannot share the rows that were read, or if the state counts batches since a snapshot of the workers.
An earlier checkpoint has no such note. Within a pass it is refused on another world size, if the sampler now spans all ranks. [Places that differed by rank](one-ranks-values-for-all.md) are refused too.

**What cannot be known.** A count that all ranks saved alike in the program's own object may be of steps or of one rank's rows. It comes back unchanged, and so does a loader's `state_dict()` within such an object.

**Test.** `test_a_resumed_job_reads_each_row_of_its_epoch_once` in `tests/trainers/test_resized_loaders.py`, and the test after it.

**Cost.** The note has one more number, which earlier readers ignore.

## The verdict of a second reader

**The proof holds for a bare count. It fails for a loader's `state_dict()` within an object.** That dict has torchdata's own keys, so its counts are known to be a loader's.
The loader could be sought among the object's attributes or in the process, as an optimizer's module is, and its counts converted. If none is found, a restore within a pass on another world size could be refused.
