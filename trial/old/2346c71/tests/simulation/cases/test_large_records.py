"""A run's record outgrows a write of etcd, and then its own bound. The limits and the run are scaled down here."""

import asyncio

import pytest

from shardline.coordinator import leader
from shardline.coordinator.records import pieces
from shardline.errors import CatalogLostError
from shardline.format.records import SaveId
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import GetStatus, Recover, Recovered, Remove, Status
from simulation.auditor import Auditor
from simulation.cases.test_kept import call
from simulation.cases.test_recovery import play_with_auditor
from simulation.cases.test_snapshots import MODEL, restored_step
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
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


@pytest.mark.parametrize("whose", ["the record's", "etcd's"])
def test_a_save_that_meets_the_limit_fails_with_the_remedy_and_ends_no_term(
    whose: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """etcd's own limit is met only if it is too low for the smallest pieces."""
    if whose == "etcd's":
        monkeypatch.setattr(pieces, "_WRITE_BYTES_MIN", REQUEST_BYTES_MAX)
    else:
        monkeypatch.setattr(leader, "RECORD_BYTES_MAX", REQUEST_BYTES_MAX)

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
    monkeypatch.setattr(leader, "RECORD_BYTES_MAX", REQUEST_BYTES_MAX)

    async def script(cluster: Cluster, history: History) -> None:
        for count, codes in (2, []), (12, ["large_record"]), (2, ["large_record"]):
            assert await save_until_one_fails(cluster, history, count) == ["committed"] * count
            await asyncio.sleep(1)
            assert [each.code for each in (await call(cluster, GetStatus(), Status)).warnings] == codes

    play(script, Shape(domains=3))


def test_a_run_can_keep_a_year_of_commits(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(leader, "RECORD_BYTES_MAX", pieces.RECORD_BYTES_MAX // SCALE)

    async def script(cluster: Cluster, history: History) -> None:
        outcomes = await save_until_one_fails(cluster, history, count := 365 * 72 // SCALE)
        if "too large for etcd" in outcomes[-1]:
            raise OverflowError(outcomes[-1])
        assert outcomes == ["committed"] * count

    play(script, Shape(domains=3))


def pieces_in(cluster: Cluster) -> list[bytes]:
    return sorted(key for key in cluster.etcd.keys if key.startswith(b"shardline/pieces/"))


def test_a_new_leader_reads_the_pieces_and_none_is_left_once_the_record_is_small() -> None:
    async def script(cluster: Cluster, history: History, auditor: Auditor) -> None:
        assert await save_until_one_fails(cluster, history, 60) == ["committed"] * 60
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        assert pieces_in(cluster) and await restored_step(cluster, history) == 61
        serials = list(range(1, 61))
        auditor.removals.update(SaveId(MODEL.run, serial) for serial in serials)
        await call(cluster, Remove(MODEL.run, serials, is_dry_run=False), Done)
        assert await restored_step(cluster, history) == 61
        assert not pieces_in(cluster)

    play_with_auditor(script, Shape(domains=3))


@pytest.mark.parametrize("fate", ["lost", "damaged"])
def test_a_record_with_a_bad_piece_is_recovered_from_the_nodes(fate: str) -> None:
    async def script() -> None:
        cluster.start_servers()
        assert await save_until_one_fails(cluster, history, 60) == ["committed"] * 60
        await asyncio.sleep(5)
        cluster.kill("coordinator0")
        value, revision = cluster.etcd.keys.pop(key := pieces_in(cluster)[0])
        if fate == "damaged":
            cluster.etcd.keys[key] = b"?" + value, revision
        cluster.start("coordinator0")
        with pytest.raises(CatalogLostError):
            await call(cluster, GetStatus(), Status)
        assert (await call(cluster, Recover(force=False), Recovered)).is_done
        assert await restored_step(cluster, history) == 60

    cluster, history = Cluster(Loop(0), Shape(domains=3)), History()
    cluster.loop.run(script())
