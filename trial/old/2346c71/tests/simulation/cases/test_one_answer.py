"""All ranks of a launch get the same answer to their n-th restore, however late they ask."""

import asyncio

import pytest

from simulation.cases.test_catalog_copies import latest_step_at
from simulation.cases.test_first_save import MODEL, finish
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cases.test_stuck_commits import fill_disks_in_the_next_commit, set_full
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def test_a_rewind_that_was_refused_for_lack_of_witnesses_is_refused_to_a_late_rank_too() -> None:
    async def script() -> None:
        cluster.start_servers()
        await finish(cluster, history, Program([Action("save")] * 3, 1, keep_last=3))
        actions = [Action("rewind", 5, step=1, only_by=0), Action("rewind", 30, step=1, only_by=1)]
        job = Job(cluster, history, MODEL, Program(actions, 2, uses_all_hosts=True))
        await asyncio.sleep(2)
        cluster.kill("node1")
        cluster.kill("node2")
        await asyncio.sleep(20)
        cluster.start_servers()
        assert await job.changed.until(lambda: job.is_over, 60)
        assert [each.version for each in history.restores] == [None, None]
        assert sum("RefusedError" in text for _, _, text in cluster.trace) == 2
        assert await latest_step_at(cluster, "coordinator0") == 3

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


@pytest.mark.parametrize(
    ("keep_last", "first_host", "steps"), [(2, "prompt", [1, 1]), (2, "late", [1, 1]), (1, "prompt", [1, None])]
)
def test_a_late_rank_gets_no_other_step_if_a_rollback_has_undone_the_pin(
    keep_last: int, first_host: str, steps: list[int | None]
) -> None:
    """With `keep_last=1`, the step that the first rank got is retired before the second asks."""

    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host1"]
        saves = [Action("save"), Action("save", after_seconds=17)]
        await outcomes(Job(cluster, history, MODEL, Program(saves, 1, keep_last=keep_last)), 1)
        cluster.hosts = ["host0", "host1"]
        actions = [Action("restore", 5, only_by=0), Action("restore", 15, only_by=1), FOR_GOOD]
        reader = Job(cluster, history, MODEL, Program(actions, 2, read_only=True, uses_all_hosts=True))
        await asyncio.sleep(3)
        set_full(cluster, True)
        keys = dict(cluster.etcd.keys)
        await asyncio.sleep(10)
        cluster.kill("coordinator0")
        cluster.etcd.keys = keys
        set_full(cluster, False)
        if first_host == "late":
            cluster.network.cuts.append(({"host0"}, {"coordinator0"}))
        cluster.start("coordinator0")
        await asyncio.sleep(10)
        assert await latest_step_at(cluster, "coordinator0") == 2
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await reader.changed.until(lambda: reader.action == 2 or reader.errors, 100)
        assert [each.version and each.version.step for each in history.restores] == steps

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


@pytest.mark.parametrize("restarted", [(), ("node0",), ("node0", "node1", "node2")])
def test_a_late_rank_gets_no_other_step_if_the_pin_is_undone_and_the_rank_that_had_it_is_gone(
    restarted: tuple[str, ...],
) -> None:
    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host1"]
        await outcomes(Job(cluster, history, MODEL, Program([Action("save"), Action("save", 17)], 1)), 1)
        cluster.hosts = ["host0", "host1"]
        actions = [Action("restore", 5, only_by=0), Action("restore", 25, only_by=1)]
        reader = Job(cluster, history, MODEL, Program(actions, 2, read_only=True, uses_all_hosts=True))
        await asyncio.sleep(3)
        set_full(cluster, True)
        keys = dict(cluster.etcd.keys)
        await asyncio.sleep(10)
        cluster.power_off("host0")
        cluster.kill("coordinator0")
        cluster.etcd.keys = keys
        set_full(cluster, False)
        restart(cluster, *restarted)
        cluster.start("coordinator0")
        assert await reader.changed.until(lambda: reader.is_over, 100)
        first, late = (each.version and each.version.step for each in history.restores)
        assert first == 1
        if late not in (1, None):
            raise LookupError(f"One restore gave step 1 to rank 0, and step {late} to rank 1.")

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


def restart(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.kill(name)
    for name in names:
        cluster.start(name)


async def lose_a_host_and_the_leader(
    cluster: Cluster, history: History, restore: Action, commits: bool, leaders: int = 1
) -> Job:
    """Rank 1 of a reader makes this restore, after step 1 and a change of leader. Rank 0 has fallen silent by then."""
    cluster.start_servers()
    cluster.hosts = ["host1"]
    saves = [Action("save"), *[Action("save", 17)] * commits]
    await outcomes(Job(cluster, history, MODEL, Program(saves, 1)), 1)
    cluster.hosts = ["host0", "host1"]
    reader = Job(cluster, history, MODEL, Program([restore, FOR_GOOD], 2, read_only=True, uses_all_hosts=True))
    await asyncio.sleep(3)
    cluster.network.cuts += [({"host0"}, {"coordinator0"}), ({"coordinator0"}, {"host0"})]
    for _ in range(leaders):
        restart(cluster, "coordinator0")
        await asyncio.sleep(20)
    return reader


@pytest.mark.parametrize(
    ("named", "commits", "leaders", "step"),
    [(None, False, 1, 1), (1, True, 1, 1), (2, True, 1, None), (None, True, 2, None)],
)
def test_a_rank_whose_fellows_are_silent_gets_only_what_an_earlier_leader_would_have_given_them(
    named: int | None, commits: bool, leaders: int, step: int | None
) -> None:
    async def script() -> None:
        restore = Action("restore older" if named else "restore", 45, step=named, only_by=1)
        reader = await lose_a_host_and_the_leader(cluster, history, restore, commits, leaders)
        assert await reader.changed.until(lambda: reader.action == 1 or reader.errors, 100)
        assert [each.version and each.version.step for each in history.restores] == [step]
        assert any("PinExpiredError" in each for each in reader.errors) == (step is None)

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


def test_it_gets_the_newer_step_if_they_call_within_a_minute() -> None:
    async def script() -> None:
        reader = await lose_a_host_and_the_leader(cluster, history, Action("restore", 25, only_by=1), commits=True)
        await asyncio.sleep(25)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await reader.changed.until(lambda: reader.action == 1 or reader.errors, 100)
        assert [each.version and each.version.step for each in history.restores] == [2]

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


def test_they_also_get_their_minute_if_the_commit_is_being_written_as_the_restore_is_asked_for() -> None:
    async def script() -> None:
        cluster.loop.call_later(16, setattr, cluster.etcd, "write_seconds", 1)
        reader = await lose_a_host_and_the_leader(cluster, history, Action("restore", 17.5, only_by=1), commits=True)
        await asyncio.sleep(15)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await reader.changed.until(lambda: reader.action == 1 or reader.errors, 100)
        assert not reader.errors and [each.version and each.version.step for each in history.restores] == [2]

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


def test_their_minute_counts_from_the_request_however_long_ago_the_leader_changed() -> None:
    async def script() -> None:
        reader = await lose_a_host_and_the_leader(cluster, history, Action("restore", 80, only_by=1), commits=True)
        await asyncio.sleep(65)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await reader.changed.until(lambda: reader.action == 1 or reader.errors, 100)
        assert not reader.errors and [each.version and each.version.step for each in history.restores] == [2]

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


@pytest.mark.parametrize("seconds_before", [8, 1.1, 0.9, 0.5, 0.1])
def test_no_leader_waits_for_a_rank_that_has_closed(seconds_before: float) -> None:
    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host1"]
        await outcomes(Job(cluster, history, MODEL, Program([Action("save"), Action("save", 17)], 1)), 1)
        cluster.hosts = ["host0", "host1"]
        actions = [Action("restore"), Action("restore", ends=0, only_by=0), Action("restore", 25)]
        program = Program(actions, 2, read_only=True, uses_all_hosts=True, is_in_lockstep=False)
        reader = Job(cluster, history, MODEL, program)
        end = cluster.loop.now + 30
        while sum(each.version is not None for each in history.restores) < 2:
            await asyncio.sleep(0.01)
        await asyncio.sleep(seconds_before)
        restart(cluster, "coordinator0", "node0")
        assert await reader.changed.until(lambda: reader.is_over, end - cluster.loop.now) and not reader.errors
        assert [each.version and each.version.step for each in history.restores] == [1, 1, 2]

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


@pytest.mark.xfail(strict=True, raises=LookupError, reason="The silent rank may have had a pin that a rollback undid.")
def test_a_rank_gets_the_latest_step_after_a_plain_change_of_leader_though_its_fellow_is_silent_for_good() -> None:
    async def script() -> None:
        reader = await lose_a_host_and_the_leader(cluster, history, Action("restore", 25, only_by=1), commits=True)
        assert await reader.changed.until(lambda: reader.action == 1 or reader.errors, 100)
        if any("PinExpiredError" in each for each in reader.errors):
            raise LookupError("The restore has expired, though nothing was rolled back.")

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


def test_a_late_rank_gets_no_other_step_if_the_undone_pin_was_made_beside_a_stuck_commit() -> None:
    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host1"]
        await outcomes(Job(cluster, history, MODEL, Program([Action("save"), Action("save", 5)], 1)), 1)
        cluster.hosts = ["host0", "host1"]
        actions = [Action("restore", 45, only_by=0), Action("restore", 25, only_by=1, ends=0)]
        program = Program(actions, 2, read_only=True, uses_all_hosts=True)
        reader = Job(cluster, history, MODEL, program)
        await fill_disks_in_the_next_commit(cluster)
        await asyncio.sleep(35)
        keys = dict(cluster.etcd.keys)
        await asyncio.sleep(10)
        cluster.power_off("host0")
        cluster.kill("coordinator0")
        cluster.etcd.keys = keys
        set_full(cluster, False)
        cluster.start("coordinator0")
        assert await reader.changed.until(lambda: reader.is_over, 150)
        assert await latest_step_at(cluster, "coordinator0") == 2
        assert [each.version and each.version.step for each in history.restores] in ([1, 1], [1, None])

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())


def test_a_late_rank_gets_no_other_step_if_the_undone_pin_was_handed_out_by_the_successor_of_its_maker() -> None:
    async def script() -> None:
        cluster.start_servers()
        cluster.hosts = ["host1"]
        await outcomes(Job(cluster, history, MODEL, Program([Action("save"), Action("save", 27)], 1)), 1)
        cluster.hosts = ["host0", "host1"]
        actions = [Action("restore", 5, only_by=0), Action("restore", 35, only_by=1)]
        reader = Job(cluster, history, MODEL, Program(actions, 2, read_only=True, uses_all_hosts=True))
        await asyncio.sleep(3)
        set_full(cluster, True)
        keys = dict(cluster.etcd.keys)
        while not any(b"run." in key and value != keys.get(key) for key, value in cluster.etcd.keys.items()):
            await asyncio.sleep(0.001)
        restart(cluster, "coordinator0")
        await asyncio.sleep(15)
        cluster.power_off("host0")
        cluster.kill("coordinator0")
        cluster.etcd.keys = keys
        set_full(cluster, False)
        cluster.start("coordinator0")
        assert await reader.changed.until(lambda: reader.is_over, 150)
        assert await latest_step_at(cluster, "coordinator0") == 2
        assert [each.version and each.version.step for each in history.restores] in ([1, 1], [1, None])

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())
