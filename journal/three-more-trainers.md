# Adapters for Lightning, DeepSpeed and Transformers

> **Replaced in part.** DeepSpeed's state now goes [through its own code](trainers-own-code.md), the store [spares Transformers' best step](sparing-a-trainers-steps.md), and Lightning [loads in its own order](keeping-lightning-s-contract.md).

The manual said that DeepSpeed and Transformers could have no adapter, and Lightning's was 130 lines to copy. The first verdict had looked only at DeepSpeed's checkpoint engine, which does see
nothing but opaque partitions. The optimizer itself knows where each parameter lies.

## DeepSpeed

| Way to find a rank's ranges | Result |
|---|---|
| `safe_get_local_*` | Stage 3 only. A fresh optimizer has no moments to fill, so the job would have to train one step before its restore. |
| Each parameter's `_hp_mapping`, for stages 1 and 2 | Not to be trusted in 0.20.4. It links only the first group's moments, and ignores `round_robin_gradients` unless there is padding. Our test met both while it used these links as its reference. |
| The parameters' own offsets in their group's flat tensor, and `grad_position` for stage 3 | Chosen. It reads where the bytes are, so order and padding need no code. |

Names and shapes are the parameters', so a job changes its stage as easily as its world size. The restore makes the moments that the checkpoint lists, and gives them to the optimizer only once they are filled.
The weights are saved beside the master weights, which costs a sixth more under bfloat16 and Adam. For that, an evaluator reads them with no DeepSpeed, and a restore gathers only the small parameters that stage 3 always keeps gathered.
Features whose state lies elsewhere, or whose parameters are split a second time, are refused by name.

## Transformers

A callback cannot do it: `train` looks for a folder before any callback runs. The subclass restores twice. It first reads `trainer_state` into a temporary folder, from which the base class works out the epoch and the batches to skip.
It reads the rest after `_prepare_for_training`. Replacing the separate loading methods would have missed DeepSpeed, for which the base class calls a function.

To `keep` each best step would fill the store, since a job cannot release one. So for `load_best_model_at_end` the base class writes those steps as files too, and rotates them itself.

## Lightning

- **`BaseFinetuning`.** Lightning runs `on_fit_start` before such a strategy loads, so the callback never added its groups. The strategy now reads the callbacks' states first and runs that hook. The callback leaves the parameters frozen, so the strategy thaws them.
- **Data.** Lightning goes on counting batches but begins a plain loader again. `on_train_epoch_start` is not called for a resumed epoch, and `on_train_start` comes before the sampler has its epoch. So one call of the loop is wrapped.
- **A new run.** `ckpt_path="last"` looks for files before the strategy knows its Trainer. `ckpt_path="shardline"` used to raise for a new run, which made every program ask the store first. It now begins the run.

## Snapshots

`snapshot_every` is off in both Trainers, because snapshots take the hosts' memory. [What they gain](lost-time.md) was not measured again for these trainers.
Both copy before the call returns. A callback may change the weights at any time, as an average does for validation, and that would fail an overlapped copy. A DeepSpeed loop is the program's own, and can overlap.

## A partition of thawed weights

With a small `sub_group_size`, a ZeRO-3 partition can hold only weights that were frozen at the save. It got its group's step count and no moments, so Adam raised `KeyError` at the first step. It now gets zeros for the moments that its group has.
A fresh state for that partition would also run, but the thawed weights' step count would then depend on the layout.
