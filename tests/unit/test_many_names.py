"""The leader plans what many ranks have in common only once, and still finds every mistake that they can make."""

import os
import time
from collections.abc import Iterator, Sequence
from typing import Any
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardline import PerRank, Shard
from shardline.agent.save.host_layout import HostLayout
from shardline.agent.save.upload import _unpack_bits
from shardline.coordinator.launch.planner import make_plan
from shardline.errors import DataLossError, InvalidInputError, UnavailableError
from shardline.format.tables import pack_host_layout, unpack_host_layouts, unpack_layout
from shardline.plan.boxes import OWN_COPIES, Tensor
from shardline.plan.bundles import Bundle, BundledLayout, Contents
from shardline.plan.layout import THIN_SLICES
from shardline.plan.rows import PlannedRows
from shardline.plan.save import plan_save
from shardline.plan.series import Series
from shardline.runtime.apart import call_apart
from shardline.worker.copy_thread import CopyThread
from shardline.worker.save.staging import Copy, Stager
from shardline.worker.state import Box, layout_of

COPY_THREAD = CopyThread()
WHOLE = np.arange(12 * 5).reshape(12, 5)


@pytest.fixture(autouse=True, scope="module")
def every_slice_is_thin() -> Iterator[None]:
    with mock.patch("shardline.plan.layout.THIN_SLICES", 1), mock.patch("shardline.plan.series.ROWS_MIN", 1):
        yield


def stage(states: Sequence[Any], may_differ: Sequence[Sequence[str]] = ()) -> list[Copy]:
    patterns = may_differ or [()] * len(states)
    return [Stager(rank, len(states), COPY_THREAD, patterns[rank]).plan(each, 1) for rank, each in enumerate(states)]


def pack(copies: list[Copy], per_host: int) -> list[HostLayout]:
    hosts = (list(range(len(copies)))[first : first + per_host] for first in range(0, len(copies), per_host))
    return [HostLayout(ranks, [copies[rank].layout for rank in ranks]) for ranks in hosts]


def verdict(copies: list[Copy], per_host: int) -> list[str] | str:
    """Do what the agents and the leader do. Return the warnings, or the error."""
    hosts, reports = pack(copies, per_host), []
    try:
        plan = make_plan(b"", {host.digest: host.layout for host in hosts})
        for host, share in zip(hosts, plan.assignments.values(), strict=True):
            found = host.samples([copies[rank].make(time.monotonic() + 600) or b"" for rank in host.ranks])
            rows = np.concatenate(host.batches(_unpack_bits(share.hashes, len(host))))
            host.add_fingerprints(found, [copies[rank].arena for rank in host.ranks], rows)
            reports.append(host.report(found))
    except InvalidInputError as error:
        return str(error)
    try:
        said = plan.copy_check.compare(*zip(*reports, strict=True), {}.get)
    except InvalidInputError as error:
        said = str(error)
    assert plan.tallies_cancel(reports, with_values=True) == (said == [])
    if len(hosts) > 1 or not isinstance(said, list):
        assert plan.tallies_cancel(reports, with_values=False) == isinstance(said, list)
    return said


def verdict_box_by_box(copies: list[Copy]) -> list[str] | str:
    """The same with no bundles and no joins: the planner gets a row for every box of every rank."""
    samples = []
    for rank, copy in enumerate(copies):
        host = HostLayout([rank], [copy.layout])
        found = host.samples([copy.make(time.monotonic() + 600) or b""])
        host.add_fingerprints(found, [copy.arena], np.arange(len(host)))
        samples.append(found[np.argsort(host._order)].tobytes())
    try:
        return plan_save(unpack_layout(each.layout) for each in copies).copy_check.compare(
            samples, [{}] * len(copies), {}.get
        )
    except InvalidInputError as error:
        return str(error)


def rows(start: int, stop: int, plus: int = 0) -> Shard:
    return Shard(WHOLE[start:stop] + plus, WHOLE.shape, (start, 0))


@st.composite
def states(draw: st.DrawFn) -> list[dict[str, Any]]:
    """Most entries are right. Some ranks lack one, some hold another value, and some slices are out of place."""
    count, parts = draw(st.integers(1, 7)), draw(st.sampled_from([1, 2, 3, 4, 6]))
    choices: dict[str, list[Any]] = {
        "value": [0.5, 0.5, 0.5, 0.25, "longer", "x" * 20_000, [], None],
        "other": [1, 1, 1, 2, None],
        "step": [np.ones(()), np.ones(()), np.ones(()), np.ones(()), np.ones(()), np.zeros(()), None],
    }
    made = []
    for rank in range(max(count, parts)):
        start, stop = (12 * (rank % parts + edge) // parts for edge in (0, 1))
        slips = [rows(start, stop, plus=1), rows(start, stop - 1), rows(max(start - 1, 0), stop), rows(0, 12)]
        state = {name: draw(st.sampled_from(values)) for name, values in choices.items()}
        state |= {"w": draw(st.sampled_from([rows(start, stop)] * 20 + slips)), "rng": PerRank(rank)}
        size = max(count, parts)
        number, copies, plus = draw(
            st.sampled_from([(rank, size, 0)] * 20 + [(0, size, 0), (rank, size, 1), (0, 1, 0)])
        )
        state |= {name: Shard(WHOLE + plus, WHOLE.shape, (0, 0), number, copies) for name in ("a", "z")}
        made.append({name: value for name, value in state.items() if value is not None})
    return made


@settings(max_examples=300)
@given(states(), st.integers(1, 4))
def test_bundles_series_joins_and_tallies_change_no_error_and_no_warning(
    job: list[dict[str, Any]], per_host: int
) -> None:
    copies = stage(job)
    assert verdict(copies, per_host) == verdict_box_by_box(copies)


def titan(rank: int, stage_number: int = 0) -> dict[str, Any]:
    settings = {f"{stage_number}.groups.{number}.lr": 0.5 for number in range(2000)}
    return settings | {f"{stage_number}.w": rows(rank, rank + 1), f"{stage_number}.step": np.ones(())}


def planned_rows(job: Sequence[Any], per_host: int = 4) -> int:
    planned, hosts = PlannedRows(joins=True), unpack_host_layouts(host.layout for host in pack(stage(job), per_host))
    for host in hosts:
        planned.add(host)
    return len(planned.layout.boxes)


def test_each_stage_s_tiny_entries_are_planned_once_and_each_host_s_slices_as_one() -> None:
    assert planned_rows([titan(rank % 12, rank // 12) for rank in range(24)]) == 2 * (2001 + 3)


@pytest.mark.parametrize(("ranks", "rows_left"), [(64, 16), (128, 2)])
def test_only_thin_slices_are_stored_next_to_their_neighbours(ranks: int, rows_left: int) -> None:
    job = [dict.fromkeys("ab", Shard(np.zeros(2), (2 * ranks,), (2 * rank,))) for rank in range(8)]
    with mock.patch("shardline.plan.layout.THIN_SLICES", THIN_SLICES):
        assert planned_rows(job, per_host=8) == rows_left


def test_a_name_that_only_one_host_has_leaves_most_of_its_bundles_in_common() -> None:
    job = [titan(rank) | {f"0.groups.1000.loader.{rank // 4}": 0.5} for rank in range(12)]
    assert planned_rows(job) < 1.25 * 2001


def test_every_rank_with_a_different_copy_is_named_though_its_host_s_bundle_was_not_planned() -> None:
    job = [titan(rank) for rank in range(12)]
    for rank in (2, 4, 11):  # beside the original, first on a later host, and last on one
        job[rank]["0.groups.7.lr"] = 0.25
    (warning,) = list(verdict(stage([each | {OWN_COPIES: None} for each in job]), 4))
    for said in warning, str(verdict(stage(job), 4)):
        assert said.startswith("'0.groups.7.lr' differs between ranks 0, 2, 4, 11, which hold it as copies")
    job[9]["0.step"] = np.zeros(())
    assert str(verdict(stage(job), 4)).startswith("'0.step' differs between ranks 0, 9, which hold it as copies")


def test_disagreements_name_all_holders_of_a_bundle() -> None:
    job = [{"n": np.ones(2 if rank == 9 else 1, np.int8)} for rank in range(12)]
    assert "int8 of shape (1,) on ranks 0-8, 10, 11, but int8 of shape (2,) on rank 9" in verdict(stage(job), 4)
    copies = stage([job[0]] * 12, [["n"], *[[]] * 11])
    assert "names 'n' on rank 0, but not on ranks 1-11." in verdict(copies, 4)


@pytest.mark.parametrize("per_host", [2, 3])
def test_copies_of_slices_are_compared_however_the_hosts_have_joined_them(per_host: int) -> None:
    job = [{"w": rows(3 * (rank % 4), 3 * (rank % 4) + 3)} for rank in range(8)]
    assert verdict(stage(job), per_host) == []
    job[5]["w"] = rows(3, 6, plus=1)
    assert str(verdict(stage(job), per_host)).startswith("'w' differs between ranks 1, 5,")


def test_a_report_with_too_few_fingerprints_is_refused() -> None:
    (host,) = pack(stage([{"a": 1, "b": 2}] * 2), 2)
    check = make_plan(b"", {b"": host.layout}).copy_check
    for samples, deviations in (bytes(8), {}), (bytes(16), {0: {1: bytes(8)}}):
        with pytest.raises(DataLossError, match="did not hash every box"):
            check.compare([samples], [deviations], {}.get)


SCALAR = Tensor("a", "int8", ())


@pytest.mark.parametrize(
    "bundles",
    [
        [Bundle([], Contents([SCALAR], [1]))],
        [Bundle([-1], Contents([SCALAR], [1]))],
        [Bundle([0], Contents([SCALAR], []))],
        [Bundle([0], Contents([SCALAR], [-1]))],
        [Bundle([0], Contents([SCALAR], [1 << 63]))],
        [Bundle([0], Contents([Tensor("a", "int8", (0,))], [1]))],
        [Bundle([0], Contents([Tensor("a", "int8", (1 << 61, 1 << 61))], [0]))],
        [Bundle([0], Contents([SCALAR] * 2048, [1] * 2048))] * 1025,
    ],
)
def test_malformed_bundles_are_refused(bundles: list[Bundle]) -> None:
    layout = BundledLayout([], layout_of([], 0)[0].boxes, bundles)
    with pytest.raises(InvalidInputError, match="Malformed"):
        make_plan(b"", {b"": pack_host_layout(layout)})


def experts(rank, ranks=12):
    return {f"{rank % 3}.{number}": Shard(WHOLE, WHOLE.shape, (0, 0), rank // 3, ranks // 3) for number in range(50)}


def test_replicas_that_many_ranks_hold_alike_are_read_once():
    assert planned_rows([experts(rank) for rank in range(12)]) == 3 * 50


def test_a_rank_whose_tensors_have_changed_places_is_found():
    job = [
        {name: Shard(WHOLE + (name == "ab"[rank == 3]), WHOLE.shape, (0, 0), rank, 4) for name in "ab"}
        for rank in range(4)
    ]
    assert str(verdict(stage(job), 2)).startswith("'a' differs between ranks 0, 3,")


def one_box(replica=0):
    return layout_of([Box("w", "int8", (2,), (0,), (2,), 1, replica, 2)], 0)[0]


@pytest.mark.parametrize(
    "series",
    [
        Series(1, 0, 0, one_box()),
        Series(0, -1, 0, one_box()),
        Series(0, 0, 2, one_box()),
        Series(0, 0, 1, one_box(replica=1)),
        Series(0, 0, 0, layout_of([], 0)[0]),
    ],
)
def test_malformed_series_are_refused(series):
    nothing = BundledLayout([], layout_of([], 0)[0].boxes)
    with mock.patch("shardline.format.tables.take_series", lambda _: (nothing, [series])):
        packed = pack_host_layout(nothing)
    with pytest.raises(InvalidInputError, match="Malformed"):
        make_plan(b"", {b"": packed})


def test_another_process_gives_the_same_plan_and_the_same_errors():
    layouts = {host.digest: host.layout for host in pack(stage([experts(rank) for rank in range(12)]), 4)}
    here, apart = make_plan(b"", layouts), call_apart(make_plan, b"", layouts)
    assert apart.page_index == here.page_index and apart.copy_check.weights(1) == here.copy_check.weights(1)
    layouts.popitem()
    with pytest.raises(InvalidInputError, match="No rank holds replica 3 of the 4"):
        call_apart(make_plan, b"", layouts)
    with pytest.raises(UnavailableError, match="ended with status 9"):
        call_apart(os._exit, 9)
