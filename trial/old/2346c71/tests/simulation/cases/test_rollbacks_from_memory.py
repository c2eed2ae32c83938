"""A job rolls back without the store, and only the steps of its calls show that."""

import pytest

from simulation.cases.test_outages import SHAPE
from simulation.cases.test_tries_after_a_failover import TwoRanks
from simulation.cluster import Cluster
from simulation.history import History
from simulation.scenario import play


@pytest.mark.parametrize("changes_the_leader", [False, True])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_no_tries_mix_if_the_job_goes_back_beyond_its_last_save(is_snapshot: bool, changes_the_leader: bool) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, is_snapshot)).join()
        for step in (10, 20):
            assert await job.save(step - 1)
            first_try = await job.begin(0, step)
            for each in (step + 1, step - 1):  # Rank 1 leaves two calls out. Then both ranks go back.
                await job.begin(0, each)
            if changes_the_leader:
                await job.change_the_leader()
            await job.begin(1, step - 1, pause=3)
            for rank in (1, 0):
                await job.begin(rank, step, pause=0)
            assert not await job.has_succeeded(first_try)
        assert await job.save(30)

    play(script, SHAPE)


@pytest.mark.parametrize("steps", [(10, 9), (10, 10)])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_ranks_that_go_back_alike_lose_no_save_to_a_slow_rank(is_snapshot: bool, steps: tuple[int, int]) -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, is_snapshot)).join()
        assert await job.save(9) and await job.save(9)
        saves = [await job.begin(rank, step) for rank in (0, 1) for step in steps]
        assert await job.has_succeeded(saves[0])

    play(script, SHAPE)


def test_a_call_that_only_one_rank_has_repeated_costs_no_later_save() -> None:
    async def script(cluster: Cluster, _: History) -> None:
        await (job := TwoRanks(cluster, False)).join()
        for rank in (0, 0, 1):
            await job.begin(rank, 9, pause=3)
        for step in (10, 11):
            assert await job.save(step, reads_between=(0,))
            await job.read_alone(1)

    play(script, SHAPE)
