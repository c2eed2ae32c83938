# A job that sent slowly held all of a node's buffers

**How it showed.** The review of 9c4015d found it. 64 puts that each sent a byte in five seconds stopped every run's saves.

**Cause.** A permit expired, but its buffer did not. A trickle also passed for a slow link, and so made later permits longer and longer.

**Fix.** A transfer below 16 KiB/s lengthens no permit. After 10 s its connection is cut, if all buffers are lent and the disk is not to blame. A job
that keeps opening connections can still keep others waiting, as docs/security.md says. The stand-ins for a connection in test_links.py and in the
simulator have gained `bytes_moved`, and no check has changed.

**Test.** `tests/integration/security/test_floods.py::test_a_transfer_that_crawls_loses_its_buffer_only_if_there_is_no_other`.
The review's script now passes with "0 puts have a buffer", because a node refuses its puts for their lack of a write key. So it proves nothing any more.
This test does hold a buffer, which it takes from the node's `AdmissionControl` over a real socket. Its case with one buffer fails if the watch is taken out, and its case with two fails if the watch cuts without need.

**Cost.** One more system call for each transfer.
