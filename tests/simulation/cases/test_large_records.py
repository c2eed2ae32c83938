"""A run's record outgrows what etcd takes in one write. The limit is scaled down here, and so is the run."""

import asyncio

import pytest

from shardline.coordinator import leader
from shardline.format.records import SaveId
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import GetStatus, Remove, Status
from simulation.auditor import Auditor
from simulation.cases.test_kept import call
from simulation.cases.test_recovery import play_with_auditor
from simulation.cases.test_snapshots import MODEL, restored_step
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program
from simulation.scenario import play

SCALE = 256
REQUEST_BYTES_MAX = (1536 << 10) // SCALE


async def save_until_one_fails(cluster: Cluster, history: History, count: int) -> list[str]:
    """Return the outcomes. The run keeps all its steps."""
    cluster.etcd.request_bytes_max = REQUEST_BYTES_MAX
    job = Job(cluster, history, MODEL, Program([Action("restore"), *[Action("save")] * count], 1, keep_last=10**6))
    await job.on_outcome.until(lambda: len(job.outcomes) == count or set(job.outcomes) - {"committed"}, 60)
    job.kill()
    return list(job.outcomes)


def test_a_save_that_meets_the_limit_fails_with_the_remedy_and_ends_no_term() -> None:
    async def script(cluster: Cluster, history: History, auditor: Auditor) -> None:
        *committed, last = await save_until_one_fails(cluster, history, 100)
        assert not any(text == "No longer leading" for _, _, text in cluster.trace)
        assert last.startswith("failed") and "too large for etcd" in last and "`shardline rm`" in last
        assert await restored_step(cluster, history) == len(committed) + 1
        serials = list(range(1, len(committed)))
        auditor.removals.update(SaveId(MODEL.run, serial) for serial in serials)
        await call(cluster, Remove(MODEL.run, serials, is_dry_run=False), Done)
        assert await save_until_one_fails(cluster, history, 1) == ["committed"]

    play_with_auditor(script, Shape(domains=3))


def test_status_warns_long_before_that(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(leader, "REQUEST_BYTES_MAX", REQUEST_BYTES_MAX, raising=False)

    async def script(cluster: Cluster, history: History) -> None:
        for count, codes in (2, []), (12, ["large_record"]), (2, ["large_record"]):
            assert await save_until_one_fails(cluster, history, count) == ["committed"] * count
            await asyncio.sleep(1)
            assert [each.code for each in (await call(cluster, GetStatus(), Status)).warnings] == codes

    play(script, Shape(domains=3))


@pytest.mark.xfail(strict=True, raises=OverflowError, reason="A run's whole record must fit into one write of etcd.")
def test_a_run_can_keep_a_year_of_commits() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        outcomes = await save_until_one_fails(cluster, history, count := 365 * 72 // SCALE)
        if "too large for etcd" in outcomes[-1]:
            raise OverflowError(outcomes[-1])
        assert outcomes == ["committed"] * count

    play(script, Shape(domains=3))
