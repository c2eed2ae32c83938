"""A partner does not count a mirror that was damaged on its way."""

from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action
from simulation.scenario import play


def test_a_snapshot_whose_mirror_is_damaged_on_its_way_is_only_staged() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        cluster.network.garbling.add("host0")
        job = start(cluster, history, [*(Action("snapshot", after_seconds=1) for _ in range(10)), FOR_GOOD])
        assert set(await outcomes(job, 10)) == {"held", "staged"}

    play(script, Shape(domains=3, hosts=2))
