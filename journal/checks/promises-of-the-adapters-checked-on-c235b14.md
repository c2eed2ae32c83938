# P92 to P101 on commit c235b14
All trials ran on the CPU, with ranks as separate processes, against a store from `shardline up`. A script of the tester's, which is not in this repository, repeats them, except where a sentence says "by hand". It uses the checkout's own shims in `tests/` that make torchtitan and Megatron run without an accelerator. It exits with 1 on c235b14, because its last part runs the finds.

**P92: broke.** A model whose weights are tied by sharing memory does not continue like one that never stopped (parameters_that_share_memory_lose_their_moments.md). Two DDP groups can get one group's buffer (ddp_subgroups_lose_their_buffers.md). The Lightning example can load other weights than were saved under a path (lightning_second_save_replaces_the_step.md). An optimizer in a `PerRank` is rounded (per_rank_optimizer_is_rounded.md), and `cast` misses one that goes by position (cast_skips_an_optimizer_by_position.md). The rest held. I moved a model with uneven rows and its AdamW through FSDP over tensor parallelism, FSDP, HSDP and DDP on 1 to 6 ranks, with equal bytes each time. Fourteen of torch's optimizers, each with two or three of eight schedulers, went on with equal bits after a fresh restore and after a rollback. Some 4,000 random DTensors came back right on other meshes and placements, with and without `cast` and `resize`. Partial, sparse and meta tensors and an unknown object were refused by name. In 127 launches that were killed at random, while agents were killed and nodes and the coordinator were paused, every restore gave one whole step, and none that it had to keep was lost.

**P93: broke.** Of two Parameters that share memory, one gets the other's moments, and its own are never stored (parameters_that_share_memory_lose_their_moments.md). Parameters for which a `state_dict` hook gives copies swap their moments if they change places (hooked_parameters_swap_their_moments.md). Otherwise it held. Each parameter got its own state and options with the order reversed at every restart, and on four different splits into pipeline stages. Fresh optimizers got their moments. A group whose parameters had different saved options was refused.

**P94: held.** I made 18 overlapped saves of a 16 MB layer with fused Adam. Right after each call I ran an optimizer step, an `add_`, a write of one item through `.data` or NumPy, or a forward pass that changed the batch-norm buffers. Each save either had the values of the call, or failed and said that a tensor was changed. Those with `wait_before_step`, and those with only a forward pass, all committed. Accelerators were not checked.

**P95: broke, in a minor way.** A saved parameter group with no state is dropped with no refusal or warning (saved_group_is_dropped_in_silence.md). By hand I also saw that an object does not get back an empty dict that it had gained, or the order of a plain dict. Under DDP in subgroups the launch's first rank wins, and not each group's (ddp_subgroups_lose_their_buffers.md). The rest held. Three ranks built their states in different orders, with collectives in their objects, and did not deadlock. The profiler saw no collective in a commit. Under plain DDP the first rank's buffers came back, and an object with no place for its entries was refused.

**P96: held.** I passed one run through `dcp.save`, `dcp.async_save` and the Checkpointer, and read it with `dcp.load` and the Checkpointer, on 1 to 4 ranks with HSDP, FSDP and DDP. All ranks got the same step and equal bytes. A run with no checkpoint was an error, and so were `overwrite=False` on an existing step and a save that did not continue the run. By hand, FSDP over uneven tensor parallelism on five meshes was either saved right or refused. I also made 110 saves and loads on two ranks while their agent was killed and servers were paused. Every save returned, and the load after it gave that step whole. No save failed there, so this does not show how a failed one is reported.

**P97: held.** I killed torchtitan's own `main()` after a snapshot and started the same command again with another seed. Losses, weights and optimizer state equalled those of a job that never stopped, with activation checkpointing, tied weights, LoRA and an interleaved pipeline. One run went from FSDP with tensor parallelism on 4 ranks to a pipeline on 2 and to FSDP on 3, with losses within 1e-5. The last step was committed each time. Of the checkpoint options I ran only `interval` and `load_step`, which rewound once and was refused the second time. The others I only read.

**P98: held.** With no workers, two workers and three persistent workers, the loader went on exactly after one, two and three kills. At another data-parallel size the job stopped before it trained and named both sizes. With `restart_data_on_resize` it went on and warned.

**P99: held.** A small GPT resumed with equal bits on its own split, and with losses within 2e-5 on other tensor, pipeline, expert and data-parallel splits. I tried grouped queries with biases and norms, untied embeddings, frozen attention, uneven and interleaved stages, shared experts and two optimizer instances. In bf16, with either kind of optimizer, the limit was 2e-2. A folder that Megatron saved on TP 2 was imported and resumed on DP 3. A fresh optimizer and an optimizer's own `sharded_state_dict()` were refused. I did not try the other refusals, or the edit of Megatron-LM.

**P100: held.** A vocabulary of 100 rows loaded into 128 with new rows of zero, and into 98. I compared the weights there, and not the moments. `rng_state` came back on the same TP and PP sizes, and was left out on others. Sharded objects, `PerRank` and `Keyed` came back, an object of another shape raised, and every rank got rank 0's `args`.

**P101: held.** A pytree with Optax state, typed keys, a weak scalar, bfloat16 and int4 moved through six meshes on 1 to 4 processes, with equal bytes and types on every device. I donated the state right after each `save` and `snapshot`, with and without `overlap`. By hand, other small dtypes, `rbg` keys, another memory layout and `pmap` arrays came back too. An unreduced array and a `Ref` raised at the save.
