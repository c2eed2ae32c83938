# Keyed values, registered types and low-bit optimizers

> **Replaced in part.** Copies under one key [are now compared](bugs/one-key-drops-a-ranks-value.md), and no longer exempt.

## Values by key

**Problem.** A data loader's state differs by data-parallel index, and `PerRank` was the only place for it. With 1 MB on each of 2,048 ranks, a reader of another world size fetched every value and was reported to need 4 GiB.

`Keyed(key, value)` is an ordinary plain value named `<name>.<key>`, with the flag that `may_differ` already sets. So the format, the planner, export and import did not change.
A new kind of entry with a table of keys was not built: it would need all four changed, and would lose torchtitan's own name, `dataloader.dp_rank_0`.

| 2,048 values of 1 MB, read cold | Fetched from the nodes | The reader's peak memory | Restore |
|---|--:|--:|--:|
| One key | 1.3 MB | 49 MiB | 0.06 s |
| Four keys | 5.2 MB | 63 MiB | 0.11 s |

32 ranks saved 64 keys each. I first tried 2,048 ranks as threads of one process, and stopped that after three minutes, since it took nine cores of a shared machine and had not yet saved.
A value is padded by a quarter, as a `PerRank` one is, so that a small change in its size does not make the leader plan again.

A `PerRank` that merges still holds everything twice. Freeing each buffer once it is decoded could at best halve that, since `merge` takes all the values at once. Its error and its docs point to `Keyed` instead.

## Registered types

The registry is in the value format, so a registered type may be anywhere in a value. PyTorch's dtypes, devices and sizes are registered too, because Megatron keeps dtypes inside its `Namespace`, where the older encoding of PyTorch objects cannot see.
Tensors are not, or the core's Checkpointer would take a model's weights for plain values.

An import used to run whatever a folder's pickles named, and then refuse the result if it was not plain. It now replaces any class outside a short list with one that does nothing.
Raising instead would refuse folders whose metadata has a trainer's own classes, which we do not read. The flag `--trust-pickle` stays, since nobody has attacked the list.

## Low-bit optimizers

`__tensor_flatten__` names a subclass's inner tensors, but does not say how they are sharded. So only torchao's optimizer states are taken apart: `codes` and `scale` follow the rank's share of the rows, and `qmap` is the same everywhere.
Torchao leaves a shard of fewer than 4,096 items unquantized. A restore therefore makes the quantized tensors itself, or a job that had grown could not resume.
The 8-bit, 4-bit and fp8 optimizers, saved under FSDP2 on 3 ranks, took their next step with equal bits on 4 ranks and on 1.
