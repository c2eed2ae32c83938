"""A new leader knows from the record that a job with `mirror=False` has held nothing."""

import pytest

from simulation.cases.test_outages import warnings_of
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.programs import Action
from simulation.serverless.story import tell


@pytest.mark.parametrize("mirror", [False, True])
def test_only_hosts_that_may_hold_a_snapshot_get_the_minute(mirror):
    async def script(story):
        *hosts, spare = story.cluster.training_hosts
        job = story.job(Action("save"), Action("snapshot"), FOR_GOOD, ranks=2, hosts=hosts, mirror=mirror)
        assert await outcomes(job, 2) == ["committed", "held" if mirror else "staged"]
        for host in hosts:
            story.cluster.power_off(host)
        new = story.job(Action("restore"), hosts=[spare])
        assert await new.changed.until(lambda: new.is_over, 25) != mirror
        await story.finish(new, 60)
        assert story.restored(new) == [1] and warnings_of(story.cluster, new)

    tell(script, hosts=3)
