# `status` said that all was well while no save had room

**How it showed.** The review of 9c4015d found it. With 119 MiB free, saves of 100 MiB failed, and `status` exited with 0.

**Cause.** The leader compared the room with the checkpoint's size without parity.

**Fix.** It counts the parity, by the code of the last checkpoint's manifest. The estimate still looks only at the newest checkpoint of all runs, and
at the sum of the disks.

**Test.** `tests/simulation/cases/test_told_the_truth.py::test_status_counts_the_parity_of_the_next_save`.

**Cost.** `status` can exit with 9 while a save with less parity would still fit.
