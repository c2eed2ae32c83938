# A node's passing shortage was reported as lost data

The review of 9c4015d found this, as `intact_step_reported_as_lost`.

**How it showed.** Two of three nodes could not map a buffer for 6 s. `restore` raised `DataLossError` for an intact step, and the documents then tell the program to go back a step.

**Cause.** `SegmentReader.read` took every error but `UnavailableError` for a lost fragment. A node also reported a shortage of descriptors or memory as a `DiskError`.

**Fix.** Only a node's word that the fragment is missing, cut short or unreadable counts as a loss. A node reports a shortage as `UnavailableError`.

**Test.** `tests/unit/test_loss_of_data.py`.

**Cost.** A restore that needs a node whose trouble lasts now waits for its `timeout`, and then raises `UnavailableError` with that node's error.

**Tests that changed.** Two tests of `Disk.inspect` under a shortage now require `UnavailableError`. That in `test_node.py` had required the answer "not intact", which was the bug of `verify`,
and it still checks that nothing is marked as damaged. That in `test_ailing_disk.py` had required `DiskError`, which a reader takes for a loss.
