"""A run's record outgrows a write of etcd, and then its own bound. The limits and the run are scaled down here."""

import asyncio
from functools import partial

import pytest

from shardline.coordinator import leader
from shardline.coordinator.records import pieces
from shardline.errors import CatalogLostError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import GetStatus, Recover, Recovered, Remove, Status
from simulation.cases.test_kept import call
from simulation.cases.test_snapshots import MODEL, restored_step
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.stories import Story, tell

SCALE = 256
REQUEST_BYTES_MAX = (1536 << 10) // SCALE


async def save_until_one_fails(cluster: Cluster, history: History, count: int) -> list[str]:
    """Return the outcomes. The run keeps all its steps."""
    cluster.etcd.request_bytes_max = REQUEST_BYTES_MAX
    job = Job(cluster, history, MODEL, Program([Action("restore"), *[Action("save")] * count], 1, keep_last=10**6))
    await job.on_outcome.until(lambda: len(job.outcomes) == count or set(job.outcomes) - {"committed"}, 60)
    job.kill()
    return list(job.outcomes)


def test_a_save_that_meets_the_limit_fails_with_the_remedy_and_ends_no_term(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(leader, "RECORD_BYTES_MAX", REQUEST_BYTES_MAX)

    async def script(story: Story) -> None:
        cluster, history = story.cluster, story.history
        await story.begin()
        *committed, last = await save_until_one_fails(cluster, history, 100)
        assert not any(text == "No longer leading" for _, _, text in cluster.trace)
        assert last.startswith("failed") and "too large for etcd" in last and "`shardline rm`" in last
        assert await restored_step(cluster, history) == len(committed) + 1
        serials = list(range(1, len(committed)))
        await story.call(Remove(MODEL.run, serials, is_dry_run=False), Done)
        assert await save_until_one_fails(cluster, history, 1) == ["committed"]
        await story.commit()

    tell(script, Shape(domains=3))


def count_commits_that_fit(monkeypatch: pytest.MonkeyPatch, record_bytes_max: int) -> int:
    """The bound stays in force for the rest of the test."""
    monkeypatch.setattr(leader, "RECORD_BYTES_MAX", record_bytes_max)
    *committed, last = play(partial(save_until_one_fails, count=100), Shape(domains=3))
    assert "too large for etcd" in last
    return len(committed)


def test_status_warns_long_before_that(monkeypatch: pytest.MonkeyPatch) -> None:
    half = count_commits_that_fit(monkeypatch, REQUEST_BYTES_MAX) // 2

    async def script(cluster: Cluster, history: History) -> None:
        for count, codes in (2, []), (half - 2, ["large_record"]), (2, ["large_record"]):
            assert await save_until_one_fails(cluster, history, count) == ["committed"] * count
            await asyncio.sleep(1)
            assert [each.code for each in (await call(cluster, GetStatus(), Status)).warnings] == codes

    play(script, Shape(domains=3))


def test_a_record_has_room_for_as_many_checkpoints_as_the_manual_says(monkeypatch: pytest.MonkeyPatch) -> None:
    fewer, more = (count_commits_that_fit(monkeypatch, times * REQUEST_BYTES_MAX) for times in (1, 2))
    assert (more - fewer) * pieces.RECORD_BYTES_MAX / REQUEST_BYTES_MAX >= 60_000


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
    async def script(story: Story) -> None:
        cluster, history = story.cluster, story.history
        await story.begin()
        assert await save_until_one_fails(cluster, history, 60) == ["committed"] * 60
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        assert pieces_in(cluster) and await restored_step(cluster, history) == 61
        serials = list(range(1, 61))
        await story.call(Remove(MODEL.run, serials, is_dry_run=False), Done)
        assert await restored_step(cluster, history) == 61
        assert not pieces_in(cluster)
        await story.commit()

    tell(script, Shape(domains=3))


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
