"""The next leader goes on with a restart's minute for silent holders, also if a reader has waited beside it."""

import asyncio

from open_bugs import beside_a_control, demand

from simulation.cases.test_given_up_too_soon import lose_both_holders
from simulation.cases.test_outages import change_leader, restart, step_of
from simulation.cluster import Shape
from simulation.scenario import play


@beside_a_control("readers", 0, 3, reason="The time that a reader's wait has counted first is not recorded.")
def test_the_terms_of_several_leaders_add_up_though_readers_wait_too(readers):
    async def script(cluster, history):
        await lose_both_holders(cluster, history)
        new = restart(cluster, history)
        for _ in range(readers):
            restart(cluster, history, read_only=True)
        for _ in range(4):
            change_leader(cluster)
            await asyncio.sleep(25)
        ended.append(new.is_over)
        assert await step_of(new, history, 90) == 1
        await asyncio.sleep(90)

    ended = []
    play(script, Shape(domains=3, hosts=3))
    demand(ended == [True], "the restart still waits after 100 s")
