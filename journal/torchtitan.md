# The adapter for torchtitan

`shardline.torchtitan` extends torchtitan's own `CheckpointManager` and replaces its five hooks. Extending that class, and not the abstract one,
leaves the old folder, `initial_load_path` and the Hugging Face formats to torchtitan's own code.

## Most of the stall was torchtitan's all-gather

The first version took the model's entries from torchtitan's `ModelWrapper`. A later save then stalled 0.71 times as long as with DCP, and the target is 0.5.
80 of its 105 ms were in `state_dict()`. torchtitan trains a fused weight, `wqkv`, and saves it as `wq`, `wk` and `wv`. To cut it up, a hook gathers the whole weight on every rank.
A job that takes snapshots would have paid that at every step.

| Option | Result |
|---|---|
| torchtitan's `state_dict()`. It is in the commit "Add shardline.torchtitan, which torchtitan's configuration alone can choose". | 105 ms, against DCP's 149 ms. |
| Save `wqkv` under its own name. | Not built. An export would no longer load in torchtitan. |
| **Each rank cuts its own rows into Shards of the three weights** (`weights.py`). | 15 ms, against DCP's 93 ms. |

The two measurements are not of the same model. The first had 8 key heads, 705 MB and batches of four. The second had 2 key heads for its 8 query heads, as Llama 8B's ratio is, 629 MB and batches of one.
A restore still goes through torchtitan's hooks. It happens once in a job, and it makes the tests check our cut against torchtitan's own.

These are the figures of `benchmarks/trainer_torchtitan.py`, in milliseconds, for 629 MB on 4 ranks. They are from one early run on 32 cores with a load average of about 45, and [later figures](#on-a-quiet-machine) follow.

| | After step 1 | First stall | Later: mean | Later: worst | Of that in `state_dict()` | Warm restore | Cold restore |
|---|---|---|---|---|---|---|---|
| DCP `async` | 0 | 225 | 138 | 201 | 55 | 675 | 1,145 |
| DCP `async_with_pinned_mem`, not pinned | 0 | 134 | 93 | 115 | 72 | 604 | 971 |
| Shardline, saves | 162 | 301 | 15 | 16 | 1 | 807 | 1,111 |
| Shardline, snapshots | 178 | 349 | 22 | 28 | 2 | 853 | 937 |

- DCP's better mode also copies beside the next step. Our lead over it comes mostly from the missing gather, and torchtitan could adopt that.
- **The first save misses the target.** In a profile, 394 of its 464 ms were the overlap guard's one search of the process for modules and optimizers.
  Doing that search after step 1 would only move the stall, so it stayed, until the search [was made needless](attacking-the-adapters.md#torchtitans-fused-weights-and-its-first-save). The stall after step 1 is `prepare`, which has to wait until the optimizer has state.
- Restores took 2.1 s at first. 0.8 s of that was the import of `ml_dtypes` in `describe`, which now happens only for a dtype that NumPy lacks.

## On a quiet machine

Three runs of 9d4990e on 32 idle cores gave these milliseconds. The DCP column has its better mode.

| | Shardline | DCP |
|---|---|---|
| Later stalls, the mean of each run | 8, 6, 6 | 83, 100, 89 |
| The worst later stall | 10 | 115 |
| Warm restore | 770, 770, 673 | 531, 609, 582 |
| Cold restore | 1,080, 1,056, 995 | 691, 673, 709 |

Our first save stalled for 8 to 11 ms, after about 190 ms for `prepare`. **Our restores are slower,** by 1.3 times when warm and 1.5 times when cold.

With 126 layers of width 64 on 2 ranks, which has the 405B model's number of names, the stalls were 57, 56 and 74 ms, of which `state_dict()` took 24, 23 and 31. **The rest misses its limit of 30 ms.** That state's restore took about 7.5 s.

## The data loader

**Its state.** The first version had only the first rank of each data-parallel index save the loader, which it found by an all-gather, because the stages of a pipeline hold pickles that differ.
That passed the tests. But a pickle's length changes with the loader's buffers, and the leader plans again whenever a box changes. `Keyed` values have room to vary, and they keep the name `dataloader.dp_rank_N`.

**Another data-parallel size.** torchtitan gives each rank its own part of the data, so no position at the old size stands for one at the new size. The job stops by default.
torchtitan's way out, `exclude_from_loading`, is easily left in the script, and then every restart repeats the data. `restart_data_on_resize` acts only at the restart that needs it.

**Snapshots between two intervals.** torchtitan has the loader's workers note their positions once in an interval. In between, the state is that position and a number of batches to pass over.
Turning pipeline parallelism off changes the loader's batch size, so that number then means other data. In the test, losses were off by up to 1%, with no error.
The workers now note their position at every batch, which is torchdata's own default. What that costs with a large shuffle buffer was not measured.

**Workers that read ahead.** A trial with two workers, an imported checkpoint and an odd step gave other losses from the third step on. The suspect was the change above,
but torchtitan alone did the same when it resumed from its own checkpoint. Its dataset's `state_dict()` returns the buffers themselves. A worker hands them to its queue's thread and reads on,
so a buffer can gain a document that the saved position does not count. The adapter now has the dataset return a copy. The test delays that thread, and fails without the copy.

## Options that had more than one reading

| Option | Chosen | Rejected, and not built |
|---|---|---|
| `last_save_model_only`, on by default | The store gets the whole state, and the folder gets the weights. | With the weights alone as the run's latest step, the next restart would fail. |
| `async_mode` | It has no effect, and the log says so. | Its default is "disabled". Honouring that would make every save wait for its commit unless the user knew better. |
| `load_step` | It rewinds the run. | After a plain restore of an old step, the store refuses the job's first save. |
| A run with no checkpoint | The job looks in torchtitan's folder. | A user who adds the override in the middle of a run would start afresh. |

## The tests

Importing torchtitan takes longer than a short job, so the ranks are forked from a server that has imported it. All tests together take 100 s in three processes on a loaded machine.
`tokenizers` 1.0 has no `Tokenizer.encode`, which torchtitan calls, so the tests pin 0.23.3.

Each of these faults was put into the adapter, and made a test fail: no `load_state_dict` of the model (losses off by 1.5e-3) or of the optimizer (2.4e-3), no wait for the local copy,
asking only the folder, the workers' positions as torchtitan sets them, no copy of their state, no `Keyed`, no rewind, no cast, `wk` and `wv` swapped, the gather left in, and `keep_latest_k=0` not passed on.

The first test of a kill during a save [was wrong](replaced-tests.md#killing-torchtitan-during-a-save).
