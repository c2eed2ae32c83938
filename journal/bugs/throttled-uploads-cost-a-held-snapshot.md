# A bucket that throttled all uploads cost a held snapshot

**Who found it.** An independent tester, on real processes.

**How it showed.** A bucket answered 503 to all writes under `saves/`, while reads and records worked. After five minutes the restart got the last commit.

**Cause.** An upload that got no answer was taken for its host's fault.

**Fix.** Such time counts only while `Keeper.takes_bytes`. In a folder or a bucket, the leader finds that out by storing 4 kB beside the upload. A refused key still counts by itself, since the leader may share it while the restart has a new one.

**Test.** `tests/simulation/cases/test_throttled_uploads.py`.

**Cost.** A small orphan every five seconds, while somebody waits for an upload that fails or stands still. Storage that takes small files and fails all large ones still passes for the hosts' fault.
