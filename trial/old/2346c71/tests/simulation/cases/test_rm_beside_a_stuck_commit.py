"""The disks fill in the middle of a commit, and `rm` is what would make room."""

import asyncio

import pytest

from shardline.errors import RefusedError
from shardline.format.records import SaveId
from shardline.protocol.coordinator_api import ListSteps, Steps
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from simulation.auditor import Auditor
from simulation.cases.test_cases import MODEL
from simulation.cases.test_kept import call
from simulation.cases.test_recovery import play_with_auditor
from simulation.cases.test_stuck_commits import fill_disks_in_the_next_commit, set_full
from simulation.cluster import Cluster, Shape
from simulation.history import History
from simulation.programs import Action, Job, Program


def serials_on_disk(cluster: Cluster) -> set[int]:
    paths = (path for drive in cluster.drives.values() for path, _ in drive.root.durable_files())
    return {int(parts[parts.index(MODEL.run) + 1]) for path in paths if MODEL.run in (parts := path.split("/"))}


@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize(("keep_last", "left"), [(10, [2, 3, 4]), (2, [3, 4])])
def test_rm_of_an_older_step_frees_its_bytes(keep_last: int, left: list[int], changes_leader: bool) -> None:
    """With `keep_last=2`, the step is the one that the stuck commit retires."""

    async def script(cluster: Cluster, history: History, auditor: Auditor) -> None:
        actions = [Action("restore"), Action("save"), Action("save"), Action("save", 2)]
        job = Job(cluster, history, MODEL, Program(actions, 1, keep_last=keep_last))
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 2, 20)
        await fill_disks_in_the_next_commit(cluster)
        if changes_leader:
            cluster.kill("coordinator0")
            cluster.start("coordinator0")
        await asyncio.sleep(40)
        oldest, *others = (await call(cluster, ListSteps(MODEL.run), Steps)).steps
        with pytest.raises(RefusedError, match="latest"):
            await call(cluster, Remove(MODEL.run, [3], False), Done)
        auditor.removals[SaveId(MODEL.run, oldest)] += 1
        await call(cluster, Remove(MODEL.run, [oldest], False), Done)
        assert (await call(cluster, ListSteps(MODEL.run), Steps)).steps == others
        await asyncio.sleep(10)
        assert serials_on_disk(cluster) == set(left)
        set_full(cluster, False)
        assert await job.changed.until(lambda: job.is_over, 60) and job.outcomes == ["committed"] * 3
        assert (await call(cluster, ListSteps(MODEL.run), Steps)).steps == left

    play_with_auditor(script, Shape(domains=3))


@pytest.mark.parametrize("changes_leader", [False, True])
def test_the_commit_spares_a_step_for_which_rm_has_made_room_within_keep_last(changes_leader: bool) -> None:
    async def script(cluster: Cluster, history: History, auditor: Auditor) -> None:
        actions = [Action("restore"), *[Action("save")] * 3, Action("save", 2)]
        job = Job(cluster, history, MODEL, Program(actions, 1, keep_last=3))
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 3, 20)
        await fill_disks_in_the_next_commit(cluster)
        await asyncio.sleep(40)
        auditor.removals[SaveId(MODEL.run, 3)] += 1
        await call(cluster, Remove(MODEL.run, [3], False), Done)
        if changes_leader:
            cluster.kill("coordinator0")
            cluster.start("coordinator0")
        await asyncio.sleep(10)
        set_full(cluster, False)
        assert await job.changed.until(lambda: job.is_over, 60) and job.outcomes == ["committed"] * 4
        await asyncio.sleep(10)
        assert (await call(cluster, ListSteps(MODEL.run), Steps)).steps == [2, 4, 5]
        assert serials_on_disk(cluster) == {2, 4, 5}

    play_with_auditor(script, Shape(domains=3))
