"""`keep_every` has a job's snapshots of those steps committed, and never holds the others up."""

import asyncio

import pytest

from simulation.cases.test_from_memory import start
from simulation.cases.test_late_commits import delay_uploads
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play
from simulation.snapshot_checks import launches_on


def train(steps, **options):
    """Take a snapshot each second. Return the steps that have been committed, and the last commit's warnings."""

    async def script(cluster, history):
        actions = [Action("save"), *[Action("snapshot", 1)] * (steps - 1), FOR_GOOD]
        job = start(cluster, history, ["host0", "host1"], actions, **options)
        assert (await outcomes(job, steps))[1:] == ["held"] * (steps - 1)
        await asyncio.sleep(10)
        assert not any(each.is_rescue for each in history.commits)
        (news,) = {(last := each.view.snapshot_commit) and last.warnings for each in launches_on(cluster, "host0")}
        result.extend([[each.attempt.step for each in history.commits], news])

    result = []
    play(script, Shape(domains=3, hosts=2))
    return result


def test_each_multiple_is_committed():
    assert train(17, keep_every=5) == [[1, 5, 10, 15], ()]


def test_with_1_the_timer_alone_decides():
    assert train(17, keep_every=1, commit_every=600) == [[1], None]


def test_a_multiple_takes_the_place_of_the_timer_s_commit(monkeypatch):
    delay_uploads(monkeypatch, dict.fromkeys(range(2, 10), 30))
    assert train(12, keep_every=10, commit_every=5)[0][:2] == [1, 10]


@pytest.mark.parametrize(("seconds", "steps", "missed"), [(6, 12, "step 8."), (11, 16, "of 4 from step 8 to step 12.")])
def test_one_that_comes_during_another_s_commit_is_named_and_not_queued(seconds, steps, missed, monkeypatch):
    delay_uploads(monkeypatch, {4: seconds})
    committed, (warning,) = train(steps, keep_every=4)
    assert committed == [1, 4, steps] and missed in warning
