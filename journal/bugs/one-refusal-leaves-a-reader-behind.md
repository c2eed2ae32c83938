# One refused write leaves a reader on old steps for good

**Open.** An independent tester found it on real processes, with a proxy before MinIO.

**How it shows.** A job has committed step 1 and holds later ones. A reader with a full key joins on another host, and the PUT of its proof is refused once. Over the next 14 s on sound storage, `restore("held")` gives 1, 1 and 1 with a warning, while 51, 52 and 53 are held. Its `keep` says that the bucket "is read-only". The manual allows this only while the storage is full.
It struck 2 of 2 times with 507, and 1 of 1 with a 400. A 503 is tried again, and does no harm.

**Cause,** by reading. `Follower._find` turns to `_host_privately` at any error in `_MAY_NOT_WRITE`, and `_has_joined_privately` keeps it there, since no other coordinator knows of its launch.

**Test,** expected to fail. `test_a_reader_that_joined_on_full_storage_sees_snapshots_once_there_is_room` in `tests/simulation/cases/test_refused_writes.py`.
