"""What the store must know of a launch outlasts a change of leader."""

import asyncio
from typing import Any

import pytest

from shardline.coordinator.launch import membership
from shardline.coordinator.records import rules
from shardline.errors import LaunchError
from shardline.format.records import Run
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.messages import Message
from simulation.cases.test_cases import MODEL, finish, start
from simulation.cases.test_catalog_copies import latest_step_at
from simulation.cluster import Cluster, Shape
from simulation.faults import among
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Program
from simulation.scenario import play


def change_leader(cluster: Cluster) -> None:
    cluster.kill("coordinator0")
    cluster.start("coordinator0")


@pytest.mark.parametrize("silent_seconds", [0, 70])
def test_a_new_leader_does_not_forget_an_evaluator_that_has_yet_to_find_it(silent_seconds: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await finish(start(cluster, history, Action("save")))
        cluster.hosts = ["host0"]
        evaluator = Job(cluster, history, MODEL, Program([Action("restore", 40 + silent_seconds)], 1, read_only=True))
        await asyncio.sleep(1)
        cluster.hosts = ["host1"]
        for _ in range(64):
            await finish(Job(cluster, history, MODEL, Program([], 1, read_only=True)))
        cluster.processes["agent@host0"].pause()
        change_leader(cluster)
        await asyncio.sleep(silent_seconds)
        await finish(Job(cluster, history, MODEL, Program([], 1, read_only=True)))
        cluster.processes["agent@host0"].resume()
        assert not history.restores
        assert await evaluator.changed.until(lambda: evaluator.is_over, 60)
        if any("forgotten" in each for each in evaluator.errors):
            raise LaunchError(evaluator.errors[0])
        assert not evaluator.errors

    play(script, Shape(domains=3, hosts=2))


def test_a_job_that_has_yet_to_save_outlasts_an_outage_however_many_readers_have_come() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await finish(start(cluster, history, Action("save")))
        cluster.hosts = ["host0"]
        job = Job(cluster, history, MODEL, Program([Action("restore"), Action("save", 800)], 1))
        await asyncio.sleep(5)
        cluster.hosts = ["host1"]
        for _ in range(64):
            await finish(Job(cluster, history, MODEL, Program([], 1, read_only=True)))
        cluster.processes["agent@host0"].pause()
        await asyncio.sleep(620)
        await finish(Job(cluster, history, MODEL, Program([], 1, read_only=True)))
        cluster.processes["agent@host0"].resume()
        assert not job.is_over
        assert await job.changed.until(lambda: job.is_over, 200) and not job.errors
        assert await latest_step_at(cluster, "coordinator0") == 2

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("term_seconds", [10, 70])
def test_readers_that_have_closed_do_not_pile_up_while_the_leader_keeps_changing(
    term_seconds: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await finish(start(cluster, history, Action("save")))
        for _ in range(8):
            change_leader(cluster)
            await asyncio.sleep(term_seconds)
            await finish(Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True)))
            await asyncio.sleep(1)
        assert len(lengths) > 8 and max(lengths) <= 4  # the writer, the two that are kept, and the one that joins
        assert not taken_for_silent

    def begin_and_count(run: Run, *arguments: Any) -> None:
        taken_for_silent.update(each.token for each in run.launches if each.read_only and not each.has_ended)
        begin_launch(run, *arguments)
        lengths.append(len(run.launches))

    lengths, taken_for_silent, begin_launch = list[int](), set[str](), rules.begin_launch
    monkeypatch.setattr(rules.launches, "_LAUNCHES_KEPT", 2)
    monkeypatch.setattr(rules, "begin_launch", begin_and_count)
    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("reuses_the_name", [False, True])
def test_a_new_leader_admits_a_rank_after_the_others_have_exited_but_no_stranger(reuses_the_name: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        def cut_off_once_it_has_asked(sender: Process, _: str, message: Message) -> None:
            if isinstance(message, HostStatus) and sender.machine == "host1" and not cluster.network.cuts:
                cluster.network.cuts.append(({"coordinator0"}, {"host1"}))

        await finish(start(cluster, history, Action("save")))
        await asyncio.sleep(5)
        program = Program([Action("restore")], 2, read_only=True, is_in_lockstep=False, uses_all_hosts=True)
        with among(cluster.taps, cut_off_once_it_has_asked):
            job = Job(cluster, history, MODEL, program)
            await asyncio.sleep(8)
        assert len(history.restores) == 1
        if reuses_the_name:
            job.kill()
            cluster.kill("agent@host1")
        change_leader(cluster)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        if reuses_the_name:
            program.reuses = job.launch.name
            job = Job(cluster, history, MODEL, program)
            assert await job.changed.until(lambda: job.is_over, 45)
            assert len(job.errors) == 2 and len(history.restores) == 1
        else:
            await finish(job, 45)
            assert [each.version and each.version.step for each in history.restores] == [1, 1]

    play(script, Shape(domains=3, hosts=2))


NO_MARKS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A launch of over 16,384 ranks gets no marks.")


@pytest.mark.parametrize("agents_exit_too", [False, pytest.param(True, marks=NO_MARKS)])
def test_a_new_leader_admits_a_late_rank_of_a_very_large_launch(
    agents_exit_too: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def change_leader_without_the_agent(cluster: Cluster, change: Any = change_leader) -> None:
        cluster.kill("agent@host0")
        change(cluster)

    if agents_exit_too:
        monkeypatch.setitem(globals(), "change_leader", change_leader_without_the_agent)
    monkeypatch.setattr(membership, "_MARKED_RANKS_MAX", 1)
    test_a_new_leader_admits_a_rank_after_the_others_have_exited_but_no_stranger(reuses_the_name=False)
