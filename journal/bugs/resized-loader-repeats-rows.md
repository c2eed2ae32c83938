# A loader goes on at another place on another world size

This is open. On another world size every rank's loader gets one rank's place, so the job can repeat or miss rows.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Two ranks read 16 of 48 rows. One rank resumed, and read rows 8 to 15 again.

**Cause.** The loader's place counts one rank's rows, and is restored as a plain value that nothing converts.

**Test.** `test_a_resumed_job_reads_each_row_of_its_epoch_once` in `tests/trainers/test_resized_loaders.py`, as a strict expected failure.
