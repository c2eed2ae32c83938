# Under DDP in subgroups, one group's buffers replaced another's

**How it showed.** A tester of the clients ran two stages of a pipeline, each under DDP in its own group, with a buffer of one name. The save committed, and the second stage got the first one's value back.

**Cause.** DDP's buffers were allowed to differ among all ranks, although DDP makes them equal only within its group.

**Fix.** If DDP's group lacks some of the Checkpointer's ranks, its first rank saves a digest beside each such buffer, unless `may_differ` names it. Digests that differ fail the save. All ranks still give the buffers, so ranks that use names of their own lose nothing. The digest has the key of an outline, so no restore misses it, and `export` leaves it out.

**Test.** `test_one_group_s_buffers_do_not_replace_another_s` in `tests/integration/torch/test_torch_ddp.py`.

**Cost.** Those first ranks copy and hash the buffers within each call to save. There is no check of buffers that are DTensors, sparse, quantized or extra state, nor if the Checkpointer's ranks are not those of its process group.

**A regression.** A tester of the fix wrapped a model anew over all ranks and kept the older wrapper, and every save failed. Buffers now get no digest if the state has a wrapper over all ranks. If it has only the module, delete the older wrapper or use `may_differ`.
