"""A box that several replicas write is stored as some rank's copy, or the save fails."""

import math
from collections.abc import Iterator, Sequence
from itertools import product
from typing import Any
from unittest import mock

import numpy as np
import pytest

from shardline import InvalidInputError, Shard
from shardline.agent.save.host_layout import HostLayout
from shardline.coordinator.launch.planner import make_plan
from shardline.format.tables import unpack_layout
from shardline.plan import layout
from shardline.plan.layout import owned_parts
from shardline.worker.copy_thread import CopyThread
from shardline.worker.staging import Stager

SHAPE = (12, 8)


@pytest.fixture(autouse=True)
def tiny_parts_that_no_sample_sees() -> Iterator[None]:
    with (
        mock.patch.object(layout, "PIECE_BYTES_MIN", 64),
        mock.patch("shardline.worker.staging.hashed_by_worker", lambda boxes: np.zeros(len(boxes), np.int64)),
    ):
        yield


def stored(arrays: Sequence[Any], replicas: int, per_host: int) -> Any:
    """Do what the agents and the leader do. Return the box as it would be stored, or None if the save fails."""
    thread, size = CopyThread(), len(arrays)
    states = [
        {"own": Shard(np.ones(1), (size,), (rank,)), "w": Shard(array, SHAPE, (0, 0), rank % replicas, replicas)}
        | {"a": Shard(np.arange(64), (64,), (0,), rank, size), "step": 1}
        for rank, array in enumerate(arrays)
    ]
    copies = [Stager(rank, size, thread).plan(state, 1) for rank, state in enumerate(states)]
    ranks = (list(range(size))[first : first + per_host] for first in range(0, size, per_host))
    hosts = [HostLayout(each, [copies[rank].layout for rank in each]) for each in ranks]
    plan, reports, box = make_plan(b"", {host.digest: host.layout for host in hosts}), [], np.full(SHAPE, -1, np.int32)
    for host, share in zip(hosts, plan.assignments.values(), strict=True):
        found = host.samples([copies[rank].make(math.inf) or b"" for rank in host.ranks])
        for rows in host.batches(host.may_have_copies(size)):
            host.add_fingerprints(found, [copies[rank].arena for rank in host.ranks], rows, step=1)
        reports.append(host.report(found))
        boxes = host._boxes[np.flatnonzero(share.uploads)]
        for rank in boxes.rank[boxes.itemsize == 4].tolist():
            owned = owned_parts(unpack_layout(copies[rank].layout))
            (part,) = (tuple(map(slice, owned.lo[row], owned.hi[row])) for row in np.flatnonzero(owned.itemsize == 4))
            box[part] = arrays[rank][part]
    thread.close()
    try:
        plan.copy_check.compare(*zip(*reports, strict=True))
    except InvalidInputError as error:
        assert "'w' differs between ranks" in str(error)
        return None
    return box


@pytest.mark.parametrize(("ranks", "replicas", "per_host"), [(2, 2, 1), (3, 3, 2), (4, 4, 4), (8, 8, 3), (6, 3, 2)])
def test_what_is_stored_is_one_rank_s_copy_and_two_ranks_have_each_item(
    ranks: int, replicas: int, per_host: int
) -> None:
    chance, same = np.random.default_rng(ranks), np.arange(96, dtype=np.int32).reshape(SHAPE)
    assert np.array_equal(stored([np.asfortranarray(same), *[same] * (ranks - 1)], replicas, per_host), same)
    for _ in range(12):
        other = same + (chance.random(SHAPE) < 0.03).astype(np.int32)
        arrays = [other if each else same for each in chance.random(ranks) < 0.4]
        if (box := stored(arrays, replicas, per_host)) is not None:
            assert any(np.array_equal(box, each) for each in arrays)
            assert np.sum([box == each for each in arrays], axis=0).min() >= 2


def test_the_differences_of_two_parts_do_not_cancel() -> None:
    assert stored([np.zeros(SHAPE, np.int32), np.ones(SHAPE, np.int32)], 2, 1) is None


@pytest.mark.parametrize("rows", [(0, 4), (0, 8), (4, 8)])
def test_no_way_in_which_three_replicas_differ_in_two_parts_gives_a_blend(rows: tuple[int, int]) -> None:
    for changes in product(product((0, 1), repeat=2), repeat=3):
        arrays = np.zeros((3, *SHAPE), np.int32)
        arrays[:, rows, 0] = changes
        box = stored(list(arrays), 3, 2)
        assert box is None or any(np.array_equal(box, each) for each in arrays)
