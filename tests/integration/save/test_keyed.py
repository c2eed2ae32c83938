"""Values that differ by a key other than the rank."""

import logging
import secrets
import subprocess
from typing import Any

import numpy as np
import pytest
import torch
from commands import argv
from harness import PATIENCE, Cluster, eventually

import shardline.torch
from shardline import InvalidInputError, Keyed, NotFoundError, Outcome
from shardline.limits import MIB
from shardline.torch.locator import Locator
from shardline.torch.tensors import Sharder
from shardline.worker.state import FlatState


def test_copies_of_a_key_may_differ_in_content_and_size(healthy: Cluster, caplog: pytest.LogCaptureFixture) -> None:
    def copy_on(rank: int, step: int) -> bytes:
        return bytes([rank]) * int(10 ** ((rank + step) % 6))

    with healthy.launch(run := secrets.token_hex(8), 6, may_differ=["loader"]) as job:
        for step in 1, 2:
            outcome = job.save(step, lambda rank: {"loader": Keyed(rank % 2, copy_on(rank, step))})  # noqa: B023
            assert outcome == Outcome("committed")
    assert not [each for each in caplog.records if each.levelno >= logging.WARNING]
    with healthy.launch(run, 1, read_only=True) as job:
        job.ranks[0].restore({"loader": (both := [Keyed(0), Keyed(1)])})
        assert (described := job.ranks[0].describe()) and described.values == {"loader.0", "loader.1"}
        job.ranks[0].restore({"loader": Keyed(0)}, unexpected="raise")
        job.ranks[0].restore(by_name := {"loader": {"1": None}})
        with pytest.raises(NotFoundError, match=r"loader\.2"):
            job.ranks[0].restore({"loader": Keyed(2)})
    assert both == [Keyed(0, copy_on(0, 2)), Keyed(1, copy_on(1, 2))]
    assert by_name["loader"]["1"] == both[1].value


def test_a_reader_fetches_only_its_key(cluster: Cluster) -> None:
    values = [np.random.default_rng(key).bytes(MIB) for key in range(32)]
    with cluster.launch(run := secrets.token_hex(8), 2) as job:
        job.save(1, lambda rank: {"loader": [Keyed(key, values[key]) for key in range(rank, 32, 2)]})
    with cluster.launch(run, 1, site="reader", read_only=True) as job:
        job.ranks[0].restore({"loader": (mine := Keyed(7))})
    assert mine.value == values[7]
    eventually(lambda: cluster.bytes_out_of_nodes() >= MIB)
    assert cluster.bytes_out_of_nodes() < 8 * MIB


@pytest.mark.parametrize(
    ("state", "words"),
    [
        ({"a": Keyed(None, 1)}, "key of 'a' must be a string or an integer"),  # type: ignore[arg-type]
        ({"a": [Keyed(1, 1), Keyed("1", 2)]}, r"both named 'a\.1'"),
        ({"a": Keyed(1, 1), "a.1": 2}, r"both named 'a\.1'"),
    ],
)
def test_bad_keys_are_refused(state: Any, words: str) -> None:
    locator = Locator(Sharder())
    for flatten in FlatState, lambda each: locator.locate(locator.walk(each)):
        with pytest.raises(InvalidInputError, match=words):
            flatten(state)


class Holder:
    def __init__(self, state: Any) -> None:
        self.state = state

    def state_dict(self) -> Any:
        return self.state

    def load_state_dict(self, state: Any) -> None:
        self.state = state


def test_objects_and_tensors_under_keys(healthy: Cluster, caplog: pytest.LogCaptureFixture) -> None:
    options: Any = {"host": healthy.host("host-0"), "rank": 0, "world_size": 1, "launch": "a"}
    with shardline.torch.Checkpointer(healthy.store, secrets.token_hex(8), **options) as ckpt:
        loaders = [Keyed(f"dp_rank_{key}", Holder({"seen": [key], "rng": torch.full([2], key)})) for key in (1, 2)]
        ckpt.commit(1, {"loader": loaders, "app": Holder({"count": [Keyed(1, "one"), Keyed(2, "two")]})})
        loader, app = Holder({}), Holder({"count": Keyed(2)})
        ckpt.restore({"loader": Keyed("dp_rank_2", loader), "app": app}, unexpected="raise")
        ckpt.restore({"loader": Keyed("dp_rank_3", absent := Holder("as it was"))}, missing="skip")
    assert absent.state == "as it was"
    assert (loader.state["seen"], loader.state["rng"].tolist()) == ([2], [2, 2])
    assert app.state == {"count": Keyed(2, "two")}
    assert not [each for each in caplog.records if each.levelno >= logging.WARNING]


def test_different_values_under_one_key_are_not_dropped_in_silence(healthy: Cluster) -> None:
    with healthy.launch(secrets.token_hex(8), 2) as job:
        assert job.save(1, lambda rank: {"loader": Keyed(0, {"position": rank})}).status == "failed"
        assert "loader.0" in job.save(2, lambda rank: {"loader": Keyed(0, bytes(9999 * rank))}).reason
        # One rank's box still has room for its longer value.
        assert job.save(3, lambda _: {"loader": Keyed(0, 7)}) == Outcome("committed")
        job.each(lambda ckpt: ckpt.restore({"loader": Keyed(0)}, unexpected="raise"))
        assert (described := job.ranks[0].describe()) and not described.tensors


def test_equal_values_under_one_key_may_be_packed_differently(healthy: Cluster) -> None:
    values = {"epoch": 1, "rows": [{"a": 0, "b": 2}]}, {"rows": [{"b": 2, "a": 0.0}], "epoch": 1}
    with healthy.launch(secrets.token_hex(8), 2) as job:
        assert job.save(1, lambda rank: {"place": Keyed(0, values[rank])}) == Outcome("committed")


def test_no_digest_is_shown_to_the_user(healthy: Cluster) -> None:
    with healthy.launch(run := secrets.token_hex(8), 2) as job:
        assert "'Keyed place.0' differs" in job.save(1, lambda rank: {"place": Keyed(0, rank)}).reason
        assert job.save(2, lambda _: {"place": Keyed(0, 7)}) == Outcome("committed")
    shown = subprocess.check_output(argv(healthy, "show", run), text=True, timeout=PATIENCE)
    assert "place.0" in shown and "digest" not in shown
