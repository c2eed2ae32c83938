"""A sweep tells what it saw, and the real machine does not change what it sees."""

from dataclasses import replace
from unittest import mock

import pytest
import typer

from shardline.runtime import memory
from simulation import __main__ as commands
from simulation.cases.test_cases import finish, start
from simulation.cluster import Cluster, Shape, Violation
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play, simulate


def test_a_real_machine_without_free_memory_changes_no_story() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        assert await finish(start(cluster, history, Action("save"))) == ["committed"] * 2

    with mock.patch.object(memory, "_sum_of", return_value=0):
        assert memory.available_bytes() == 0
        play(script, Shape(domains=3))


def test_a_sweep_prints_the_violation_that_it_saw_and_says_that_the_replay_differs(
    capsys: pytest.CaptureFixture[str],
) -> None:
    sound = simulate(0)
    violation = Violation("safety", "bytes", "a restore got garbage", 1)
    seen = replace(sound, violations=[violation], trace=[(0.5, "host0", "only in the sweep"), *sound.trace])
    with mock.patch.object(commands, "run_seeds", return_value=[seen]), pytest.raises(typer.Exit) as raised:
        commands.run(1)
    printed = capsys.readouterr().out
    assert raised.value.exit_code == 1
    assert printed.count("only in the sweep") == 2 and violation.detail in printed and "DOES NOT REPLAY" in printed
