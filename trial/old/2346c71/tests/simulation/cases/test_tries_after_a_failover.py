"""A new leader tells a rollback from an evaluator as well as the old one did."""

import asyncio

import pytest

from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.worker.continuity import Continuity, ProcessMemory
from shardline.worker.outcome import Save
from simulation.cases.test_cases import MODEL
from simulation.cases.test_outages import SHAPE
from simulation.cluster import Cluster
from simulation.history import History
from simulation.outages import end_outage
from simulation.scenario import play
from simulation.worker import Worker


class TwoRanks:
    """A job on two hosts, whose calls a script makes one by one."""

    def __init__(self, cluster: Cluster, is_snapshot: bool, mirror: bool = True) -> None:
        self._cluster, self._is_snapshot, self._mirror = cluster, is_snapshot, mirror
        self.processes = [cluster.new_process(f"job/{rank}", f"host{rank}") for rank in (0, 1)]
        self._memories, self._readers = [ProcessMemory(), ProcessMemory()], 100
        self.workers: dict[int, Worker] = {}

    async def join(self) -> None:
        async def join(rank: int) -> None:
            member, launch = LaunchMember(rank + 1, rank, 2, False, mirror=self._mirror), LaunchId(MODEL.run, "job")
            member.keep_last = 10  # The auditor does not know this job, and so allows it to retire nothing.
            self.workers[rank] = Worker(self._cluster, self.processes[rank], launch, member, 60, self._memories[rank])
            await self.workers[rank].join()

        await asyncio.gather(*(self.processes[rank].spawn(join(rank)) for rank in (0, 1)))

    async def read_alone(self, *ranks: int) -> None:
        async def read(rank: int) -> None:
            self._readers += 1
            (reader := Continuity(MODEL.run, False, self._memories[rank])).note_joined(self._readers, 1, False, True)
            reader.note_restore(0, None)
            self.workers[rank].protocol.notice_other_restores()

        for rank in ranks:
            await self.processes[rank].spawn(read(rank))

    async def begin(self, rank: int, step: int, pause: float = 0.5) -> Save:
        save, state = Save(step), MODEL.state(0, rank, 2, step)
        await self.processes[rank].spawn(self.workers[rank].save(save, state, 60, False, self._is_snapshot))
        await asyncio.sleep(pause)
        return save

    async def save(self, step: int, first: int = 0, reads_between: tuple[int, ...] = ()) -> bool:
        """Return whether it has succeeded. It may fail only for mixing two tries."""
        await self.begin(first, step)
        await self.read_alone(*reads_between)
        return await self.has_succeeded(await self.begin(1 - first, step))

    async def has_succeeded(self, save: Save) -> bool:
        await asyncio.sleep(3)
        assert save._outcome and (save._outcome.status == "failed") == ("two tries" in save._outcome.reason)
        return save._outcome.status in ("committed", "held", "staged")

    async def change_the_leader(self) -> None:
        self._cluster.kill("coordinator0")
        self._cluster.start("coordinator0")
        await asyncio.sleep(15)

    async def last_commit_after_a_crash(self) -> int | None:
        self.processes[0].kill()
        await asyncio.sleep(20)
        return (commit := self.workers[1].protocol.last_commit) and commit.step


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_an_old_evaluation_hides_no_rollback_from_a_new_leader(is_snapshot: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, is_snapshot)).join()
        await job.read_alone(0)
        assert await job.save(1)
        await job.change_the_leader()
        for step in (2, 3):
            assert not await job.save(step, reads_between=(0, 1))
        assert await job.save(4)

    play(script, SHAPE)


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_an_old_evaluation_costs_no_saves_under_a_new_leader(is_snapshot: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, is_snapshot)).join()
        await job.read_alone(1)
        assert await job.save(1)
        for step in range(2, 6):
            if step == 3:
                await job.change_the_leader()
            assert await job.save(step, reads_between=(0,))
            await job.read_alone(1)

    play(script, SHAPE)


@pytest.mark.parametrize("mirror", [True, False])
def test_a_new_leader_commits_the_snapshot_that_the_old_one_has_found_sound(mirror: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, True, mirror)).join()
        await job.read_alone(1)
        assert await job.save(1) and await job.save(2, reads_between=(0,))
        cluster.kill("coordinator0")
        job.processes[0].kill()
        cluster.start("coordinator0")
        assert await job.last_commit_after_a_crash() == 2

    play(script, SHAPE)


def test_it_commits_a_held_snapshot_whose_ranks_had_yet_to_hear_of_the_one_before() -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, True)).join()
        await job.begin(0, 1)
        await job.begin(0, 2)
        await job.read_alone(1)
        assert await job.has_succeeded(await job.begin(1, 1))
        await job.read_alone(0)
        assert await job.has_succeeded(await job.begin(1, 2))
        cluster.kill("coordinator0")
        job.processes[0].kill()
        cluster.start("coordinator0")
        assert await job.last_commit_after_a_crash() == 2

    play(script, SHAPE)


def test_it_commits_no_snapshots_that_ended_as_staged_because_word_of_a_rollback_was_late() -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, True, mirror=False)).join()
        await job.begin(0, 2)
        await job.begin(0, 3)
        cluster.network.cuts.append(({"host0"}, {"coordinator0"}))
        await job.read_alone(0, 1)
        for step in (2, 3):
            assert await job.has_succeeded(await job.begin(1, step))
        cluster.kill("coordinator0")
        end_outage(cluster)
        await job.change_the_leader()
        assert await job.last_commit_after_a_crash() is None

    play(script, SHAPE)


@pytest.mark.parametrize("changes_the_leader", [False, True])
def test_no_tries_mix_if_a_rank_twice_rolls_back_before_the_other_has_saved(changes_the_leader: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, False)).join()
        assert await job.save(2, first=1, reads_between=(1,))
        await job.read_alone(0)  # Both have evaluated step 2. Each later read is a rollback.
        for step in (3, 4):
            await job.read_alone(0)
            assert not await job.save(step, first=1, reads_between=(1,))
            if changes_the_leader:
                await job.change_the_leader()

    play(script, SHAPE)
