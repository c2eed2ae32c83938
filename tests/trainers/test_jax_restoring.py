"""A JAX restore gives back what was saved, or refuses or warns, and leaves `like` as it is."""

import secrets
from collections import defaultdict
from collections.abc import Iterator
from typing import Any
from unittest import mock

import jax
import numpy as np
import pytest
from flax.core import FrozenDict
from harness import PATIENCE, Cluster
from integration.torch.test_other_readers import save_differing_values
from torch_ranks import on_ranks

import shardline
from shardline import InvalidInputError, Keyed, NotFoundError, PerRank
from shardline.jax import Checkpointer


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, f"jax-{secrets.token_hex(4)}", timeout=PATIENCE) as opened:
        yield opened


@pytest.mark.parametrize("number", [np.int64(5_000_000_000), 5_000_000_000, np.float64(0.1), 1e300], ids=repr)
def test_a_number_that_its_leaf_cannot_hold_is_refused(ckpt: Checkpointer, number: Any) -> None:
    ckpt.commit(1, {"large": number, "small": (small := type(number)(5))})
    like = jax.eval_shape(lambda: small)
    with pytest.raises(InvalidInputError, match="'large' was saved as"):
        ckpt.restore({"large": like})
    assert ckpt.restore({"small": like})[1]["small"] == 5


@pytest.mark.parametrize("at_first", [(), (0.0,)])
def test_a_shorter_tuple_grows(ckpt: Checkpointer, caplog: pytest.LogCaptureFixture, at_first: Any) -> None:
    ckpt.commit(1, saved := {"losses": (0.9, None, 0.8)})
    assert ckpt.restore({"losses": at_first}) == (1, saved) and not caplog.text


def test_an_empty_dict_gets_arrays_that_are_sharded_as_they_were(ckpt: Checkpointer) -> None:
    rows = jax.NamedSharding(jax.make_mesh((jax.device_count(),), ("rows",)), jax.P("rows"))
    weight = jax.device_put(np.arange(8.0 * jax.device_count()), rows)
    ckpt.commit(1, saved := {"w": weight, "ema": {3: [weight + 1, np.ones(2)], 4: jax.numpy.asarray(0.5)}})
    _, restored = ckpt.restore(like := {"w": weight, "ema": {}})
    assert (repr(restored["ema"]), restored["ema"][3][0].sharding, like["ema"]) == (repr(saved["ema"]), rows, {})


def test_an_empty_node_that_cannot_grow_is_warned_of(ckpt: Checkpointer, caplog: pytest.LogCaptureFixture) -> None:
    ckpt.commit(1, {"stats": FrozenDict(mean=1.0)})
    ckpt.restore({"stats": FrozenDict()})
    assert "'stats.mean' and 0 more" in caplog.text


def test_a_follower_and_a_branch_get_pytrees(ckpt, healthy):
    like = {"w": jax.numpy.zeros(2)}
    ckpt.commit(1, {"w": like["w"] + 1})
    with Checkpointer(healthy.store, ckpt.run, read_only=True) as reader:
        for step, tree in reader.follow(like):
            assert tree["w"].tolist() == [step] * 2
            if step == 2:
                break
            ckpt.commit(2, {"w": like["w"] + 2})
    with Checkpointer(healthy.store, f"{ckpt.run}-branch", start_from=(ckpt.run, 1)) as branch:
        step, tree = branch.restore(like)
    assert (step, tree["w"].tolist()) == (1, [1, 1])


def test_a_held_snapshot_is_restored_without_a_commit(ckpt):
    assert ckpt.snapshot(4, {"w": jax.numpy.arange(6.0)}).wait().status == "held"
    step, tree = ckpt.restore({"w": jax.numpy.zeros(6)}, "held")
    assert (step, tree["w"].tolist(), ckpt.steps()) == (4, list(range(6)), [])


def commit_only_names(ckpt: Checkpointer, state: Any) -> None:
    """As checkpoint format 2 did."""
    with mock.patch("shardline.jax.tree.tree_entries", return_value={}):
        ckpt.commit(1, state)


def test_a_defaultdict_gets_just_the_saved_keys(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"seen": (saved := defaultdict(int, web=1, code=2))})
    assert ckpt.restore({"seen": defaultdict(int, web=0, later=0)}) == (1, {"seen": saved})


def test_two_restores_share_no_array_with_each_other_or_with_like(ckpt: Checkpointer) -> None:
    for step in (1, 2):
        ckpt.commit(step, {"position": PerRank(np.full(2, step))})
    like = {"position": PerRank(np.full(2, 0))}
    trees = like, ckpt.restore(like, 1)[1], ckpt.restore(like, 2)[1]
    assert [tree["position"].value[0] for tree in trees] == [0, 1, 2]


def test_a_list_of_keyed_goes_by_key(ckpt: Checkpointer, caplog: pytest.LogCaptureFixture) -> None:
    ckpt.commit(1, {"loader": (saved := [Keyed(0, 500), Keyed(1, 700), Keyed("a.b", 900)])})
    like = {"loader": [Keyed("a.b"), Keyed(1)]}
    assert ckpt.restore(like, unexpected="raise") == (1, {"loader": [saved[2], saved[1]]})
    assert like == {"loader": [Keyed("a.b"), Keyed(1)]} and not caplog.text


@pytest.mark.parametrize("kind", [list, tuple])
@pytest.mark.parametrize("names", [("0.a", "1.b"), ("a", "b")], ids=["by position", "by key"])
def test_both_older_ways_to_store_several_keyed_are_read(ckpt: Checkpointer, kind: Any, names: Any) -> None:
    commit_only_names(ckpt, {f"data.{name}": number for number, name in enumerate(names)})
    assert ckpt.restore({"data": kind([Keyed("a"), Keyed("b")])}) == (1, {"data": kind([Keyed("a", 0), Keyed("b", 1)])})


def test_a_tuple_of_keyed_may_have_one_key_twice(ckpt: Checkpointer) -> None:
    ckpt.commit(1, saved := {"data": (Keyed(0, 4096), Keyed(0, 7))})
    assert ckpt.restore({"data": (Keyed(0), Keyed(0))}) == (1, saved)


@pytest.mark.parametrize("keys", [("1.5", "2.7"), ("0.5", "1.7")])
def test_keys_that_begin_with_a_number_are_not_taken_for_positions(ckpt: Checkpointer, keys: tuple[str, str]) -> None:
    ckpt.commit(1, saved := {"loader": [Keyed(key, 1) for key in keys]})
    with pytest.raises(NotFoundError):
        ckpt.restore({"loader": [Keyed("5")]})
    assert ckpt.restore({"loader": [Keyed(key) for key in keys]}, unexpected="raise") == (1, saved)


def test_such_keys_are_not_taken_for_positions_if_another_checkpointer_has_saved_them(healthy: Cluster) -> None:
    run, saved = f"jax-{secrets.token_hex(4)}", {"loader": [Keyed("0.5", 1), Keyed("1.7", 2)]}
    with shardline.Checkpointer(healthy.store, run, rank=0, world_size=1, launch="numpy") as other:
        other.commit(1, saved)
        other.restore(saved, unexpected="raise")
    with Checkpointer(healthy.store, run, timeout=PATIENCE) as ckpt:
        with pytest.raises(NotFoundError):
            ckpt.restore({"loader": [Keyed("5")]})
        assert ckpt.restore({"loader": [Keyed("0.5"), Keyed("1.7")]}, unexpected="raise") == (1, saved)


def test_such_keys_are_not_taken_for_positions_if_an_earlier_version_has_saved_them(ckpt: Checkpointer) -> None:
    commit_only_names(ckpt, {"loader.0.5": 1, "loader.1.7": 2})
    with pytest.raises(NotFoundError):
        ckpt.restore({"loader": [Keyed("5")]})


def test_a_defaultdict_that_lacks_a_key_is_refused_if_only_names_were_saved(ckpt: Checkpointer) -> None:
    commit_only_names(ckpt, {"seen.1": 2})
    with pytest.raises(InvalidInputError, match=r"no place for 'seen\.1'"):
        ckpt.restore({"seen": defaultdict(int)})


def test_a_weak_scalar_that_has_turned_strong_comes_back_strong(ckpt: Checkpointer) -> None:
    like = {"scale": jax.numpy.array(1.0)}
    ckpt.commit(0, like)
    ckpt.commit(1, {"scale": like["scale"] - np.float32(0.5)})
    assert [ckpt.restore(like, step)[1]["scale"].weak_type for step in (0, 1)] == [True, False]


def test_a_restart_within_the_process_gets_the_held_step(ckpt: Checkpointer, healthy: Cluster) -> None:
    ckpt.commit(1, {"w": jax.numpy.ones(4)})
    assert ckpt.snapshot(2, {"w": jax.numpy.full(4, 2.0)}).wait(PATIENCE).status == "held"
    with Checkpointer(healthy.store, ckpt.run, timeout=PATIENCE) as restarted:
        step, restored = restarted.restore({"w": jax.numpy.zeros(4)})
    assert (step, restored["w"].tolist()) == (2, [2.0] * 4)


def test_a_value_that_differed_between_pytorch_s_ranks_needs_may_differ(healthy: Cluster) -> None:
    on_ranks(healthy, 2, save_differing_values, run := secrets.token_hex(8))
    like = {"step": jax.numpy.zeros((), int), "data": {"row": jax.numpy.zeros((), int)}}
    refusal = pytest.raises(InvalidInputError, match=r"may_differ=\['data.row'\]")
    with Checkpointer(healthy.store, run, timeout=PATIENCE) as ckpt, refusal:
        ckpt.restore(like)
    with Checkpointer(healthy.store, run, timeout=PATIENCE, may_differ=["data"]) as ckpt:
        assert ckpt.restore(like) == (1, {"step": 7, "data": {"row": 8}})
