"""A value comes back as it was or is refused by name, by every way of saving. Also PerRank on only some ranks."""

import enum
import secrets
from argparse import Namespace
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp
from harness import PATIENCE, Cluster

import shardline.torch
from shardline import InvalidInputError, NotFoundError, Outcome, PerRank
from shardline.format.values import pack_value, unpack_value
from shardline.torch.dcp.launches import job_of

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

Moments = namedtuple("Moments", "count mean")
Mode = enum.IntEnum("Mode", "a b")
REFUSED = [
    Moments(3, np.ones(2)),
    Mode.b,
    {Mode.a: 1},
    defaultdict(lambda: 1),
    np.ma.array([1, 2], mask=[False, True]),
    np.ones(2).view(np.recarray),
    *(type("Mine", (base,), {})() for base in (int, float, complex, str, list, dict, set, bytearray)),
    type("Mine", (np.float32,), {})(1),
]
KEPT = [Counter("aab"), OrderedDict(b=1, a=2), defaultdict(list, a=[1]), defaultdict(None), deque([1, (2,)], 5)]
KEPT += [np.str_(""), np.bytes_(b"")]
KEPT_OF_TORCH = [
    {(torch.bfloat16, torch.float32): [1], torch.device("cpu"): {torch.int8}},
    deque([torch.ones(2), Counter([torch.Size([1])])]),
    torch.nn.Parameter(torch.ones(2)),
    torch.ones(2, requires_grad=True),
    torch.nn.BatchNorm1d(1).state_dict(),
]


class Way:
    """Saves and restores on one rank: with the NumPy Checkpointer, with the PyTorch one, or through DCP."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.name, self._where, self._host = name, (cluster.store, secrets.token_hex(8)), cluster.host("host-0")
        kind = shardline.Checkpointer if name == "numpy" else shardline.torch.Checkpointer
        self._ckpt = None if name == "dcp" else kind(*self._where, host=self._host, rank=0, world_size=1, launch="a")

    def save(self, state: Any) -> None:
        if self._ckpt:
            assert self._ckpt.save(1, state).wait(PATIENCE) == Outcome("committed")
        else:
            dcp.save(state, storage_writer=shardline.torch.StorageWriter(*self._where, 1, host=self._host))

    def restore(self, state: Any) -> Any:
        if self._ckpt:
            self._ckpt.restore(state)
        else:
            dcp.load(state, storage_reader=shardline.torch.StorageReader(*self._where, host=self._host))
        return state

    def close(self) -> None:
        if self._ckpt:
            self._ckpt.close()
        job_of(*self._where).leave_all()


@pytest.fixture(params=["numpy", "torch", "dcp"])
def way(healthy: Cluster, request: pytest.FixtureRequest) -> Iterator[Way]:
    yield (way := Way(healthy, request.param))
    way.close()


def refused(words: str) -> Any:
    return pytest.raises((InvalidInputError, dcp.CheckpointException), match=words)


def test_subclasses_are_refused_by_name(way: Way) -> None:
    for value in [*((each,) for each in REFUSED), Mode.a, np.ma.array([1, 2], mask=[False, True])]:
        with refused(r"'outer\.inner' (cannot be saved|is a masked array)"):
            way.save({"outer": {"inner": value}})
    way.save({"fine": 1})


def test_the_standard_containers_keep_their_types(way: Way) -> None:
    values = tuple(KEPT if way.name == "numpy" else KEPT + KEPT_OF_TORCH)
    way.save({"x": values})
    restored = way.restore({"x": None})["x"]
    assert repr(restored) == repr(values)
    assert getattr(restored[-1], "_metadata", None) == getattr(values[-1], "_metadata", None)


@pytest.mark.parametrize("kind", [Counter, lambda items: defaultdict(int, items)], ids=["Counter", "defaultdict"])
def test_a_counter_does_not_come_back_with_fewer_keys(way: Way, kind: Any) -> None:
    way.save({"seen": kind({3: 1, "a.b": 2})})
    assert way.restore({"seen": kind({3: 0, "a.b": 0})}) == {"seen": {3: 1, "a.b": 2}}
    for keys in ({}, {3: 0}):
        with refused(r"no place for 'seen\."):
            way.restore({"seen": kind(keys)})


@pytest.mark.parametrize("way", ["torch"], indirect=True)
def test_a_tuple_that_could_not_be_restored_is_not_saved(way: Way) -> None:
    for value in (PerRank(1), shardline.Shard(np.ones(2), (2,), (0,))):
        with refused(f"'x' holds a {type(value).__name__} in a tuple"):
            way.save({"x": (value, 1)})


def test_a_default_factory_is_never_looked_up_outside_the_table() -> None:
    with pytest.raises(InvalidInputError, match="cannot be read"):
        unpack_value(pack_value(defaultdict(list)).replace(b"list", b"exit"))


def test_merge_gets_the_values_of_the_ranks_that_had_one(healthy: Cluster) -> None:
    def restored(world_size: int, ranks: set[int], **options: Any) -> list[Any]:
        def restore(ckpt: shardline.Checkpointer) -> Any:
            loader = PerRank(None, merge=list, **options)
            try:
                ckpt.restore({"loader": loader} if ckpt.rank in ranks else {})
            except NotFoundError as error:
                return str(error)
            return loader.value

        with healthy.launch(run, world_size, read_only=True) as job:
            return job.each(restore)

    with healthy.launch(run := secrets.token_hex(8), 4) as job:
        assert job.save(1, lambda rank: {"loader": PerRank(rank)} if rank % 2 else {}) == Outcome("committed")
    assert restored(2, {0}) == [[1, 3], None]
    assert restored(4, {1, 3}) == [None, 1, None, 3]
    assert restored(4, {0, 1, 2, 3}, always_merge=True) == [[1, 3]] * 4
    assert "Rank 0 saved no 'loader'" in restored(4, {0, 1})[0]


def test_always_merge_with_the_torch_checkpointer(healthy: Cluster) -> None:
    with shardline.torch.Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0")) as ckpt:
        assert ckpt.save(1, {"x": PerRank(torch.int8)}).wait(PATIENCE) == Outcome("committed")
        ckpt.restore({"x": (value := PerRank(None, merge=list, always_merge=True))})
        assert value.value == [torch.int8]
        with refused("'x' .* needs a `merge`"):
            ckpt.restore({"x": PerRank(None, always_merge=True)})


def test_one_array_does_not_take_two_saved_values(way: Way) -> None:
    make: Any = np.array if way.name == "numpy" else torch.tensor
    way.save({"best": make([1, 2]), "latest": make([3, 4]), "tied": make([3, 4])})
    array = make([0, 0])
    assert way.restore({"latest": array, "tied": array})["tied"].tolist() == [3, 4]
    with refused("'best' and 'latest' are one object"):
        way.restore({"best": array, "latest": array})


@pytest.mark.parametrize("way", ["numpy", "torch"], indirect=True)
def test_one_dict_does_not_take_two_saved_values(way: Way) -> None:
    way.save({"best": {"loss": 1}, "last": {"loss": 2}, "same": {"loss": 2}})
    both = {"loss": 0}
    assert way.restore({"last": both, "same": both})["same"] == {"loss": 2}
    with refused(r"'best\.loss' and 'last\.loss' are one object"):
        way.restore({"best": both, "last": both})


@pytest.mark.parametrize("way", ["numpy", "torch"], indirect=True)
def test_a_shorter_list_or_an_empty_dict_is_filled_with_a_warning(way: Way, caplog: pytest.LogCaptureFixture) -> None:
    make: Any = np.array if way.name == "numpy" else torch.tensor
    way.save({"pool": [{"w": make([1])}, {"w": make([2])}], "named": {"a": make([3]), "b": make([4])}})
    way.restore({"pool": [{"w": make([0])}, {"w": make([0])}], "named": {"a": make([0])}})
    assert "no place" not in caplog.text
    assert way.restore({"pool": [{"w": make([0])}], "named": {}})["pool"][0]["w"].tolist() == [1]
    assert "'named.a' and 2 more were saved" in caplog.text


Point = namedtuple("Point", "x y")
Phase = enum.Enum("Phase", "warm steady")
shardline.register_type(Point, "tests.Point", tuple, Point._make)
shardline.register_type(Phase, "tests.Phase", lambda phase: phase.name, Phase.__getitem__)


def test_registered_types_and_namespaces_come_back(way: Way) -> None:
    args = Namespace(lr=0.1, phase=Phase.warm, dtype=torch.bfloat16, by_dtype={(torch.int8, torch.half): Point(1, [2])})
    saved = {"args": args, "point": Point(Phase.steady, 2), "buckets": {(torch.bfloat16, torch.float32): {"n": 3}}}
    way.save(saved)
    blank = {"args": Namespace(), "point": None, "buckets": {(torch.bfloat16, torch.float32): {"n": 0}}}
    assert repr(way.restore(blank)) == repr(saved)


def test_a_saved_name_is_only_looked_up_among_the_registered() -> None:
    packed = pack_value(Point(1, 2)).replace(b"tests.Point", b"os.system\0\0")
    with pytest.raises(InvalidInputError, match=r"type 'os\.system.*' is not registered.*register_type"):
        unpack_value(packed)
    with pytest.raises(InvalidInputError, match="already registered for"):
        shardline.register_type(Moments, "tests.Point", tuple, Moments._make)
