"""Each mistake of a program, on a store that has no faults."""

import asyncio

import pytest

from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.mistakes import MISTAKES, check_mistake
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

SHAPE = Shape(domains=3, hosts=2)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_lasting_mistake_stops_the_job(mistake: str, seed: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await check_mistake(cluster, history, mistake)
        assert "InvalidInputError" in job.errors[0]

    play(script, SHAPE, seed)


@pytest.mark.parametrize("mistake", MISTAKES[:4])
def test_a_mistake_in_one_save_does_not_stop_the_job(mistake: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await check_mistake(cluster, history, mistake, is_lasting=False)
        assert job.outcomes[-1] == "committed" and any(each.startswith("failed") for each in job.outcomes)

    play(script, SHAPE)


def test_after_one_rank_has_restored_again_the_second_save_raises_on_all_and_names_it() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("restore"), Action("restore", only_by=3), Action("save"), Action("save")]
        job = Job(cluster, history, Model("main"), Program(actions, 4, is_in_lockstep=False))
        assert await job.changed.until(lambda: job.is_over, 15)
        assert len(job.errors) == 4 and all("1 on ranks 0, 1, 2; 2 on rank 3" in each for each in job.errors)

    play(script, SHAPE)


def test_ranks_that_wait_for_the_one_that_has_restored_again_are_stopped_at_its_deadline() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("restore"), Action("restore", only_by=3), Action("save"), Action("save")]
        job = Job(cluster, history, Model("main"), Program(actions, 4, save_deadline=10))
        assert await job.changed.until(lambda: job.is_over, 15)
        assert len(job.errors) == 3
        assert all("1 on ranks 0, 1, 2; 2 on rank 3" in each for each in [*job.errors, job.close_errors[0]])

    play(script, SHAPE)


def test_a_rank_that_is_first_to_roll_back_is_not_taken_for_one_that_restored_again() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        left_out = Action("save", waits=False, left_out_by=1)
        actions = [Action("restore"), Action("save"), left_out, Action("restore"), Action("save"), Action("save")]
        job = Job(cluster, history, Model("main"), Program(actions, 2, is_in_lockstep=False))
        assert await job.changed.until(lambda: job.is_over, 15)
        assert not job.errors and job.outcomes.count("committed") == 6

    play(script, SHAPE)


def test_saves_that_lack_a_host_that_is_cut_off_are_not_held_against_the_program() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("restore"), Action("save", 2), *[Action("save")] * 3]
        program = Program(actions, 2, save_deadline=4, is_in_lockstep=False, uses_all_hosts=True)
        job = Job(cluster, history, Model("main"), program)
        await job.changed.until(lambda: job.action == 1, 15)
        cluster.network.cuts.append(({cluster.hosts[1]}, set(cluster.coordinators)))
        await asyncio.sleep(25)
        assert sum("without a word from rank 1" in each for each in job.outcomes) >= 4 and not job.errors

    play(script, SHAPE)


def test_the_third_save_raises_though_each_rank_was_late_for_one_of_the_two_that_failed() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("restore"), *[Action("save", 2, waits=False, misnumbered_by=2)] * 3]
        job = Job(cluster, history, Model("main"), Program(actions, 3))
        for rank in (0, 1):
            assert await job.changed.until(lambda rank=rank: job.action == rank + 1, 15)
            await asyncio.sleep(1)
            (process := cluster.processes[f"{job.launch}/{rank}"]).pause()
            await asyncio.sleep(2)
            process.resume()
        await asyncio.sleep(3)
        assert ["steps 1 and 2 both failed" in each for each in job.errors] == [True, True]

    play(script, SHAPE)
