# A bucket that throttled all uploads cost a held snapshot

**Who found it.** An independent tester, on real processes.

**How it showed.** A bucket answered 503 to all writes under `saves/`, while reads and records worked. After five minutes the restart got the last commit.

**Cause.** An upload that got no answer was taken for its host's fault.

**Fix.** Such time counts only while `Keeper.takes_bytes`. In a folder or a bucket, the leader finds that out by storing a segment beside the upload, as large as the hosts' largest and through the same writer. A refused key still counts by itself, since the leader may share it while the restart has a new one.

The first probe had 4 kB. So storage that took small files and failed all large ones still passed for the hosts' fault.

**Tests.** `tests/simulation/cases/test_throttled_uploads.py`, and `test_a_bucket_that_fails_all_uploads_costs_no_snapshot` in `test_misjudged_holders.py`.

**Cost.** An orphan of one segment every 30 s, while somebody waits for an upload that fails or stands still and the storage takes the probe. It goes with that try.
