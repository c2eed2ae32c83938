"""A rollback of the catalog can undo the settling of a commit, which the next leader may then find stuck."""

import asyncio

import pytest

from shardline.coordinator.records.store import Records
from shardline.format.records import RecordCopy
from simulation.cases.test_first_save import MODEL
from simulation.cases.test_snapshots import outcomes
from simulation.cases.test_stuck_commits import set_full
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def steps_restored(monkeypatch: pytest.MonkeyPatch, is_new_launch: bool) -> list[int | None]:
    """One rank restores step 2 before the rollback. After it comes another rank of that launch, or a new launch."""

    async def script() -> None:
        async def back_up_and_fill_the_disks(self: Records, commit: RecordCopy) -> None:
            keys.update(cluster.etcd.keys)
            set_full(cluster, True)
            await settle(self, commit)

        async def fill_one_disk(self: Records, record_copy: RecordCopy, is_commit: bool) -> None:
            cluster.drives["node2"].is_full |= is_commit
            await witness(self, record_copy, is_commit)

        cluster.start_servers()
        cluster.hosts = ["host1"]
        await outcomes(writer := Job(cluster, history, MODEL, Program([Action("save"), Action("save", 5)], 1)), 1)
        cluster.hosts = ["host0", "host1"]
        actions = [Action("restore", 25, only_by=0), Action("restore", 65, only_by=1, ends=0)]
        reader = Job(cluster, history, MODEL, Program(actions, 2, read_only=True, uses_all_hosts=True))
        keys, settle, witness = dict(cluster.etcd.keys), Records._settle, Records._witness
        with monkeypatch.context() as patch:
            patch.setattr(Records, "_settle", back_up_and_fill_the_disks)
            patch.setattr(Records, "_witness", fill_one_disk)
            assert await outcomes(writer, 2) == ["committed"] * 2
        await asyncio.sleep(30)
        assert [each.version and each.version.step for each in history.restores] == [2]
        cluster.power_off("host0")
        cluster.kill("coordinator0")
        cluster.kill("node0")
        cluster.etcd.keys = keys
        cluster.start("coordinator0")
        if is_new_launch:
            reader.kill()
            cluster.hosts = ["host1"]
            reader = Job(cluster, history, MODEL, Program([Action("restore")], 1, read_only=True))
        await reader.changed.until(lambda: reader.is_over, 150)

    cluster, history = Cluster(Loop(0), Shape(domains=3, hosts=2)), History()
    cluster.loop.run(script())
    return [each.version.step if each.version else None for each in history.restores]


def test_a_late_rank_gets_no_other_step(monkeypatch: pytest.MonkeyPatch) -> None:
    assert steps_restored(monkeypatch, is_new_launch=False) in ([2, 2], [2, None])


@pytest.mark.xfail(strict=True, raises=LookupError, reason="Nothing that is left says that the commit was confirmed.")
def test_nor_does_a_new_launch(monkeypatch: pytest.MonkeyPatch) -> None:
    if steps_restored(monkeypatch, is_new_launch=True) == [2, 1]:
        raise LookupError("The restore has returned step 1, though step 2 was confirmed.")
