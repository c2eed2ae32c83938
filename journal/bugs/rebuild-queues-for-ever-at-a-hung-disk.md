# Requests waited for ever at a hung disk

**How it showed.** A rebuild was queued at a source whose buffers were all stuck in hung reads, and held up every other rebuild on its node (`rebuild_queues_for_ever_at_a_hung_disk`). `verify` and the collector waited in the same way (`verify_hangs_on_a_hung_disk`, `collector_waits_for_a_hung_disk`). The review of 9c4015d found it.

**Cause.** A node sent keepalives for as long as a request waited, whether or not its disk was still working, and the callers have no limit but silence.

**Fix.** A request's keepalives stop once the calls to the disk that it depends on have hung for 20 s, so its caller times out. Hung writes silence no read, and one stuck read silences no other.

**Test.** The three tests on hung disks in `tests/simulation/cases/test_repair_goes_on.py`.

**Cost.** A caller still waits for about 50 s. One call to a disk that takes longer than that now fails its request.
