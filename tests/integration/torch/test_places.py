"""A shard is placed where its items belong, or it is refused. Every item holds its own global index."""

import contextlib
import gc
import math
import random
import secrets
import sys
from collections import Counter
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.metadata import ChunkStorageMetadata, MetadataIndex, TensorProperties
from torch.distributed.checkpoint.planner import TensorWriteData, WriteItem, WriteItemType
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Replicate, Shard, _dtensor_spec
from torch.distributed.tensor._dtensor_spec import DTensorSpec, TensorMeta
from torch.distributed.tensor.placement_types import _StridedShard
from torch.testing._internal.distributed.fake_pg import FakeStore
from torch_ranks import has_torch, mesh_of, needs_torch, on_ranks, spread

from shardline import InvalidInputError, NotSavedError
from shardline.torch import Checkpointer, StorageReader, StorageWriter
from shardline.torch.dcp.places import refuse_misplaced
from shardline.torch.tensors import Sharder

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

REFUSALS_OF_DCP = InvalidInputError if has_torch(2, 10) else (InvalidInputError, RuntimeError)  # It raised by itself.


@contextlib.contextmanager
def as_rank(rank, world_size):
    """PyTorch cuts tensors without any collective, so one process can be any rank of a large job."""
    dist.init_process_group("fake", store=FakeStore(), rank=rank, world_size=world_size)
    try:
        yield
    finally:
        dist.destroy_process_group()


def indexes(*shape):
    return torch.arange(float(math.prod(shape))).view(shape)


def holder_of(tensor):
    (module := nn.Linear(1, 1, bias=False)).weight = nn.Parameter(tensor)
    return module


def box_of(whole, offset, shape):
    return whole[tuple(slice(start, start + size) for start, size in zip(offset, shape, strict=True))]


def judge(tensor):
    """Return whether it is placed, refused by the DCP backend alone, or refused."""
    whole, local = indexes(*tensor.shape), tensor._local_tensor
    try:
        shards = Sharder().views("w", tensor)
    except InvalidInputError as error:
        assert "'w'" in str(error) and "several ways" in str(error)
        return "refused"
    assert sorted(item for each in shards for item in each.data.flatten().tolist()) == sorted(local.flatten().tolist())
    assert all(each.data.equal(box_of(whole, each.offset, each.data.shape)) for each in shards), tensor._spec
    try:
        refuse_misplaced(SimpleNamespace(state_dict={"w": tensor}))
    except REFUSALS_OF_DCP:
        return "placed, but not by DCP"
    (chunk,) = tensor.__create_chunk_list__()
    assert local.flatten().equal(box_of(whole, chunk.offsets, chunk.sizes).flatten()), tensor._spec
    return "placed"


def random_placement(rng, dimensions):
    strided = _StridedShard(rng.randrange(dimensions), split_factor=rng.randint(1, 4))
    return rng.choice([Replicate(), Shard(rng.randrange(dimensions)), strided, strided])


def distributed(rng, whole, mesh):
    unnamed = DeviceMesh("cpu", mesh.mesh.permute(rng.sample(range(mesh.ndim), mesh.ndim)))
    return spread(whole, unnamed, [random_placement(rng, whole.ndim) for _ in range(mesh.ndim)])


def cut_in_any_order(rng, whole, mesh):
    """The order is stated, or spelled with strided placements as `redistribute` reads them."""
    placements, local, axes = tuple(Shard(rng.randrange(whole.ndim)) for _ in range(mesh.ndim)), whole, {}
    for axis in rng.sample(range(mesh.ndim), mesh.ndim):
        parts, _ = placements[axis]._split_tensor(local, mesh.size(axis), with_padding=False)
        local = parts[mesh.get_local_rank(axis)]
        axes.setdefault(placements[axis].dim, []).append(axis)
    order = tuple(_dtensor_spec.ShardOrderEntry(dimension, tuple(axes[dimension])) for dimension in sorted(axes))
    if rng.random() < 0.5:
        placements, order = DTensorSpec._convert_shard_order_to_StridedShard(order, placements, mesh), None
    spec = DTensorSpec(mesh, placements, TensorMeta(whole.shape, whole.stride(), whole.dtype), order)
    return DTensor(local, spec, requires_grad=False)


def under_fsdp(rng, whole, mesh):
    """FSDP or HSDP over one or two axes of tensor parallelism, on meshes of their own or on one."""
    names = mesh.mesh_dim_names
    data = names[: rng.randint(max(len(names) - 2, 1), min(len(names) - 1, 2))]
    if not has_torch(2, 9):  # It takes only one inner axis.
        names = names[: len(data) + 1]
    inner = [random_placement(rng, whole.ndim) for _ in names[len(data) :]]
    if rng.random() < 0.7 or not has_torch(2, 12):
        return fully_shard(holder_of(spread(whole, mesh[names[len(data) :]], inner)), mesh=mesh[data])
    axes = dist.fsdp.DataParallelMeshDims(shard=data[-1], replicate=data[0] if data[1:] else None)
    return fully_shard(holder_of(spread(whole, mesh, [Replicate()] * len(data) + inner)), mesh=mesh, dp_mesh_dims=axes)


# In older releases, a few more tensors fit two meanings.
@pytest.mark.parametrize(
    ("make", "refusals_max"),
    [(distributed, 0 if has_torch(2, 10) else 1), (cut_in_any_order, 3), (under_fsdp, 0 if has_torch(2, 12) else 1)],
)
@needs_torch(2, 8, reason="uneven strided shards")
def test_random_meshes_and_placements(make, refusals_max):
    if make is cut_in_any_order and not has_torch(2, 10):
        pytest.skip("This torch lacks stated orders.")
    verdicts = Counter()
    for seed in range(200):
        rng = random.Random(seed)
        sizes = tuple(rng.choice([1, 2, 2, 3, 4]) for _ in range(rng.randint(2, 4)))
        with as_rank(rng.randrange(ranks := math.prod(sizes)), ranks):
            mesh = init_device_mesh("cpu", sizes, mesh_dim_names=tuple(f"{seed}-{at}" for at in range(len(sizes))))
            rows = rng.choice([rng.randint(1, 60), 12 * ranks])
            made = make(rng, indexes(rows, *(rng.randint(1, 7) for _ in range(rng.randint(0, 2)))), mesh)
            verdicts[judge(getattr(made, "weight", made))] += 1
    assert verdicts["refused"] <= refusals_max and verdicts["placed"] and verdicts["placed, but not by DCP"]


@needs_torch(2, 8, reason="uneven strided shards")
def test_where_a_shape_fits_two_meanings_only_fsdp_s_own_tensors_are_placed():
    verdicts = {True: Counter(), False: Counter()}
    for rank in range(12):
        with as_rank(rank, 12):
            dp, tp = f"dp of {rank}", f"tp of {rank}"  # PyTorch's caches take equal meshes for one.
            mesh = init_device_mesh("cpu", (3, 4), mesh_dim_names=(dp, tp))
            verdicts[False][judge(spread(indexes(27), mesh, [_StridedShard(0, split_factor=4), Shard(0)]))] += 1
            model = fully_shard(holder_of(spread(indexes(27), mesh[tp], [Shard(0)])), mesh=mesh[dp])
            verdicts[True][judge(model.weight)] += 1
    assert verdicts[True]["refused"] == 0 < verdicts[False]["refused"] < (3 if has_torch(2, 10) else 5)


@needs_torch(2, 8, reason="uneven strided shards")
def test_fsdp_over_tensor_parallelism_is_placed_for_every_small_number_of_rows():
    for dp, tp in (2, 4), (3, 2):
        for rank in range(dp * tp):
            with as_rank(rank, dp * tp):
                names = f"dp {rank} of {dp}", f"tp {rank} of {tp}"
                mesh = init_device_mesh("cpu", (dp, tp), mesh_dim_names=names)
                for rows in range(1, 3 * dp * tp + 2):
                    holder = holder_of(spread(indexes(rows), mesh[names[1]], [Shard(0)]))
                    assert judge(fully_shard(holder, mesh=mesh[names[0]]).weight) != "refused"


def fused(whole, mesh):
    """A gate and an up projection in one weight, each of them split by tensor parallelism."""
    return fully_shard(holder_of(spread(whole, mesh["tp"], [_StridedShard(0, split_factor=2)])), mesh=mesh["dp"])


def test_copies_of_a_fused_weight_are_placed_while_its_module_lives():
    with as_rank(1, 4):
        model = fused(indexes(16, 2), init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "tp")))
        copy = model.weight.detach().double()
        gc.freeze()
        try:
            assert judge(copy).startswith("placed, but not by DCP" if has_torch(2, 8) else "placed")
        finally:
            gc.unfreeze()
        del model
        gc.collect()
        assert judge(copy) == "refused"


def test_cuts_that_no_placement_gives_are_refused():
    class Interleaved(Shard):
        pass

    with as_rank(0, 2):
        for placement, rows, why in [(Shard(0), 3, "which its placements do not give"), (Interleaved(0), 4, "Interl")]:
            spec = DTensorSpec(mesh_of(2), (placement,), TensorMeta(torch.Size([8]), (1,), torch.float32))
            with pytest.raises(InvalidInputError, match=f"'w' .* {why}"):
                Sharder().shards("w", DTensor(torch.ones(rows), spec, requires_grad=False))


EDGES = 0, 1, 1, 9, 16


def with_fields(whole, *starts):
    """Two rows from each start, with a row of padding after each pair."""
    tensor = nn.Parameter(torch.cat([each for at in starts for each in (whole[at : at + 2], -whole[:1] * 0)]))
    tensor.global_shape, tensor.global_offsets = tuple(whole.shape), tuple((at, 0) for at in starts)
    tensor.local_offsets, tensor.local_sizes = tuple((3 * at, 0) for at in range(len(starts))), ((2, 2),) * len(starts)
    return tensor


def with_methods(whole, carrier):
    """Uneven rows. Megatron's FSDP gives these methods to the local part of a DTensor."""
    start, stop = EDGES[dist.get_rank() :][:2]
    tensor = target = local = whole[start:stop].clone()
    chunk = ChunkStorageMetadata(torch.Size([start, 0]), local.shape)
    data = TensorWriteData(chunk, TensorProperties(whole.dtype), whole.shape)
    if carrier != "plain":
        tensor = DTensor.from_local(local, mesh_of(4), [Shard(0)], shape=whole.shape, stride=whole.stride())
        target = tensor._local_tensor if carrier == "local" else tensor
    target.__create_chunk_list__ = lambda: [chunk]
    target.__create_write_items__ = lambda name, _: [
        WriteItem(MetadataIndex(name, chunk.offsets), WriteItemType.SHARD, tensor_data=data)
    ][: len(local)]
    return tensor


def save_and_restore_every_kind(store, run):
    def build(whole):
        state = {carrier: with_methods(whole, carrier) for carrier in ("plain", "local", "outer")}
        return state | {"fields": with_fields(whole, 14 - 2 * rank, 2 * rank), "fused": fused(whole, mesh)}

    def held(state):
        tensors = {name: getattr(each, "weight", each) for name, each in state.items()}
        return {name: getattr(each, "_local_tensor", each).tolist() for name, each in tensors.items()}

    rank, whole = dist.get_rank(), indexes(16, 2)
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "tp"))
    state, fresh = build(whole), build(whole * 0)
    with Checkpointer(store, run) as ckpt:
        # The call's cache must not hide that a tensor of the same shape now lies elsewhere.
        ckpt.commit(1, state | {"fields": with_fields(whole, 2 * rank, 14 - 2 * rank)})
        ckpt.commit(2, state)
        ckpt.restore(wholes := dict.fromkeys(("plain", "local", "outer", "fields", "fused.weight"), whole * 0))
        ckpt.restore(fresh)
    assert [name for name, each in wholes.items() if not each.equal(whole)] == []
    assert held(fresh) == held(state)

    fresh = {name: with_methods(whole * 0, name) for name in ("local", "outer")}
    dcp.save({name: state[name] for name in fresh}, storage_writer=StorageWriter(store, run, 3))
    dcp.load(fresh, storage_reader=StorageReader(store, run, 3))
    assert held(fresh) == held({name: state[name] for name in fresh})
    if has_torch(2, 14):
        dcp.save({"fields": state["fields"]}, storage_writer=StorageWriter(store, run, 4))
        dcp.load(loaded := {"fields": whole * 0}, storage_reader=StorageReader(store, run, 4))
        assert loaded["fields"].equal(whole)
    else:
        with pytest.raises(dcp.CheckpointException, match="DCP misplaces the shards of 'fields'"):
            dcp.save({"fields": state["fields"]}, storage_writer=StorageWriter(store, run, 4))
    (weight := nn.Parameter(torch.ones(3))).grad = torch.full((3,), float(rank))
    (optimizer := torch.optim.SGD([weight], momentum=0.9)).step()
    with pytest.raises(dcp.CheckpointException, match=r"'sgd\.state\.0\.momentum_buffer' differs between the ranks"):
        dcp.save({"sgd": optimizer}, storage_writer=StorageWriter(store, f"{run}-split", 1))
    with pytest.raises(dcp.CheckpointException, match=r"DCP misplaces the strided shards of 'fused\.weight'"):
        dcp.load({"fused": state["fused"]}, storage_reader=StorageReader(store, run, 2))


def test_a_tensor_that_says_where_its_shards_lie_is_believed(healthy):
    on_ranks(healthy, 4, save_and_restore_every_kind, secrets.token_hex(8))


def test_a_tensor_that_lacks_what_it_describes_is_refused():
    (beyond := with_fields(indexes(4, 2), 0)).local_offsets = ((2, 0),)
    (unpaired := with_fields(indexes(4, 2), 0)).global_offsets = (0, 0), (2, 0)
    (other := torch.ones(3)).__create_chunk_list__ = lambda: [ChunkStorageMetadata((0,), (2,))]
    for tensor in (beyond, unpaired, other):
        with pytest.raises(InvalidInputError, match="'w' does not hold the shards that it describes"):
            Sharder().shards("w", tensor)


@pytest.mark.parametrize("entry", [lambda model: model, nn.Module.state_dict], ids=["module", "state_dict"])
def test_a_model_that_zero_3_has_partitioned_is_refused(healthy, monkeypatch, entry):
    model, run, host = nn.Linear(2, 2, bias=False), secrets.token_hex(8), healthy.host("host-0")
    model.weight.data = torch.empty(0)
    with Checkpointer(healthy.store, run, host=host) as ckpt:
        ckpt.commit(1, {"model": model})  # An empty parameter is nothing wrong in itself.
    model.weight.ds_id, counter = 0, SimpleNamespace(Init=SimpleNamespace(param_id=1))
    monkeypatch.setitem(sys.modules, "deepspeed.runtime.zero.partition_parameters", counter)
    state, why = {"model": entry(model)}, r"'model\.weight' is empty, and DeepSpeed's ZeRO-3"
    with Checkpointer(healthy.store, run, host=host, overwrite=True) as ckpt:
        with pytest.raises(NotSavedError, match=why):
            ckpt.commit(2, state)
        with pytest.raises(InvalidInputError, match=why):
            ckpt.restore(state)
    with pytest.raises(dcp.CheckpointException, match=why):
        dcp.load(state, storage_reader=StorageReader(healthy.store, run, host=host))
    with pytest.raises(dcp.CheckpointException, match=why):
        dcp.save(state, storage_writer=StorageWriter(healthy.store, secrets.token_hex(8), 2, host=host))
