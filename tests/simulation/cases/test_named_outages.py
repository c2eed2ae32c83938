"""A job that skips its saves or snapshots because the store does not serve is told so."""

import asyncio
from typing import Any

import pytest

from shardline.worker.link.protocol import WorkerProtocol
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.outages import begin_outage, end_outage
from simulation.programs import Action
from simulation.scenario import play


@pytest.mark.parametrize(
    ("outage", "verb", "cause"),
    [("coordinators off", "snapshot", "is unavailable"), ("most nodes off", "save", "node1")],
)
def test_the_reason_for_a_skip_names_it(outage: str, verb: Any, cause: str) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("save"), *[Action(verb, 2, waits=False)] * 10, FOR_GOOD])
        await outcomes(job, 1)
        begin_outage(cluster, outage)
        await asyncio.sleep(25)
        assert job.outcomes[-1].startswith("skipped") and cause in job.outcomes[-1]

    play(script, Shape(domains=3, hosts=1))


def test_a_rank_that_only_waits_hears_of_it_and_of_its_end(monkeypatch: pytest.MonkeyPatch) -> None:
    """A trainer that waits for its save goes on with the training only once it has heard."""
    ranks, admit = list[WorkerProtocol](), WorkerProtocol.admit
    monkeypatch.setattr(WorkerProtocol, "admit", lambda rank, admitted: (ranks.append(rank), admit(rank, admitted)))

    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("save"), FOR_GOOD]), 1)
        await asyncio.sleep(10)
        begin_outage(cluster, "coordinators off")
        await asyncio.sleep(15)
        assert ranks and all("is unavailable" in each.outage for each in ranks)
        end_outage(cluster)
        await asyncio.sleep(30)
        assert not any(each.outage for each in ranks)

    play(script, Shape(domains=3, hosts=1))
