"""A tensor that wraps another comes back as it was, or is refused, by every way of saving and restoring."""

import secrets
import threading

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint import staging
from torch.distributed.tensor import DTensor, Shard
from torch.utils._pytree import tree_map_only
from torch_ranks import Remote, has_torch, mesh_of, needs_torch, on_ranks, random_tensor

from shardline import InvalidInputError, NotSavedError, PerRank
from shardline.torch import Checkpointer, StorageReader, StorageWriter
from shardline.torch.dcp.launches import job_of

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is (disabled|unavailable)")


class Thin(torch.Tensor):
    """Like torchao's float8 weights, it stays a wrapper only under a few operators."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    def __new__(cls, hidden):
        tensor = torch.Tensor._make_wrapper_subclass(cls, hidden.shape, hidden.stride(), dtype=hidden.dtype)
        tensor.hidden = hidden
        return tensor

    def items(self):
        return self.hidden

    @classmethod
    def __torch_dispatch__(cls, function, types, args=(), kwargs=None):
        if function in (torch.ops.aten.detach.default, torch.ops.aten.view.default):
            return cls(function(args[0].hidden, *args[1:]))
        args, kwargs = tree_map_only(cls, cls.items, (args, kwargs or {}))
        return function(*args, **kwargs)


class Scaled(Thin):
    """Operators get a decoded copy, so nothing that is written to a view of it arrives."""

    def items(self):
        return 2 * self.hidden


def by_checkpointer(store, run, state, overlap=False):
    with Checkpointer(store, run) as ckpt:
        assert ckpt.save(1, state, overlap=overlap).wait().status == "committed"


def by_dcp(store, run, state):
    dcp.save(state, storage_writer=StorageWriter(store, run, 1))


def by_async_save(store, run, state, **options):
    saving = dcp.async_save(state, storage_writer=StorageWriter(store, run, 1), **options)
    getattr(saving, "upload_completion", saving).result()


def by_own_stager(store, run, state, in_background=False):
    stager = staging.DefaultStager(staging.StagingOptions(False, in_background, in_background, False))
    by_async_save(store, run, state, async_stager=stager)
    stager.close()


SAVES = {
    "Checkpointer": by_checkpointer,
    "overlap": lambda *arguments: by_checkpointer(*arguments, overlap=True),
    "dcp.save": by_dcp,
    "async_save": by_async_save,
}
if has_torch(2, 9):
    SAVES["own stager"] = by_own_stager
    SAVES["stager in the background"] = lambda *arguments: by_own_stager(*arguments, in_background=True)


def restore(store, run, state, **options):
    with Checkpointer(store, run, read_only=True) as ckpt:
        ckpt.restore(state, **options)


RESTORES = {
    "Checkpointer": restore,
    "broadcast": lambda *arguments: restore(*arguments, broadcast=True),
    "dcp.load": lambda store, run, state: dcp.load(state, storage_reader=StorageReader(store, run)),
}


def wrapped(seed):
    """Return a state and the plain tensors behind it."""
    mesh, rank, state, hidden = mesh_of(-1), torch.distributed.get_rank(), {}, []
    for kind in Thin, Remote:
        whole, part = random_tensor(seed, (6, 5)).T, random_tensor(seed + rank, (300, 256), torch.bfloat16)
        state[kind.__name__] = {"whole": kind(whole), "cut": [DTensor.from_local(kind(part), mesh, [Shard(0)])]}
        hidden += [whole, part]
    return state, hidden


def save_and_restore_in_every_way(store, run):
    saved, wanted = wrapped(1)
    for number, (way, save) in enumerate(SAVES.items()):
        save(store, f"{run}-{number}", saved)
        for way_back, load in RESTORES.items():
            state, got = wrapped(5)
            load(store, f"{run}-{number}", state)
            assert all(map(torch.equal, got, wanted)), (way, way_back)


def test_wrappers_come_back_by_every_way(healthy):
    on_ranks(healthy, 2, save_and_restore_in_every_way, secrets.token_hex(8))


def save_in_a_process(store, run):
    (saved, wanted), (state, got) = wrapped(1), wrapped(5)
    by_async_save(store, run, saved, async_checkpointer_type=dcp.state_dict_saver.AsyncCheckpointerType.PROCESS)
    restore(store, run, state)
    assert all(map(torch.equal, got, wanted))


@needs_torch(2, 7, reason="saves in a process")
def test_wrappers_reach_the_process_of_async_save(healthy):
    on_ranks(healthy, 1, save_in_a_process, secrets.token_hex(8))


def test_a_wrapper_within_a_value_is_refused(healthy):
    with pytest.raises(InvalidInputError, match="Thin is not a plain value"):
        by_checkpointer(healthy.store, secrets.token_hex(8), {"own": PerRank(Thin(torch.ones(3)))})


def test_a_wrapper_whose_views_are_copies_is_refused(healthy):
    run, state = secrets.token_hex(8), {"w": Scaled(torch.zeros(3))}
    by_checkpointer(healthy.store, run, {"w": torch.ones(3)})
    for way, call in (*SAVES.items(), *RESTORES.items()):
        if way != "broadcast":  # That needs a group.
            with pytest.raises((InvalidInputError, NotSavedError, dcp.CheckpointException), match="is a Scaled"):
                call(healthy.store, run if call in RESTORES.values() else f"{run}-refused", state)
    job_of(healthy.store, f"{run}-refused").leave_all()


def test_async_save_takes_the_state_as_it_was_at_the_call(healthy):
    class Slow(dcp.DefaultSavePlanner):
        def create_local_plan(self):
            has_changed.wait()
            return super().create_local_plan()

    run, has_changed, hidden = secrets.token_hex(8), threading.Event(), torch.ones(2, 3)
    state = {"plain": hidden[0], "wrapped": Thin(hidden[1]), "losses": [1]}
    saving = dcp.async_save(state, storage_writer=StorageWriter(healthy.store, run, 1), planner=Slow())
    hidden.zero_(), state["losses"].append(2), has_changed.set()
    saving.result()
    job_of(healthy.store, run).leave_all()
    restore(healthy.store, run, state)
    assert hidden.all() and state["losses"] == [1]
