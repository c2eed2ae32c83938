"""A run in a bucket whose job is of an earlier release, and does not answer. It could not read a newer record."""

import asyncio

import pytest

from shardline.errors import VersionError
from shardline.format import RECORD_FORMAT
from shardline.hosting import visiting
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep, Rewind
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.programs import Action
from simulation.serverless.cluster import NEAR_DESK
from simulation.serverless.story import RUN, tell


async def leave_open(story, monkeypatch):
    """Return the number of the run's newest record, which looks like an earlier release's from now on."""
    await outcomes(story.job(Action("save"), FOR_GOOD, hosts=["host0"]), 1)
    await asyncio.sleep(5)
    story.cluster.power_off("host0")
    monkeypatch.setattr(visiting, "RECORD_FORMAT", RECORD_FORMAT + 1)
    return story.entry.number


def test_a_new_job_takes_the_run_over_only_after_a_minute_of_silence(monkeypatch):
    async def script(story):
        number = await leave_open(story, monkeypatch)
        new = story.job(Action("restore"), Action("save"), hosts=["host1"])
        await asyncio.sleep(59)
        assert story.entry.number == number
        assert await story.finish(new, 30) == ["committed"] and story.steps() == [1, 2]

    tell(script)


@pytest.mark.parametrize("then", ["rewind", "rm --all"])
def test_only_a_verb_that_would_end_that_job_anyway_changes_the_run(then, monkeypatch):
    async def script(story):
        number = await leave_open(story, monkeypatch)
        with pytest.raises(VersionError, match="has not closed"):
            await story.operator.run(lambda router: router.call(Keep(RUN, 1, True), Done), NEAR_DESK)
        assert story.entry.number == number
        if then == "rm --all":
            await story.remove_run(desk=NEAR_DESK)
            assert not story.steps()
        else:
            await story.operator.run(lambda router: router.call(Rewind(RUN, 1, False), Done), NEAR_DESK)
            await story.operator.run(lambda router: router.call(Keep(RUN, 1, True), Done), NEAR_DESK)
            assert story.entry.run.kept_steps == [1]

    tell(script)
