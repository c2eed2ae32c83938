"""What was saved comes back as it was. Where a state has no room for it, the restore refuses or warns."""

import secrets
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import torch
from harness import PATIENCE, Cluster, Job, on_every_rank
from open_bugs import beside_a_control, demand
from torch_ranks import has_torch

import shardline.torch
from shardline import Checkpointer, InvalidInputError, Keyed, PerRank, Shard
from shardline.format.values import pack_value, unpack_value


@pytest.fixture(params=[Checkpointer, shardline.torch.Checkpointer], ids=["numpy", "torch"])
def pair(healthy: Cluster, request: pytest.FixtureRequest) -> Iterator[Job]:
    run, options = secrets.token_hex(8), {"launch": "a", "host": healthy.host("host-0"), "timeout": PATIENCE}
    ranks = on_every_rank([0, 1], lambda rank: request.param(healthy.store, run, rank=rank, world_size=2, **options))
    with Job(ranks) as job:
        yield job


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with healthy.launch(secrets.token_hex(8), 1) as job:
        yield job.ranks[0]


@pytest.mark.parametrize("value", [np.ones(2), [np.ones(2)], PerRank(7)], ids=["array", "list", "PerRank"])
def test_a_defaultdict_gets_just_the_saved_keys(pair: Job, value: Any) -> None:
    pair.each(lambda ckpt: ckpt.commit(1, {"stats": defaultdict(list, web=value)}))
    fresh: Any = [defaultdict(list), defaultdict(list, later=1)]
    pair.each(lambda ckpt: ckpt.restore({"stats": fresh[ckpt.rank]}))
    assert repr(fresh) == repr([defaultdict(list, web=value)] * 2)


def test_a_defaultdict_that_lacks_a_key_is_refused_if_only_names_were_saved(pair: Job) -> None:
    pair.each(lambda ckpt: ckpt.commit(1, {"stats.web": np.ones(2)}))
    with pytest.raises(InvalidInputError, match=r"no place for 'stats\.web"):
        pair.each(lambda ckpt: ckpt.restore({"stats": defaultdict(list)}))


def test_a_counter_that_is_the_whole_state_is_warned_of(ckpt: Checkpointer, caplog: pytest.LogCaptureFixture) -> None:
    ckpt.commit(1, Counter(web=1, code=2))
    ckpt.restore(Counter(web=0))
    assert "'code' and 0 more were saved" in caplog.text


def test_an_empty_list_in_place_of_an_array_is_warned_of(pair: Job, caplog: pytest.LogCaptureFixture) -> None:
    pair.each(lambda ckpt: ckpt.commit(1, {"losses": np.ones(2), "none": []}))
    pair.each(lambda ckpt: ckpt.restore({"losses": [], "none": []}))
    assert "'losses' and 0 more were saved" in caplog.text


def test_every_rank_warns_of_what_it_has_no_place_for(pair: Job, caplog: pytest.LogCaptureFixture) -> None:
    def state_of(rank: int, length: int) -> Any:
        return {"queue": [{"w": Shard(np.ones(2), (2,), (0,))} for _ in range(length)]} if rank else {"w": np.ones(2)}

    pair.each(lambda ckpt: ckpt.commit(1, state_of(ckpt.rank, 2)))
    pair.each(lambda ckpt: ckpt.restore(state_of(ckpt.rank, 1)))
    (warning,) = caplog.messages
    assert warning.startswith("'queue.1.w' and 0 more were saved")


@pytest.mark.parametrize("lists", [([], [1, 2]), ([1, 2], [])])
def test_a_list_that_is_empty_on_one_rank_comes_back_to_it_or_fails_the_save(pair: Job, lists: Any) -> None:
    outcome = pair.save(1, lambda rank: {"pending": lists[rank]})
    if type(pair.ranks[0]) is Checkpointer:
        assert outcome.status == "failed" and "'pending' differs" in outcome.reason
        return
    states: Any = [{"pending": []}, {"pending": None}]
    pair.each(lambda ckpt: ckpt.restore(states[ckpt.rank]))
    assert states == [{"pending": each} for each in lists]


def test_other_keys_with_dots_are_not_unexpected(pair: Job) -> None:
    keys = "a.jsonl", "b.jsonl"
    pair.each(lambda ckpt: ckpt.commit(1, {"files": Keyed(keys[ckpt.rank], ckpt.rank)}))
    fresh = [Keyed(key) for key in keys]
    pair.each(lambda ckpt: ckpt.restore({"files": fresh[ckpt.rank]}, unexpected="raise"))
    assert [each.value for each in fresh] == [0, 1]


def test_an_array_whose_items_have_no_bytes_restores(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"x": np.zeros(3, "V0"), "y": np.zeros((), "V0"), "step": 1})
    assert ckpt.restore({"x": np.zeros(3, "V0"), "y": np.zeros((), "V0"), "step": 0}) == 1
    with pytest.raises(InvalidInputError, match="'x' was saved as"):
        ckpt.restore({"x": np.zeros(4, "V0")})


def test_a_bfloat16_value_is_read_by_a_process_that_has_not_loaded_its_type() -> None:
    program = "import sys; from shardline.format.values import *; print(float(unpack_value(sys.stdin.buffer.read())))"
    packed = pack_value(ml_dtypes.bfloat16(1.5))
    assert subprocess.run([sys.executable, "-c", program], input=packed, stdout=subprocess.PIPE).stdout == b"1.5\n"


def test_the_fields_of_a_value_keep_their_types() -> None:
    inner = [("c", ml_dtypes.float8_e5m2), ("d", ">i4")]
    saved = np.ones(2, np.dtype([("a", ml_dtypes.bfloat16, (2,)), ("b", inner)], align=True))
    restored = unpack_value(pack_value(saved))
    assert (restored.dtype, restored.tobytes()) == (saved.dtype, saved.tobytes())


@pytest.mark.parametrize(("saved", "wanted"), [(">i8", "f8"), ("M8[s]", "M8[ns]"), ("i8,i8", "f8,f8")])
def test_a_cast_that_could_change_a_value_is_refused(ckpt: Checkpointer, saved: str, wanted: str) -> None:
    ckpt.commit(1, {"x": np.zeros(1, saved)})
    with pytest.raises(InvalidInputError, match="'x' was saved as"):
        ckpt.restore({"x": np.zeros(1, wanted)}, cast=True)


def test_a_cast_to_float8_saturates_as_in_torch(ckpt: Checkpointer) -> None:
    saved = torch.tensor([1, 450, 500, -500, torch.inf, torch.nan])
    ckpt.commit(1, {"x": saved.numpy()})
    ckpt.restore({"x": (restored := np.zeros(6, ml_dtypes.float8_e4m3fn))}, cast=True)
    np.testing.assert_equal(restored.astype(np.float32), [1, 448, 448, -448, 448, np.nan])
    if has_torch(2, 13):  # Earlier ones give NaN.
        np.testing.assert_equal(restored.astype(np.float32), saved.to(torch.float8_e4m3fn).float().numpy())


def test_a_plain_value_beside_a_per_rank_in_a_tuple_is_restored(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"loader": (1, (2, PerRank(3)))})
    ckpt.restore(state := {"loader": (0, (0, PerRank(0)))})
    assert state == {"loader": (1, (2, PerRank(3)))}


@pytest.mark.parametrize("saved", [{"a": Counter(x=1), "a.b": 2}, {"0": 1, 0: {"a": 2}}], ids=["dot", "number"])
def test_siblings_whose_names_begin_alike_are_restored(pair: Job, saved: Any) -> None:
    pair.each(lambda ckpt: ckpt.commit(1, saved))
    states = [{key: 0 if type(item) is int else item.copy() for key, item in saved.items()} for _ in range(2)]
    pair.each(lambda ckpt: ckpt.restore(states[ckpt.rank]))
    assert states == [saved] * 2


def test_copies_that_differ_only_in_their_padding_are_saved(pair: Job) -> None:
    def table(rank: int) -> Any:
        array = np.full(8 * 16, rank, np.uint8).view(np.dtype([("flag", "u1"), ("score", "f8")], align=True))
        array["flag"], array["score"] = 1, 2.5
        return array

    pair.each(lambda ckpt: ckpt.commit(1, {"table": table(ckpt.rank)}))


PADDED = np.dtype([("flag", "u1"), ("score", "f8"), ("sums", "G", (2,))], align=True)


def padded(rank: int, count: int = 8) -> Any:
    """Ones, with the rank's number in the padding."""
    array = np.full(count * PADDED.itemsize, rank, np.uint8).view(PADDED)
    array["flag"], array["score"] = 1, 1
    np.add(np.zeros((count, 2), "G"), 1, out=array["sums"])
    return array


@pytest.mark.parametrize("count", [1, 5000])
@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_padding_hides_no_difference_and_is_saved_as_it_is(pair: Job, count: int, verb: str) -> None:
    def save(step: int, arrays: list[Any]) -> set[str]:
        saves = pair.each(lambda ckpt: getattr(ckpt, verb)(step, {"a": np.ones(2), "table": arrays[ckpt.rank]}))
        return {each.wait(PATIENCE).status for each in saves}

    pair.each(lambda ckpt: ckpt.commit(1, {"table": padded(7, count)}))
    restored = [padded(0, count) for _ in range(2)]
    pair.each(lambda ckpt: ckpt.restore({"table": restored[ckpt.rank]}))
    assert restored[1].view(np.uint8)[1] == 7
    for step, first in enumerate((0, 2), 1):
        arrays = [padded(first, count), padded(1, count)]
        assert save(2 * step, arrays) <= {"committed", "held", "staged"}
        arrays[1]["sums"][-1, 1] = 1 + 1j
        assert save(2 * step + 1, arrays) == {"failed"}


def test_the_other_fields_of_a_view_are_no_padding(pair: Job) -> None:
    def save(ckpt: Any) -> str:
        table = np.zeros(4, np.dtype([("flag", "u1"), ("own", "u1"), ("score", "f8")], align=True))
        table["own"] = ckpt.rank
        return str(ckpt.save(1, {"table": table[["flag", "score"]]}).wait(PATIENCE).status)

    assert pair.each(save) == ["failed"] * 2


def test_a_copy_that_is_one_field_of_a_table_equals_one_of_its_own(pair: Job) -> None:
    def save(ckpt: Any) -> str:
        table = np.zeros(4, [("sum", np.longdouble), ("other", "V16")])
        table.view(np.uint8)[:] = 7
        own = np.full(4 * 16, 7, np.uint8).view(np.longdouble)
        return str(ckpt.save(1, {"sum": own if ckpt.rank else table["sum"]}).wait(PATIENCE).status)

    assert pair.each(save) == ["committed"] * 2


def test_declared_replicas_that_differ_only_in_their_padding_are_saved(pair: Job) -> None:
    pair.each(lambda ckpt: ckpt.commit(1, {"table": Shard(padded(ckpt.rank), (8,), (0,), ckpt.rank, 2)}))


@pytest.mark.parametrize("count", [8, 5000, 200_000], ids=["small", "sampled too", "written in parts"])
def test_padding_hides_no_difference_between_declared_replicas(pair: Job, count: int) -> None:
    def save(step: int) -> set[str]:
        shards = [Shard(each, each.shape, (0, 0), rank, 2) for rank, each in enumerate(arrays)]
        saves = pair.each(lambda ckpt: ckpt.save(step, {"a": np.ones(2), "table": shards[ckpt.rank], "z": 1}))
        return {each.wait(PATIENCE).status for each in saves}

    arrays = [padded(3, count).reshape(-1, 2), padded(5, count).reshape(2, -1).T[::-1]]
    for step, row in enumerate((0, -1), 1):
        assert save(2 * step) == {"committed"}
        arrays[1]["score"][row] = 2
        assert save(2 * step + 1) == {"failed"}
        arrays[1]["score"][row] = 1


def test_copies_of_over_64_mib_that_differ_only_in_their_padding_are_saved(pair: Job) -> None:
    pair.each(lambda ckpt: ckpt.commit(1, {"table": padded(ckpt.rank, 850_000)}))


@beside_a_control("count", 8, 850_000, reason="A large part that declares no replicas is hashed with its padding.")
def test_so_are_such_copies_of_a_part_of_a_tensor(pair: Job, count: int) -> None:
    def state(rank: int) -> Any:
        return {"table": [Shard(padded(rank, count), (count + 1,), (0,)), Shard(padded(0, 1), (count + 1,), (count,))]}

    outcome = pair.save(1, state)
    demand("differs between ranks" not in outcome.reason, outcome.reason)
    assert outcome.status == "committed"


def test_ranks_may_have_different_keys_in_a_defaultdict(pair: Job) -> None:
    pair.each(lambda ckpt: ckpt.commit(1, {"seen": defaultdict(int, {ckpt.rank: 7})}))
    fresh: Any = [defaultdict(int, {0: 0}), defaultdict(int)]
    pair.each(lambda ckpt: ckpt.restore({"seen": fresh[ckpt.rank]}))
    assert fresh == [{0: 7}, {1: 7}]
