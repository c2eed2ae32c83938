# Another mesh of the same size got the old ranks' values

An independent tester found this by resuming four FSDP2 ranks as two replicas of two tensor-parallel ranks.

**How it showed.** Each rank got the place in the data that the rank with its number had saved, so the two halves of one layer read different batches. Nothing warned.

**Cause.** A rank counted as being in its place if it asked for the names that it had saved. Under FSDP2 and tensor parallelism, every rank has every name.

**Fix.** It must also ask for the same boxes. Each rank saves a mark of 8 bytes for each different box that it holds, without the names. So a model has only a few, and a `rename` or a restore of one layer can be judged too. A resized tensor does not count. DTensors must also be split as the tree's notes say, which covers the checkpoints of earlier releases.

One digest for each entry of the state was considered. It cannot judge a part of an entry, and any `rename`, `resize` or new layer would change it.

Lightning's loaders had the same mistake, since their states are a `PerRank`. A step now has the number of data-parallel ranks, and if that has changed they are treated as on another world size. An earlier release's step lacks that number.

The rule then refused a subclass of torchtitan's loader after a change from tensor to pipeline parallelism, though the rank had kept its data-parallel rank. The name of the saved position says whose it is, so the manager now tells the restore that the rank's copy is its own. `tests/trainers/test_torchtitan_loader.py` caught that. A second reader found that no rank can get a wrong position by this. But a subclass's value that depends on the tensor or pipeline rank comes from the rank's old role, as it did in 0.2.0, and no test has one that differs by rank.

**Test.** `tests/integration/torch/test_other_meshes.py` and `tests/trainers/test_lightning_meshes.py`.

**Cost.** The marks are made again only if the boxes change. With 14,400 tensors, the adapter's part of a repeated save took 31 to 34 ms of CPU, against 32 to 35 before, in three alternating runs. A change from DDP to FSDP on the same world size now refuses values that differed, though the ranks may have kept their roles. `may_differ` or `PerRank` gives each its own. In an earlier release's checkpoint, boxes that the program gave as Shards cannot be judged.
