# One tensor in another form cost a rank its place

An independent tester found it, while trying to break the rule that a rank is in its place only with the boxes that it saved.

**How it showed.** Values that differed by rank were refused on an unchanged mesh if a teacher was no longer sharded, or if only the module of a ZeRO-3 engine was restored. Release 0.2.0 restored them.

**Cause.** All tensors had to be split as they were saved.

**Fix.** A tensor that is asked for whole shows nothing beside others that are split as they were. Nor do the whole stand-ins for ZeRO-3's weights.

**Test.** The last tests of `tests/integration/torch/test_other_meshes.py` and `tests/trainers/test_deepspeed_renames.py`.

**Cost.** None.

**Still open.** Three scripts that 0.2.0 resumed are refused if a plain value differs by rank: one that restores and only then calls `fully_shard`, one that saves a gathered state and restores it sharded, and one that renames a whole average into a sharded model. Their boxes look like a change between DDP and tensor parallelism, where a rank's old value would be wrong. `may_differ` or `PerRank` gets them through.

**Likely rule.** Record the names of the mesh's dimensions, or the ranks' place in the data, and compare those where one side has only whole tensors.
