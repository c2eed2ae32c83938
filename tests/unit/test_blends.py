"""A box that several replicas write is stored as every rank has passed it, or the save fails."""

import math
from collections.abc import Iterator, Sequence
from itertools import product
from typing import Any
from unittest import mock

import numpy as np
import pytest

from shardline import InvalidInputError, Shard
from shardline.agent.save.host_layout import HostLayout
from shardline.agent.save.upload import _unpack_bits
from shardline.coordinator.launch.planner import make_plan
from shardline.format.tables import unpack_layout
from shardline.plan import layout
from shardline.plan.layout import owned_parts
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save.staging import Stager

SHAPE = (12, 8)


@pytest.fixture(autouse=True)
def tiny_parts() -> Iterator[None]:
    with mock.patch.object(layout, "PIECE_BYTES_MIN", 64):
        yield


def stored(arrays: Sequence[Any], replicas: int, per_host: int, damaged: int | None = None) -> Any:
    """Do what the agents and the leader do. Return the box as it would be stored, or why the save fails."""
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
        if damaged in host.ranks:
            np.frombuffer(copies[damaged].arena.view, np.uint8)[:] ^= 1
        for rows in host.batches(host.may_have_copies(size)):
            host.add_fingerprints(found, [copies[rank].arena for rank in host.ranks], rows)
        reports.append(host.report(found))
        boxes = host._boxes[np.flatnonzero(_unpack_bits(share.uploads, len(host)))]
        for rank in boxes.rank[boxes.itemsize == 4].tolist():
            owned = owned_parts(unpack_layout(copies[rank].layout))
            (part,) = (tuple(map(slice, owned.lo[row], owned.hi[row])) for row in np.flatnonzero(owned.itemsize == 4))
            box[part] = arrays[rank][part]
    thread.close()
    try:
        plan.copy_check.compare(*zip(*reports, strict=True), lambda rank: f"h{rank // per_host}")
    except InvalidInputError as error:
        assert not plan.tallies_cancel(reports, with_values=False)
        return str(error)
    assert plan.tallies_cancel(reports, with_values=True)
    return box


@pytest.mark.parametrize(("ranks", "replicas", "per_host"), [(2, 2, 1), (3, 3, 2), (4, 4, 4), (8, 8, 3), (6, 3, 2)])
def test_a_box_is_stored_only_if_all_ranks_have_passed_it(ranks: int, replicas: int, per_host: int) -> None:
    same = np.arange(96, dtype=np.int32).reshape(SHAPE)
    assert np.array_equal(stored([np.asfortranarray(same), *[same] * (ranks - 1)], replicas, per_host), same)
    for row, rank in product(range(SHAPE[0]), (0, ranks - 1)):
        arrays = np.stack([same] * ranks)
        arrays[rank, row, row % SHAPE[1]] += 1
        assert stored(list(arrays), replicas, per_host).startswith("'w' differs between ranks")


def test_the_differences_of_two_parts_do_not_cancel() -> None:
    assert "'w' differs" in stored([np.zeros(SHAPE, np.int32), np.ones(SHAPE, np.int32)], 2, 1)


@pytest.mark.parametrize("rows", [(0, 4), (0, 8), (4, 8)])
def test_no_way_in_which_three_replicas_differ_in_two_parts_is_stored(rows: tuple[int, int]) -> None:
    for changes in product(product((0, 1), repeat=2), repeat=3):
        arrays = np.zeros((3, *SHAPE), np.int32)
        arrays[:, rows, 0] = changes
        assert isinstance(stored(list(arrays), 3, 2), str) == (len(set(changes)) > 1)


def test_a_part_that_is_damaged_after_its_copy_fails_the_save() -> None:
    assert "outvote rank 1 on host 'h0'." in stored([np.ones(SHAPE, np.int32)] * 3, 3, 2, damaged=1)


@pytest.mark.parametrize("replicas", [1, 5])
@pytest.mark.parametrize(
    ("values", "said"),
    [
        ([1, 0, 0, 0, 0], "outvote rank 0 on host 'h0'."),
        ([0, 0, 0, 1, 0], "outvote rank 3 on host 'h1'."),
        ([0, 2, 0, 0, 1], "outvote ranks 1, 4 on hosts 'h0', 'h2'."),
        ([0, 0, 1, 1, 2], "`may_differ`"),
    ],
)
def test_the_error_names_the_ranks_that_a_majority_outvotes(values: list[int], said: str, replicas: int) -> None:
    reason = stored([np.full(SHAPE, each, np.int32) for each in values], replicas, 2)
    assert said in reason and ("outvote" in reason) != ("may_differ" in reason)
