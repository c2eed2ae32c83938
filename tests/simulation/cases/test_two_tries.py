"""A restore through another Checkpointer waits for the saves that lack ranks, whatever fails meanwhile."""

import asyncio

import pytest

from shardline.errors import InvalidInputError
from shardline.limits import SILENT_MIRROR_SECONDS
from shardline.protocol.coordinator_api import LaunchId, LaunchMember
from shardline.worker.save.outcome import Save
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
        self.workers: dict[int, Worker] = {}

    async def join(self) -> None:
        async def join(rank: int) -> None:
            member, launch = LaunchMember(rank + 1, rank, 2, False, mirror=self._mirror), LaunchId(MODEL.run, "job")
            member.keep_last = 10  # The auditor does not know this job, and so allows it to retire nothing.
            self.workers[rank] = Worker(self._cluster, self.processes[rank], launch, member, 60)
            await self.workers[rank].join()

        await asyncio.gather(*(self.processes[rank].spawn(join(rank)) for rank in (0, 1)))

    def may_restore(self, rank: int) -> bool:
        """Whether `settle_other_saves` would return."""
        return not any(each.can_be_joined for each in self.workers[rank].protocol.flights.all())

    def stop_waiting(self, rank: int) -> None:
        for flight in self.workers[rank].protocol.flights.all():
            if flight.can_be_joined:
                self.workers[rank].protocol.withdraw(flight, "restore")

    async def begin(self, rank: int, step: int, pause: float = 0.5, generation: int = 0) -> Save:
        save, state = Save(step), MODEL.state(0, rank, 2, step)
        await self.processes[rank].spawn(self.workers[rank].save(save, state, 60, False, self._is_snapshot, generation))
        await asyncio.sleep(pause)
        return save

    async def save(self, step: int, generation: int = 0) -> bool:
        await self.begin(0, step, generation=generation)
        return await self.has_succeeded(await self.begin(1, step, generation=generation))

    async def has_succeeded(self, save: Save) -> bool:
        """It may fail only for mixing two tries."""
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


@pytest.mark.parametrize("fault", ["cut", "pause", "kill", "new leader"])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_no_tries_mix_though_the_second_gets_to_the_leader_before_the_withdrawal(fault: str, is_snapshot: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, is_snapshot)).join()
        assert await job.save(5)
        await job.begin(0, 10, pause=1)
        agent = cluster.processes["agent@host0"]
        if fault in ("cut", "new leader"):
            cluster.network.cuts.append(({"host0"}, {"coordinator0"}))
        else:
            agent.pause() if fault == "pause" else agent.kill()
        job.stop_waiting(0)
        assert not job.may_restore(0)
        second_try = await job.begin(1, 10, pause=2)
        if fault == "new leader":
            await job.change_the_leader()
        end_outage(cluster)
        if fault == "pause":
            agent.resume()
        await asyncio.sleep(10)
        assert job.may_restore(0) and second_try.wait(0).status in ("failed", "staged")
        assert await job.last_commit_after_a_crash() == 5

    play(script, SHAPE)


@pytest.mark.parametrize("changes_the_leader", [False, True])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_an_evaluator_waits_for_a_slow_rank_and_costs_no_save(is_snapshot: bool, changes_the_leader: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, is_snapshot)).join()
        await job.begin(0, 1, pause=5)
        if changes_the_leader:
            await job.change_the_leader()
        assert job.may_restore(1) and not job.may_restore(0)
        assert await job.has_succeeded(await job.begin(1, 1)) and job.may_restore(0)
        assert await job.last_commit_after_a_crash() == 1

    play(script, SHAPE)


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_the_second_try_is_saved_after_each_of_several_rollbacks(is_snapshot: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, is_snapshot)).join()
        for step, early in (1, 0), (2, 1), (3, 0):
            first_try = await job.begin(early, step)
            if step == 2:
                await job.change_the_leader()
            job.stop_waiting(early)
            assert not await job.has_succeeded(first_try) and job.may_restore(early)
            assert await job.save(step)

    play(script, SHAPE)


def test_a_job_is_stopped_if_a_rank_never_saves_and_each_save_is_withdrawn() -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, False)).join()
        for step in (1, 2):
            await job.begin(0, step, pause=30)
            job.stop_waiting(0)
            await asyncio.sleep(1)
        with pytest.raises(InvalidInputError, match="both failed"):
            job.workers[0].protocol.begin_save(Save(3))

    play(script, SHAPE)


def test_a_new_leader_commits_no_snapshots_that_ended_as_staged_because_their_withdrawal_was_late() -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, True, mirror=False)).join()
        await job.begin(0, 2)
        await job.begin(0, 3)
        cluster.network.cuts.append(({"host0"}, {"coordinator0"}))
        job.stop_waiting(0)
        for step in (2, 3):
            assert await job.has_succeeded(await job.begin(1, step, pause=SILENT_MIRROR_SECONDS))
        cluster.kill("coordinator0")
        end_outage(cluster)
        await job.change_the_leader()
        assert await job.last_commit_after_a_crash() is None

    play(script, SHAPE)
