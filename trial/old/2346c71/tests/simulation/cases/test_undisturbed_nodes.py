"""A leader with a standby goes on with half of its nodes or fewer, but only while they rule a successor out."""

import asyncio

import pytest

from shardline.coordinator.records.store import Records
from shardline.format.records import RecordCopy
from shardline.protocol.operator_api import Recover, Recovered
from simulation.cases.test_catalog_copies import commit, copy_etcd, first_commit, latest_step_at
from simulation.cases.test_kept import call
from simulation.cases.test_snapshots import MODEL
from simulation.cases.test_stuck_commits import fill_disks_in_the_next_commit, set_full
from simulation.cluster import Cluster, Shape
from simulation.etcd import Etcd
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program
from simulation.scenario import play


@pytest.mark.parametrize("earlier", ["restarts", "restart of all", "join", "paused leader"])
def test_it_outlives_the_loss_of_half_of_its_nodes_whatever_the_others_went_through_earlier(earlier: str) -> None:
    async def script() -> None:
        for name in (*cluster.coordinators, *list(cluster.nodes)[: 6 - spares]):
            cluster.start(name)
        leader, standby = await first_commit(cluster, history)
        if earlier == "paused leader":
            cluster.processes[leader].pause()
            await asyncio.sleep(15)
            assert await latest_step_at(cluster, standby) == 1
            cluster.processes[leader].resume()
        for name in {"restarts": ["node4", "node5"], "restart of all": list(cluster.nodes)}.get(earlier, []):
            cluster.kill(name)
        cluster.start_servers()
        await asyncio.sleep(10)
        for number in range(3):
            cluster.kill(f"node{number}")
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, cluster.leader()) == 1
        job = Job(cluster, history, MODEL, Program([Action("save")], 1, overwrite=True, first_step=10))
        assert await job.changed.until(lambda: job.is_over, 60) and job.outcomes == ["committed"]

    spares = 2 if earlier == "join" else 0
    cluster, history = Cluster(Loop(0), Shape(domains=6, spares=spares, coordinators=2)), History()
    cluster.loop.run(script())


async def lose_two_of_three_domains(cluster: Cluster, history: History) -> None:
    """Step 1 is committed between the two losses, so it is whole on the last node."""
    await asyncio.sleep(10)
    cluster.kill("node2")
    await asyncio.sleep(10)
    await commit(cluster, history)
    cluster.kill("node1")
    await asyncio.sleep(10)


@pytest.mark.xfail(strict=True, raises=LookupError, reason="The silent nodes could be serving a leader on a copy.")
def test_the_last_of_three_domains_is_read_without_an_operator() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await lose_two_of_three_domains(cluster, history)
        if await latest_step_at(cluster, cluster.leader()) is None:
            raise LookupError("The leader names no step, though step 1 is whole.")

    play(script, Shape(domains=3, coordinators=2))


def test_a_leader_that_sees_just_the_same_and_hears_its_standby_may_have_a_successor() -> None:
    """This is why the last test fails. The two dead nodes return beyond a partition, with another coordinator."""

    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host0"]
        await lose_two_of_three_domains(cluster, history)
        leader = cluster.leader()
        old, new = {*cluster.coordinators, "server0", "host0"}, {"successor", "server1", "server2", "host1"}
        cluster.network.cuts += [(old, new), (new, old)]
        cluster.store, cluster.hosts = "shardline://successor:7000", ["host1"]
        cluster.start_coordinator("successor", copy_etcd(cluster), "successor:7000", url="the store's etcd")
        cluster.start_servers()
        await commit(cluster, history, 60)
        assert [await latest_step_at(cluster, each) for each in (leader, "successor")] == [None, 2]

    cluster, history = Cluster(Loop(0), Shape(domains=3, coordinators=2, hosts=2)), History()
    cluster.loop.run(script())


def test_it_is_read_after_a_forced_recovery_and_the_store_saves_again_once_the_others_return() -> None:
    async def script() -> None:
        cluster.start_servers()
        await lose_two_of_three_domains(cluster, history)
        assert (await call(cluster, Recover(force=True), Recovered)).is_done
        reader = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True))
        assert await reader.changed.until(lambda: reader.is_over, 20) and not reader.errors
        assert (version := history.restores[-1].version) and version.step == 1
        cluster.start_servers()
        await asyncio.sleep(5)
        await commit(cluster, history)

    cluster, history = Cluster(Loop(0), Shape(domains=3, coordinators=2)), History()
    cluster.loop.run(script())


@pytest.mark.parametrize("is_stuck", [False, True])
def test_an_old_leader_confirms_no_commit_once_its_half_of_the_nodes_takes_records_again(is_stuck: bool) -> None:
    """Either the commit was stuck when the successor began, or a change of the witnesses was."""

    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        cluster.hosts = ["host0"]
        program = Program([Action("save", 2 if is_stuck else 65)], 1, overwrite=True, first_step=10, save_deadline=200)
        job = Job(cluster, history, MODEL, program)
        if is_stuck:
            await fill_disks_in_the_next_commit(cluster)
            await asyncio.sleep(35)
        await asyncio.sleep(2)
        set_full(cluster, False)
        for number in range(4):
            cluster.drives[f"node{number}"].is_read_only = number < 2 or is_stuck
        old, new = {leader, "host0"}, {standby, "server2", "server3"}
        cluster.network.cuts += [(old, new), (new, old)]
        cluster.kill(standby)
        copy = copy_etcd(cluster)
        await asyncio.sleep(8)
        cluster.start_coordinator(standby, copy, f"{standby}:7000", url="the store's etcd")
        await asyncio.sleep(8)
        for number in (2, 3):
            cluster.drives[f"node{number}"].is_read_only = False
        await asyncio.sleep(30)
        old.update({"server0", "server1"})
        await asyncio.sleep(5)
        for number in (0, 1):
            cluster.drives[f"node{number}"].is_read_only = False
        await job.changed.until(lambda: job.is_over, 60)
        assert "committed" not in job.outcomes

    cluster, history = Cluster(Loop(0), Shape(domains=4, coordinators=2, hosts=2)), History()
    cluster.loop.run(script())


def test_nor_does_one_that_resumes_in_the_middle_of_a_commit_and_has_yet_to_miss_the_other_nodes() -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        cluster.hosts, copies = ["host0"], list[Etcd]()
        job = Job(cluster, history, MODEL, Program([Action("save", 2)], 1, overwrite=True, first_step=10))
        is_paused = asyncio.Event()

        async def pause_before_it_is_copied(records: Records, record_copy: RecordCopy, is_commit: bool) -> None:
            if is_commit and not is_paused.is_set():
                is_paused.set()
                cluster.processes[leader].pause()
                await asyncio.sleep(0.01)
            elif not is_paused.is_set():
                copies.append(copy_etcd(cluster))
            await witness(records, record_copy, is_commit)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Records, "_witness", pause_before_it_is_copied)
            await is_paused.wait()
        for number in (0, 1):
            cluster.drives[f"node{number}"].is_read_only = True
        old, new = {leader, "host0"}, {standby, "server2", "server3", "server4", "server5"}
        cluster.network.cuts += [(old, new), (new, old)]
        cluster.kill(standby)
        cluster.start_coordinator(standby, copies[-1], f"{standby}:7000", url="the store's etcd")
        await asyncio.sleep(20)
        assert await latest_step_at(cluster, standby) == 1
        old.update({"server0", "server1"})
        await asyncio.sleep(5)
        for number in (0, 1):
            cluster.drives[f"node{number}"].is_read_only = False
        cluster.processes[leader].resume()
        await job.changed.until(lambda: job.is_over, 40)
        assert "committed" not in job.outcomes

    cluster, history, witness = Cluster(Loop(0), Shape(domains=6, coordinators=2, hosts=2)), History(), Records._witness
    cluster.loop.run(script())


def test_a_leader_whose_term_no_disk_could_store_is_read_after_the_loss_of_half_of_its_nodes() -> None:
    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        for drive in cluster.drives.values():
            drive.is_read_only = True
        cluster.kill(leader)
        await asyncio.sleep(20)
        assert await latest_step_at(cluster, standby) == 1
        for number in range(3):
            cluster.kill(f"node{number}")
        await asyncio.sleep(10)
        if await latest_step_at(cluster, standby) is None:
            raise LookupError("The leader names no step.")

    cluster, history = Cluster(Loop(0), Shape(domains=6, coordinators=2)), History()
    cluster.loop.run(script())


@pytest.mark.parametrize("side", ["old", "new"])
def test_neither_leader_gives_an_older_step_if_the_nodes_have_forgotten_a_successor_that_was_paused(side: str) -> None:
    """The job is on that leader's side. Only the old leader can still rule the other out."""

    async def script() -> None:
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        for drive in cluster.drives.values():
            drive.is_read_only = True
        cluster.processes[leader].pause()
        cluster.kill(standby)
        cluster.start_coordinator(standby, copy_etcd(cluster), f"{standby}:7000", url="the store's etcd")
        await asyncio.sleep(20)
        assert await latest_step_at(cluster, standby) == 1
        cluster.processes[standby].pause()
        for name in cluster.nodes:
            cluster.kill(name)
            cluster.drives[name].is_read_only = False
            cluster.start(name)
        cluster.processes[leader].resume()
        await asyncio.sleep(10)
        old, new = {leader, "server0", "server1"}, {standby, *(f"server{n}" for n in range(2, 6))}
        (old if side == "old" else new).update(cluster.hosts)
        cluster.network.cuts += [(old, new), (new, old)]
        job = Job(cluster, history, MODEL, Program([Action("save")], 1, overwrite=True, first_step=1))
        if side == "new":
            cluster.processes[standby].resume()
        await job.changed.until(lambda: job.is_over, 60)
        assert side == "new" or job.outcomes == ["committed"]
        asking = asyncio.create_task(latest_step_at(cluster, standby))
        await asyncio.sleep(0.1)
        cluster.processes[standby].resume()
        latest = max(each.step for each in history.committed())
        assert {await asking, await latest_step_at(cluster, standby)} <= {latest, None}
        assert await latest_step_at(cluster, leader) in (latest, None)
        if side == "new":
            job.kill()
            cluster.network.cuts.clear()
            await commit(cluster, history, 60)
            assert await latest_step_at(cluster, leader) is None

    cluster, history = Cluster(Loop(0), Shape(domains=6, coordinators=2)), History()
    cluster.loop.run(script())
