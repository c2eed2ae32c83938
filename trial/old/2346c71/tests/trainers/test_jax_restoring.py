"""A JAX restore gives back what was saved, or refuses or warns, and leaves `like` as it is."""

import secrets
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import jax
import numpy as np
import pytest
from harness import PATIENCE, Cluster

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
def test_a_shorter_tuple_is_warned_of(ckpt: Checkpointer, caplog: pytest.LogCaptureFixture, at_first: Any) -> None:
    ckpt.commit(1, {"losses": (0.9, 0.8)})
    ckpt.restore({"losses": (0.0, 0.0)})
    assert not caplog.text
    ckpt.restore({"losses": at_first})
    assert f"'losses.{len(at_first)}' and" in caplog.text


def test_a_defaultdict_that_lacks_a_saved_key_is_refused(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"seen": (saved := defaultdict(int, web=1, code=2))})
    with pytest.raises(InvalidInputError, match=r"no place for 'seen\.code'"):
        ckpt.restore({"seen": defaultdict(int, web=0)})
    assert ckpt.restore({"seen": defaultdict(int, web=0, code=0)}) == (1, {"seen": saved})


def test_two_restores_share_no_array_with_each_other_or_with_like(ckpt: Checkpointer) -> None:
    for step in (1, 2):
        ckpt.commit(step, {"position": PerRank(np.full(2, step))})
    like = {"position": PerRank(np.full(2, 0))}
    trees = like, ckpt.restore(like, 1)[1], ckpt.restore(like, 2)[1]
    assert [tree["position"].value[0] for tree in trees] == [0, 1, 2]


@pytest.mark.parametrize("is_older", [False, True])
def test_a_list_of_keyed_goes_by_key(ckpt: Checkpointer, caplog: pytest.LogCaptureFixture, is_older: bool) -> None:
    """Earlier versions put each item's position in its name, as a dict of positions still does."""
    saved = [Keyed(0, 500), Keyed(1, 700), Keyed("a.b", 900)]
    ckpt.commit(1, {"loader": dict(enumerate(saved)) if is_older else saved})
    like = {"loader": [Keyed("a.b"), Keyed(1)]}
    assert ckpt.restore(like, unexpected="raise") == (1, {"loader": [saved[2], saved[1]]})
    assert like == {"loader": [Keyed("a.b"), Keyed(1)]} and not caplog.text


def test_a_key_that_an_older_version_saved_at_two_positions_gets_its_own_position_s_value(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"data": {0: [Keyed(0, "dp 0"), Keyed(1, "dp 1")], 1: [Keyed(0, "tp 0"), Keyed(1, "tp 1")]}})
    assert ckpt.restore({"data": (Keyed(1), Keyed(0))}) == (1, {"data": (Keyed(1, "dp 1"), Keyed(0, "tp 0"))})


@pytest.mark.xfail(strict=True, raises=shardline.NotSavedError, reason="Its items go by their keys alone.")
def test_a_tuple_of_keyed_may_have_one_key_twice(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"data": (Keyed(0, 4096), Keyed(0, 7))})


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="With no mark, these are an older list's names.")
def test_such_keys_are_not_taken_for_positions_if_an_earlier_version_has_saved_them(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"loader.0.5": 1, "loader.1.7": 2})  # These names are all that it saved for "0.5" and "1.7".
    with pytest.raises(NotFoundError):
        ckpt.restore({"loader": [Keyed("5")]})


def test_the_advice_for_a_defaultdict_that_lacks_a_key_works(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"bare": (counts := defaultdict(int, {1: 2})), "whole": Keyed(0, counts)})
    with pytest.raises(shardline.InvalidInputError, match="under JAX in a Keyed"):
        ckpt.restore({"bare": defaultdict(int)})
    assert ckpt.restore({"whole": Keyed(0)}) == (1, {"whole": Keyed(0, counts)})
