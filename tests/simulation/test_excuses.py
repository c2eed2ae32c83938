"""An excuse must end with its cause, or it hides every later violation of its kind."""

import asyncio

import pytest

from simulation.auditor import Auditor
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.operators import Operator
from simulation.programs import Action, Job, Model, Program

MODEL = Model("main")


@pytest.mark.parametrize("is_emptied", [True, False])
def test_a_lost_catalog_excuses_nothing_once_it_is_recovered(is_emptied: bool) -> None:
    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()

    async def script() -> None:
        async def train() -> None:
            job = Job(cluster, history, MODEL, Program([Action("restore"), Action("save")], 1))
            assert await job.changed.until(lambda: job.is_over, 60) and job.outcomes == ["committed"]

        auditor, etcd = Auditor(cluster, history), cluster.etcd
        operator = Operator(cluster, history, auditor, [MODEL])
        cluster.start_servers()
        await train()
        old = ({}, 1) if is_emptied else (dict(etcd.keys), etcd.revision)
        await train()
        etcd.keys, etcd.revision = old
        auditor.reread_catalog()
        await asyncio.sleep(5)
        assert await operator.ls() is None and cluster.excused["lost catalog"]
        await train()
        assert not cluster.violations
        auditor.doubts.judge(cluster.leader())
        assert cluster.violations.pop().name == "storm: false catalog loss"

    cluster.loop.run(script())
