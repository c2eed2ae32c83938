"""Who a save waits for, and what `show` and `report` say of it afterwards."""

import contextlib
import html
import re
import subprocess
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest
from commands import argv, shardline, shardline_json
from harness import PATIENCE, Cluster, State, eventually, in_background, outcome_of, split, tensor_of
from proxy import GET, PUT, before_nodes, holding

from shardline.admin.client import Admin
from shardline.admin.report.page import draw_page
from shardline.admin.report.stragglers import Straggler, headline
from shardline.coordinator.launch.barrier import SaveBarrier
from shardline.coordinator.launch.membership import Membership
from shardline.coordinator.launch.save import LeaderSave
from shardline.coordinator.status.traces import RecentTraces, TraceBuilder
from shardline.errors import UnavailableError
from shardline.format import FORMAT_VERSION
from shardline.format.manifest import Index, Manifest, Root, unpack_manifest
from shardline.format.records import Attempt, Checkpoint, SaveId
from shardline.format.timeline import STATS, HostTrace, NodeLane, Phase, Span, Timeline, pack_timeline, unpack_timeline
from shardline.protocol.coordinator_api import HostSave, LaunchId, OperationId, SlowHost, UploadGrant, UploadResult
from shardline.protocol.summaries import AlikeSaves
from shardline.rpc.client import LeaderClient
from shardline.rpc.manifests import list_tensors, look_at

NOT_FOUND = 5
ATTEMPT = Attempt(1, 0)
UPLOAD = UploadGrant(ATTEMPT, 1, b"plan")


def told(ranks: list[int], is_whole: bool = True, has_uploaded: bool = False) -> HostSave:
    report = UploadResult(UPLOAD, [], b"", "") if has_uploaded else None
    return HostSave(ATTEMPT, ranks, 600, 0, [()], bytes(ranks) if is_whole else None, report)


def test_a_save_in_flight_names_the_hosts_that_it_waits_for() -> None:
    (membership := Membership()).hosts = dict(enumerate("aabbcc"))
    barrier = SaveBarrier(ATTEMPT, 6, membership, 100, 600)
    barrier.add(AlikeSaves.of([(1, told([0, 1]))]), 100)
    barrier.add(AlikeSaves.of([(2, told([2], is_whole=False))]), 101)
    save = LeaderSave(barrier)
    assert save.slowest_hosts(103) == [
        SlowHost("b", "rank 3", "copying", 3),
        SlowHost("c", "ranks 4, 5", "no word yet", 3),
    ]
    barrier.add(AlikeSaves.of([(2, told([2, 3]))]), 104)
    barrier.add(AlikeSaves.of([(3, told([4, 5]))]), 104)
    save.upload, save.upload_began = UPLOAD, 105
    barrier.add(AlikeSaves.of([(1, told([0, 1], has_uploaded=True))]), 106)
    barrier.add(AlikeSaves.of([(3, told([4, 5], has_uploaded=True))]), 106)
    assert save.slowest_hosts(107) == [SlowHost("b", "ranks 2, 3", "uploading", 2)]
    membership.hosts = {rank: str(rank) for rank in range(99)}
    assert len(LeaderSave(SaveBarrier(ATTEMPT, 99, membership, 0, 600)).slowest_hosts(1)) == 8


def host_trace(
    host: str, rank: int, clock: float, sent: float, uploaded: float | None, node_seconds: float = 1
) -> HostTrace:
    """It copies from 0 to 1 and uploads from 2, on a clock that is ahead by `clock`."""
    marks: list[tuple[Phase, float, float]] = [("copying", 0, 1), ("waiting", 1, 2), ("uploading", 2, uploaded or sent)]
    spans = [Span(doing, clock + start, clock + end) for doing, start, end in marks]
    node_stats = np.array([(clock + 2, clock + (uploaded or sent), 100, 2, 2 * node_seconds, 0, 0)], STATS).tobytes()
    return HostTrace(host, [rank], clock + sent, spans, uploaded is not None, 100, "n:1", node_stats, 1)


def test_hosts_whose_clocks_disagree_land_on_one_timeline() -> None:
    trace_builder = TraceBuilder("save", 7, 2, 50)
    trace_builder.add(host_trace("a", 0, clock=9000, sent=3, uploaded=3), now=53)
    trace_builder.add(host_trace("b", 1, clock=-40, sent=2, uploaded=None), now=52)
    trace_builder.add(
        host_trace("b", 1, clock=-40, sent=6, uploaded=6, node_seconds=3), now=59
    )  # three seconds under way
    timeline = unpack_timeline(pack_timeline(trace_builder.timeline({"node": "n:1", "idle": "n:2"})))
    assert [host.spans[-1] for host in timeline.hosts] == [Span("uploading", 2, 3), Span("uploading", 2, 6)]
    assert timeline.nodes == [NodeLane("idle"), NodeLane("node", 2, 6, 200, 4, mean_seconds=2)]
    assert headline(timeline).startswith("b (rank 1) took 4.0 s to upload")


def test_nonsense_from_a_host_does_not_fail_a_commit() -> None:
    trace_builder = TraceBuilder("save", 7, 2, 50)
    trace_builder.add(host_trace("a", 0, clock=np.nan, sent=3, uploaded=3, node_seconds=np.inf), now=53)
    assert len(unpack_timeline(pack_timeline(trace_builder.timeline({"node": "n:1"}))).hosts) == 1


def test_the_recent_traces_keeps_the_latest_of_few_occasions_and_runs() -> None:
    def operation(run: int, number: int) -> OperationId:
        return OperationId(LaunchId(str(run), "launch"), "restore", 1, number)

    recent_traces = RecentTraces()
    for run in range(100):
        for number in (1, 2, 3, 0):  # the last is a straggler's, from long ago
            recent_traces.keep(operation(run, number), TraceBuilder("restore", 1, 1, now=number))
    assert recent_traces.last("99", "restore").began == 3
    assert recent_traces.find(operation(99, 1)) is recent_traces.find(operation(0, 3)) is None


def test_a_manifest_from_before_timelines_is_read() -> None:
    index = Index(Root(1, [], [], []), [])
    assert unpack_manifest(bytes([FORMAT_VERSION]) + msgspec.msgpack.encode([[], index, []])) == Manifest([], index)


def test_a_page_of_many_hosts_names_few_and_trusts_no_name() -> None:
    trace_builder = TraceBuilder("save", 7, 300, 0)
    for rank in range(300):
        end = 9 if rank == 123 else 3
        trace_builder.add(host_trace(f"<script>{rank}", rank, clock=0, sent=end, uploaded=end), now=end)
    page = draw_page("<script>", trace_builder.timeline({"<script>": "n:1"}))
    assert "<h1>&lt;script&gt;123 (rank 123) took 7.0 s" in page
    assert page.count('<rect class="uploading"') > 300 > 4 * page.count("<text")
    assert not re.search("<script|http|src=|href=|url\\(", page)


def test_the_last_of_many_hosts_that_vary_is_no_straggler() -> None:
    trace_builder = TraceBuilder("save", 7, 256, 0)
    for rank, end in enumerate(np.linspace(3, 9, 256).tolist()):
        trace_builder.add(host_trace(f"host-{rank}", rank, clock=0, sent=end, uploaded=end), now=end)
    assert headline(trace_builder.timeline({})) == "No host or node stands out."


def test_show_tells_how_each_tensor_is_cut(healthy: Cluster) -> None:
    rows, wide = tensor_of(1, (1001, 6)), tensor_of(2, (3, 40))

    def state(rank: int) -> State:
        # So many chunks that they are listed in buckets, whose edges they straddle. The two hosts hold them in turn,
        # since a host's neighbouring slices would be stored as one chunk.
        fine = [split(rows, 4 * part + (0, 2, 1, 3)[rank], 100) for part in range(25)]
        return {"a": {"rows": fine, "[wide]": split(wide, rank, 4, axis=1)}, "lr": 0.1, "none": np.zeros((0, 2))}

    with healthy.launch("shown", 4) as job:
        assert job.save(5, state).status == "committed"
        job.commit(6)
    shown = shardline_json(healthy, "show", "shown", "--step", 5)
    assert (shown["step"], shown["world_size"], shown["segments"]) == (5, 4, {"4+2": 2})
    assert sum(each["bytes"] for each in shown["tensors"]) == shown["bytes"] - shown["own_bytes"]
    assert {host["name"] for host in shown["timings"]["slowest_hosts"]} == {"host-0", "host-1"}
    assert 0 < shown["timings"]["stall_seconds"] <= shown["timings"]["commit_seconds"]
    text = shardline(healthy, "show", "shown", "--step", 5, "--match", "a.*")
    assert re.search(r"a\.rows +int32 +\(1001, 6\) +24\.0 kB +100 of \(10-11, 6\)", text)
    assert re.search(r"a\.\[wide\] .* 4 of \(3, 10\)", text)
    assert "lr" not in text
    assert "matches" in shardline(healthy, "show", "shown", "--match", "a.*", exits=NOT_FOUND)


def can_draw(cluster: Cluster, folder: Path, *words: str) -> bool:
    return subprocess.run(argv(cluster, "report", *words), cwd=folder, timeout=PATIENCE).returncode == 0


def drawn(cluster: Cluster, folder: Path, run: str, *options: str) -> tuple[Timeline, list[Straggler]]:
    result = shardline_json(cluster, "report", run, *options, "--out", folder / "page.html")
    stragglers = msgspec.convert(result["stragglers"], list[Straggler])
    assert all(html.escape(each.sentence) in (folder / "page.html").read_text() for each in stragglers)
    return msgspec.convert(result["timeline"], Timeline), stragglers


@pytest.mark.parametrize("commits", [1, 99])
def test_a_look_starts_over_if_its_step_is_retired_but_not_for_ever(healthy: Cluster, commits: int) -> None:
    run = f"looked-at-{commits}"

    async def look(leader: LeaderClient) -> int:
        async def list_late(checkpoint: Checkpoint, save: SaveId) -> int:
            if checkpoint.step < commits:
                job.commit(checkpoint.step + 1)
            await list_tensors(leader, save)
            return checkpoint.step

        return await look_at(leader, run, None, list_late)

    with healthy.launch(run, 1, keep_last=1) as job:
        job.commit(0)
        with pytest.raises(UnavailableError, match="faster than") if commits > 1 else contextlib.nullcontext():
            assert Admin(healthy.store, healthy.token, PATIENCE).converse(look) == 1


def test_a_late_host_is_named_even_by_the_next_leader(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.launch("run", 3, hosts=3) as job:
        saves = job.begin(1, ranks=[0, 2])
        time.sleep(4)
        assert outcome_of(saves + job.begin(1, ranks=[1])).status == "committed"
    cluster.restart(cluster.processes("coordinator")[0].name)
    timeline, stragglers = drawn(cluster, tmp_path, "run", "--timeout", str(PATIENCE))
    assert any(each.name == "host-1" and "called late" in each.sentence for each in stragglers), timeline
    assert sum(host.bytes for host in timeline.hosts) == tensor_of(1).nbytes
    assert sum(node.requests for node in timeline.nodes) >= 3 * 6
    assert "no restore" in shardline(cluster, "report", "run", "--restore", exits=NOT_FOUND)
    assert "only one" in shardline(cluster, "report", "run", "--restore", "--failed", exits=2)


def test_a_node_that_does_not_answer_a_save_is_named(cluster: Cluster, tmp_path: Path) -> None:
    nodes = before_nodes(cluster)
    with cluster.launch("run", 2) as job, holding(nodes[2:3], PUT):
        job.commit(1)
    timeline, stragglers = drawn(cluster, tmp_path, "run")
    assert (stragglers[0].name, timeline.nodes[2].bytes) == ("node-2", 0)
    assert timeline.nodes[2].outrun == timeline.nodes[2].requests == 2 * 2  # each host tries it again at the end


def test_a_node_that_does_not_answer_a_restore_is_named(cluster: Cluster, tmp_path: Path) -> None:
    nodes, whole = before_nodes(cluster), tensor_of(1)
    with cluster.launch("run", 1) as job:
        job.commit(1)
    with cluster.launch("run", 1, read_only=True) as reader, holding(nodes, GET) as gets:
        restoring = in_background(lambda: reader.restore_tensor(whole))
        gets.wait()
        holds = [node.hold for node in nodes if node.hold]
        silent = next(number for number, hold in enumerate(holds) if hold.caught.is_set())
        for hold in holds[:silent] + holds[silent + 1 :]:
            hold.released.set()
        assert restoring.result(PATIENCE)[0] == 1
    eventually(lambda: can_draw(cluster, tmp_path, "run", "--restore"))
    timeline, stragglers = drawn(cluster, tmp_path, "run", "--restore")
    (host,) = timeline.hosts
    assert (timeline.kind, timeline.step, host.bytes, host.is_finished) == ("restore", 1, whole.nbytes, True)
    assert [span.doing for span in host.spans] == ["gathering", "planning", "fetching"]
    assert (stragglers[0].name, timeline.nodes[silent].outrun) == (f"node-{silent}", 1)


def test_a_failed_save_names_the_host_that_never_came(healthy: Cluster, tmp_path: Path) -> None:
    with healthy.launch("lacking", 4, save_deadline=3) as job:
        assert outcome_of(job.begin(1, ranks=[0, 1])).status == "failed"
    eventually(lambda: can_draw(healthy, tmp_path, "lacking", "--failed"))
    assert (tmp_path / "lacking-failed-save-1.html").exists()
    timeline, stragglers = drawn(healthy, tmp_path, "lacking", "--failed")
    assert [each.sentence for each in stragglers] == ["host-1 (ranks 2, 3) was not heard from."]
    assert "deadline" in timeline.reason
    assert timeline.hosts[0].spans[-1].doing == "waiting"
