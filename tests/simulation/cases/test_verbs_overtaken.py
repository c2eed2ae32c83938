"""A job goes on while a verb is under way."""

import asyncio

import pytest

from shardline.coordinator.records import rules
from shardline.errors import RefusedError
from shardline.format.records import Checkpoint, Run
from simulation.cases.test_outages import flush, set_full
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, start
from simulation.cluster import Shape
from simulation.programs import Action, Job, Program
from simulation.scenario import play


@pytest.mark.parametrize("is_census_final", [True, False])
def test_a_flush_goes_on_with_a_restart_that_takes_over_meanwhile(is_census_final):
    async def script(cluster, history):
        hosts = list(cluster.hosts)
        cluster.hosts = hosts[:2]
        old = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        assert await outcomes(old, 1) == ["held"]
        set_full(cluster, True)
        if not is_census_final:
            for host in hosts[:2]:
                cluster.power_off(host)
        flushing = flush(cluster, 300)
        await asyncio.sleep(2)
        cluster.hosts = hosts[2:]
        new = Job(cluster, history, MODEL, Program([Action("snapshot"), FOR_GOOD], 2, overwrite=True, first_step=6))
        await asyncio.sleep(2)
        set_full(cluster, False)
        assert await outcomes(new, 1) == ["held"]
        assert await flushing == 7

    play(script, Shape(domains=3, hosts=4))


def test_a_rewind_to_sound_refuses_a_step_that_has_got_nans_since_it_was_found():
    run = Run("run", checkpoints=[Checkpoint(1, 1, 1, 1, 0, ()), Checkpoint(3, 2, 1, 1, 0, (), nans="NaNs in 'w'")])
    with pytest.raises(RefusedError, match="saved again, with NaNs"):
        rules.rewind(run, 2, overwrite=False, is_sound=True)
