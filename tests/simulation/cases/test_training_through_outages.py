"""A job goes on holding snapshots while the catalog or the nodes are away, and its rescue then uses all nodes."""

import asyncio

import pytest

from shardline.agent.save import mirror
from shardline.agent.save.saves import HostSaves
from shardline.agent.save.state import HostSaveState
from shardline.agent.save.upload import Uploader
from shardline.coordinator.records import rules
from shardline.errors import RefusedError, UnavailableError
from shardline.protocol.coordinator_api import UploadGrant, UploadResult
from simulation.cases.test_from_memory import upload_seconds  # noqa: F401 (a fixture)
from simulation.cases.test_outages import change_leader, flush, hold_step_2, restart, step_of
from simulation.cases.test_slow_hosts import most_steps_at_risk, newest, train
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step, start
from simulation.cluster import Cluster, Shape
from simulation.etcd import MEMBERS
from simulation.history import History
from simulation.outages import begin_outage, end_outage
from simulation.programs import Action, Job, Program
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=3, coordinators=2)


def begin(cluster: Cluster, kind: str) -> None:
    if kind == "etcd off":
        cluster.network.dark.update(MEMBERS)
    else:
        begin_outage(cluster, kind)


def end(cluster: Cluster) -> None:
    cluster.network.dark.clear()
    end_outage(cluster)


@pytest.mark.parametrize(
    ("kind", "commit_every", "seconds_after"),
    [("etcd down", 1200, 330), ("etcd off", 25, 0), ("etcd down", 0.01, 0), ("all nodes off", 25, 0)],
)
def test_the_workers_die_in_an_outage(kind: str, commit_every: float, seconds_after: float) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history, commit_every)
        begin(cluster, kind)
        assert await most_steps_at_risk(history, job, 125) <= 1
        job.kill()
        new = restart(cluster, history)
        await asyncio.sleep(seconds_after)  # none of this counts against the snapshot
        end(cluster)
        assert await step_of(new, history, 45) >= newest(history, job) - 1

    play(script, SHAPE)


@pytest.mark.parametrize("kind", ["etcd down", "all nodes off"])
def test_a_save_still_fails_at_its_deadline(kind: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("save"), Action("save", 20)], 3, save_deadline=15, uses_all_hosts=True)
        job = Job(cluster, history, MODEL, program)
        await job.on_outcome.until(lambda: job.outcomes, 10)
        begin(cluster, kind)
        await asyncio.sleep(40)
        assert [each.startswith("failed Step 2 passed its deadline") for each in job.outcomes[3:]] == [True] * 3

    play(script, SHAPE)


@pytest.mark.parametrize("from_nodes_too", [False, True])
def test_a_leader_that_alone_is_cut_off_from_the_catalog_is_replaced(from_nodes_too: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job, old = await train(cluster, history, commit_every=5), cluster.leader()
        others = {*MEMBERS, *(cluster.nodes.values() if from_nodes_too else ())}
        cluster.network.cuts += [({old}, others), (others, {old})]
        await asyncio.sleep(45)
        assert cluster.leader() != old and history.commits[-1].attempt.step >= newest(history, job) - 1

    play(script, SHAPE)


@pytest.mark.parametrize(("gap", "begins_anew"), [(8, True), (25, False)])
def test_a_rescue_begins_anew_for_nodes_that_return_if_that_is_sooner(
    gap: float, begins_anew: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def upload_in_30_s(self: Uploader, grant: UploadGrant, part: HostSaveState) -> UploadResult:
        result, size = await upload(self, grant, part), part.sealed.seal.size
        for second in range(30):
            sent[grant.serial] = size * second // 30
            await asyncio.sleep(1)
        return result

    async def script(cluster: Cluster, history: History) -> None:
        job, servers = await hold_step_2(cluster, history), sorted(cluster.nodes.values())
        monkeypatch.setattr(Uploader, "upload", upload_in_30_s)
        monkeypatch.setattr(HostSaves, "bytes_uploaded", lambda _, grant: sent.get(grant.serial, 0))
        begin_outage(cluster, "all nodes off")
        await asyncio.sleep(10)
        job.kill()
        new = restart(cluster, history)
        for server in servers[:4]:
            cluster.power_on(server)
        await asyncio.sleep(gap)
        end_outage(cluster)
        assert await step_of(new, history, 45) == 2
        assert (len(sent) > 1) == begins_anew

    upload, sent = Uploader.upload, dict[int, int]()
    play(script, Shape(domains=7, hosts=3))


@pytest.mark.parametrize("then", ["it begins", "it is refused", "the leader dies"])
def test_a_commit_that_waits_to_turn_to_another_snapshot_keeps_only_one_arena(then, monkeypatch, request) -> None:
    async def fail_step_2(client, launch, status, *rest):
        if status.attempt.step == 2:
            raise UnavailableError("The connection was lost.")
        await send(client, launch, status, *rest)

    def refuse_step_1(run, token, attempt, *rest):
        if attempt.step == 1:
            raise RefusedError("Not this one.")
        return open_save(run, token, attempt, *rest)

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot", pause) for pause in (0, 1, 30, 0, 0)]
        await outcomes(job := start(cluster, history, [*actions, FOR_GOOD]), 1)
        nodes, leaders = set(cluster.nodes.values()), set(cluster.coordinators)
        assert await outcomes(job, 2) == ["held", "staged"]
        flush(cluster, 2)
        await asyncio.sleep(1)
        cluster.network.cuts[:] = [(leaders, nodes), ({"host1"}, leaders)]  # only step 1 can do without host1
        await asyncio.sleep(8)
        cluster.network.cuts.pop(), cluster.network.retransmit()
        assert (await outcomes(job, 5))[2:] == ["held"] * 3
        if then == "the leader dies":
            change_leader(cluster)
        seconds[0] = 0
        end(cluster), job.kill()
        assert await restored_step(cluster, history) == 5

    seconds, send = request.getfixturevalue("upload_seconds"), mirror.send
    monkeypatch.setattr(mirror, "send", fail_step_2)
    if then == "it is refused":
        open_save = rules.open_save
        monkeypatch.setattr(rules, "open_save", refuse_step_1)
    play(script, Shape(domains=3, hosts=2))
