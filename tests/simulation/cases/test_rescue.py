"""What a restart and an old job hear when leaders change and launches overlap."""

import asyncio

import pytest

from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

MODEL = Model("main")


@pytest.mark.parametrize("seed", range(12))
def test_a_restart_waits_for_a_save_that_was_staged_while_there_was_no_leader(seed: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        hosts = list(cluster.hosts)
        cluster.hosts = hosts[:2]
        actions = [Action("save"), Action("save", after_seconds=5)]
        old = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True))
        await old.changed.until(lambda: old.outcomes.count("committed") == 2, None)
        for name in cluster.coordinators:
            cluster.power_off(name)
        await asyncio.sleep(8)
        old.kill()
        await asyncio.sleep(cluster.random.uniform(60, 70))
        cluster.hosts = hosts[2:]
        new = Job(cluster, history, MODEL, Program([Action("restore")], 2))
        await asyncio.sleep(cluster.random.uniform(5, 20))
        cluster.power_on(cluster.random.choice(cluster.coordinators))
        assert await new.changed.until(lambda: new.is_over, 100)
        assert {each.version and each.version.step for each in history.restores if each.launch is new.launch} == {2}

    play(script, Shape(domains=3, hosts=3, coordinators=2), seed)


def test_a_restart_under_a_new_leader_does_not_wait_for_a_job_that_has_ended() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        old = Job(cluster, history, MODEL, Program([Action("save")], 2))
        await old.changed.until(lambda: old.is_over, None)
        await asyncio.sleep(2)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        new = Job(cluster, history, MODEL, Program([Action("restore")], 2))
        assert await new.changed.until(lambda: new.is_over, 8)

    play(script, Shape(domains=3))


def test_a_new_leader_neither_records_nor_logs_a_host_s_old_failures() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("restore"), *(Action("save", after_seconds=0.5) for _ in range(12))]
        job = Job(cluster, history, MODEL, Program([*actions, Action("save", after_seconds=100)], 1))
        await job.changed.until(lambda: job.action == 1, None)
        for drive in cluster.drives.values():  # the host fails each save itself, since no node takes its upload
            drive.is_full = True
        assert await job.changed.until(lambda: len(job.outcomes) >= 12, 300)
        for drive in cluster.drives.values():
            drive.is_full = False
        await asyncio.sleep(20)
        revision, lines = cluster.etcd.revision, len(cluster.trace)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await asyncio.sleep(20)
        assert sum(each != "committed" for each in job.outcomes) >= 10
        assert cluster.etcd.revision - revision <= 5  # the election, and the new term
        assert not [text for _, _, text in cluster.trace[lines:] if "aborted step" in text]

    play(script, Shape(domains=3))


def test_a_job_that_is_fenced_during_its_commit_hears_so_at_once() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        old = Job(cluster, history, MODEL, Program([Action("save"), Action("save", after_seconds=10)], 1))
        await old.changed.until(lambda: old.outcomes, None)
        new = Job(cluster, history, MODEL, Program([Action("restore"), Action("save", after_seconds=11)], 1))
        while "coordinator0" not in await next_message(
            cluster, "PutFragment", 20
        ):  # the manifest of the old job's save
            pass
        for node in cluster.nodes.values():  # the leader cannot finish that commit while this lasts
            cluster.network.delays[node] = 0.4
        await next_message(cluster, "GetUploadAssignment", 20)
        fenced = cluster.loop.now
        assert await old.changed.until(lambda: len(old.outcomes) == 2, 2)
        assert "is fenced" in old.outcomes[-1] and old.launch.fenced <= fenced + 2
        cluster.network.delays.clear()
        assert await new.changed.until(lambda: new.is_over, 30) and new.outcomes == ["committed"]

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("read_only", [False, True])
def test_a_restore_asks_for_the_commit_of_a_snapshot_that_a_new_leader_hears_of_late(read_only: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        hosts, network = list(cluster.hosts), cluster.network
        cluster.hosts = hosts[:2]
        actions = [Action("restore"), *(Action("snapshot", after_seconds=each) for each in (61, 1, 1e6))]
        old = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True, commit_every=60))
        await asyncio.sleep(60)
        network.cuts.append((set(hosts[:2]), set(cluster.nodes.values())))  # the upload of step 1 stays open
        assert await old.on_outcome.until(lambda: old.outcomes == ["held"] * 4, 20)
        for rank in range(2):  # the job hangs, so no worker's death asks for a commit
            cluster.processes[f"{old.launch.name}/{rank}"].pause()
        old.note_failure()
        network.cuts.append((set(hosts[:2]), set(cluster.coordinators)))
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        cluster.hosts = hosts[2:]
        new = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=read_only))
        await asyncio.sleep(4)
        network.cuts.clear()
        network.retransmit()
        assert await new.changed.until(lambda: new.is_over, 15), "the restore still waits"
        assert [each.version and each.version.step for each in history.restores if each.launch is new.launch] == [2]

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("late_seconds", [0, 0.3, 8])
def test_a_reader_that_takes_a_live_job_for_failing_does_not_have_each_snapshot_committed(late_seconds: float) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        hosts, network = list(cluster.hosts), cluster.network
        cluster.hosts = hosts[:2]
        actions = [Action("restore"), *(Action("snapshot", after_seconds=each) for each in (61, *[1] * 40, 1e6))]
        live = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True, commit_every=60))
        await asyncio.sleep(60)
        network.cuts.append((set(hosts[:2]), set(cluster.nodes.values())))  # the upload of step 1 stays open
        assert await live.on_outcome.until(lambda: live.outcomes == ["held"] * 4, 20)
        network.cuts.append((set(hosts[:2]), set(cluster.coordinators)))
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        cluster.hosts = hosts[2:]
        reader = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True))
        await asyncio.sleep(4)
        network.cuts[:] = [({hosts[0]}, {*cluster.coordinators, hosts[1]})]
        network.retransmit()
        await asyncio.sleep(late_seconds)
        network.cuts.clear()
        network.retransmit()
        await asyncio.sleep(20)
        assert reader.is_over and not (reader.errors or live.errors) and live.outcomes[-10:] == ["held"] * 10
        rescues.append([each.is_rescue for each in history.commits])

    # The seed decides whether the new leader hears the reader before the hosts, and so before step 1 commits.
    rescues: list[list[bool]] = []
    wanted = [True, True] if late_seconds else [False]
    for seed in range(10):
        if seed < 3 or wanted not in rescues:
            play(script, Shape(domains=3, hosts=3), seed)
    assert all(each and each[1:] in ([], [True]) for each in rescues), rescues
    assert wanted in rescues
