"""A held snapshot survives the loss of any one rack. `play` checks that no part is held with both copies in one."""

import asyncio

import pytest

from simulation.cases.test_outages import hold_step_2, restart, step_of, warnings_of
from simulation.cases.test_slow_hosts import most_steps_at_risk, newest, train, warnings
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play


def lose_rack(cluster: Cluster, rack: str) -> None:
    for host in (host for host in cluster.hosts if cluster.racks[host] == rack):
        cluster.power_off(host)


@pytest.mark.parametrize("lost", "ab")
@pytest.mark.parametrize("racks", ["abab", "abcabc", "abaaba", "aaaab", "abcaca"])
def test_a_restart_resumes_from_it(racks: str, lost: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await hold_step_2(cluster, history)
        assert ["mirrors each" in each for each in await warnings(cluster, "uneven_racks")] == [True] * is_uneven
        lose_rack(cluster, lost)
        job.kill()
        assert await step_of(new := restart(cluster, history), history, 10) == 2 and not warnings_of(cluster, new)

    is_uneven = 2 * racks.count("a") > len(racks)
    play(script, Shape(domains=3, hosts=len(racks), racks=tuple(racks)))


@pytest.mark.parametrize(
    ("racks", "words"), [("aaa", "both copies in it"), ("aaaaab", "both copies in it"), ("ab", "names no rack for 4")]
)
def test_status_says_where_the_racks_do_not_allow_it(racks: str, words: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), Action("snapshot"), FOR_GOOD])
        heard = [each.split()[0] for each in await outcomes(job, 2)]
        assert heard == ["committed", "staged" if racks == "aaaaab" else "held"]
        assert [words in each for each in await warnings(cluster, "uneven_racks")] == [True]

    play(script, Shape(domains=3, hosts=len(racks) if "copies" in words else 6, racks=tuple(racks)))


@pytest.mark.parametrize("keeps_files", [False, True])
@pytest.mark.parametrize("victim", ["leader", "agent@host0", "agent@host1"])
def test_partners_stay_in_other_racks_when_a_process_dies_in_a_mirror(victim: str, keeps_files: bool) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [*[Action("snapshot", 2)] * 4, FOR_GOOD])
        await outcomes(job, 1)
        await next_message(cluster, "PutMirror", 5)
        cluster.kill(cluster.leader() if victim == "leader" else victim)
        assert (await outcomes(job, 4))[-1] == "held"
        lose_rack(cluster, "a")
        job.kill()
        assert await step_of(restart(cluster, history), history, 15) == 4

    play(script, Shape(domains=3, hosts=4, coordinators=2, racks=tuple("abab"), keeps_files=keeps_files))


def test_a_part_that_goes_round_a_sick_partner_still_leaves_its_rack() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = await train(cluster, history)
        cluster.network.slow_receivers["host1"] = 100
        assert await most_steps_at_risk(history, job, 50) <= 1
        await asyncio.sleep(5)
        lose_rack(cluster, "a")
        job.kill()
        cluster.network.slow_receivers.clear()
        assert await step_of(restart(cluster, history), history, 15) >= newest(history, job, "held")

    play(script, Shape(domains=3, hosts=6, racks=tuple("ababab")))
