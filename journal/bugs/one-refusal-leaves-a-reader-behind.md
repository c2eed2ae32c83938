# One refused write left a reader on old steps for good

An independent tester found it on real processes, with a proxy before MinIO. It is fixed for a reader of one rank, and for the `keep` of any. **The restores of one of several ranks are open.**

**How it showed.** A job had committed step 1 and held later ones. A reader joined on another host, and the PUT of its proof was refused once. Over the next 14 s on sound storage, `restore("held")` gave step 1 with a warning, while 51 to 53 were held. Its `keep` said that the bucket "is read-only".

**Cause.** The launch turned to a private coordinator and stayed there, since no other knew of it.

**Fix.** [Any coordinator now lets such a reader begin again.](a-lone-reader-is-forgotten.md) So before each restore or `keep`, its agent tries a write, and looks for the leader if that succeeds. It tries only once for each, since full storage may take a proof and refuse a record.

A rank of a larger reader opens a launch of one rank for each `keep`, since that needs no agreement.

**What is open.** The ranks of a larger reader have each joined as a launch of their own. They cannot know whether all the others may write by now, and the record has no room for thousands of launches. They would have to join anew together. The reverse case needs the same: an open reader of several ranks raises once the storage has filled, since its ranks agree on a step through the record.

Four ways were thought through, and not built.

| Option | Why not |
|---|---|
| Each rank looks for the leader by itself, as a reader of one rank does | Rank 0 may then choose a snapshot that another rank cannot get, and a restore that gave a commit would raise. |
| An open reader turns to reading apart when the storage fills | If room comes and goes, only some hosts turn. Those then wait in `choice_of_rank_0` for ranks that never call it. |
| A refused rank reads a named step alone, if that was saved only once | A slower rank may get its pin once there is room, and after a job has saved the step again. An error would become a mix of two saves. |
| The ranks' common coordinator keeps a refused pin in its memory | If it dies after answering some ranks, its successor can give the others a later step. An error would become two steps in one restore. |

**Tests.** `test_a_reader_that_joined_on_full_storage_sees_snapshots_once_there_is_room` in `tests/simulation/cases/test_refused_writes.py`, and one for `keep` in `test_readers_apart.py`. For two ranks, `test_an_open_reader_restores_once_the_storage_has_filled` there and `test_they_see_a_held_snapshot` in `tests/integration/hosted/test_full_for_a_while.py` are expected to fail. That file also has `test_they_can_keep_a_step`.

**Cost.** A reader with a read-only key makes one refused request for each restore.
