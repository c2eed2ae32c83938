"""The word that a rank has restored since its save reaches the leader late, and must still keep two tries apart."""

import asyncio
from collections.abc import Coroutine
from typing import Any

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


@pytest.mark.parametrize("fault", ["cut", "pause", "kill"])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_a_rollback_by_readers_of_one_rank_mixes_no_tries_though_an_agent_fails(fault: str, is_snapshot: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        processes = [cluster.new_process(f"job/{rank}", f"host{rank}") for rank in (0, 1)]
        memories, workers, saves = [ProcessMemory(), ProcessMemory()], dict[int, Worker](), [Save(10), Save(10)]

        async def join(rank: int) -> None:
            member, launch = LaunchMember(rank + 1, rank, 2, False), LaunchId(MODEL.run, "job")
            workers[rank] = Worker(cluster, processes[rank], launch, member, 60, memories[rank])
            await workers[rank].join()

        async def roll_back(rank: int) -> None:
            (reader := Continuity(MODEL.run, False, memories[rank])).note_joined(100 + rank, 1, False, True)
            reader.note_restore(0, None)
            workers[rank].protocol.notice_other_restores()

        def save(rank: int) -> Coroutine[Any, Any, object]:
            return workers[rank].save(saves[rank], MODEL.state(0, rank, 2, rank + 1), 60, False, is_snapshot)

        await asyncio.gather(*(processes[rank].spawn(join(rank)) for rank in (0, 1)))
        for rank in (0, 1):
            await processes[rank].spawn(workers[rank].save(Save(5), MODEL.state(0, rank, 2, 5), 60, False, is_snapshot))
        await asyncio.sleep(1)
        await processes[0].spawn(save(0))
        await asyncio.sleep(1)
        agent = cluster.processes["agent@host0"]
        if fault == "cut":
            cluster.network.cuts.append(({"host0"}, {"coordinator0"}))
        else:
            agent.pause() if fault == "pause" else agent.kill()
        for rank in (0, 1):
            await processes[rank].spawn(roll_back(rank))
        await processes[1].spawn(save(1))
        await asyncio.sleep(2)
        end_outage(cluster)
        if fault == "pause":
            agent.resume()
        await asyncio.sleep(10)
        failure = workers[1].protocol._news.commit_failure
        processes[0].kill()  # The store then commits the newest snapshot.
        await asyncio.sleep(20)
        outcome = saves[1]._outcome
        assert outcome and outcome.status != "held"
        assert "could mix two tries" in (failure.outcome.reason if is_snapshot and failure else outcome.reason)
        assert (commit := workers[1].protocol.last_commit) and commit.step == 5

    play(script, SHAPE)
