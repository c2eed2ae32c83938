"""A job goes on holding snapshots while the catalog or the nodes are away, and its rescue then uses all nodes."""

import asyncio

import pytest

from shardline.agent.save.saves import HostSaves
from shardline.agent.save.state import HostSaveState
from shardline.agent.save.upload import Uploader
from shardline.protocol.coordinator_api import UploadGrant, UploadResult
from simulation.cases.test_outages import hold_step_2, restart, step_of
from simulation.cases.test_slow_hosts import most_steps_at_risk, newest, train
from simulation.cases.test_snapshots import MODEL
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
