"""Saves onto disks that are nearly full. Each save has two segments of 3+2, so it puts ten fragments on seven disks."""

import asyncio

import pytest

from shardline.format.segments import Segment
from shardline.limits import BLOCK_BYTES
from shardline.node.disk import Disk
from simulation import scale
from simulation.cases.test_cases import finish
from simulation.cases.test_upkeep import fragments_on
from simulation.cluster import Cluster, Shape
from simulation.disk import Drive
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

SHAPE = Shape(domains=7, spares=2, section_blocks=1)
MODEL = Model("large", (128, 256))


async def save(cluster: Cluster, history: History, count: int, model: Model = MODEL) -> list[str]:
    """The run keeps all of its saves. The leader has time between them to hear how full the disks are."""
    actions = [Action("restore"), *[Action("save", after_seconds=2)] * count]
    await finish(job := Job(cluster, history, model, Program(actions, 1, keep_last=20)), 60)
    return job.outcomes


def leave_room(cluster: Cluster, fragments: list[int]) -> None:
    size = Segment(0, 2 * BLOCK_BYTES, 3, 2).fragment_size
    for drive, count in zip(cluster.drives.values(), fragments, strict=True):
        drive.capacity = drive.root.size() + scale.RESERVED_BYTES + int((count + 0.5) * size)


@pytest.mark.parametrize("number", range(12))
def test_saves_go_first_to_the_disks_that_have_most_room(number: int) -> None:
    """Even shares fill the four small disks early. The narrower stripes on the other three then need more room."""

    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history, 1, model := MODEL._replace(run=f"run{number}"))
        leave_room(cluster, [3, 3, 3, 3, 6, 6, 6])
        assert await save(cluster, history, 3, model) == ["committed"] * 3

    play(script, SHAPE)


def test_a_disk_that_has_refused_a_large_fragment_takes_small_ones_while_the_others_have_less_room(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It counts as full until the large one would fit. Saves went around it, and so filled all the others."""

    def refuse_a_large_fragment(disk: Disk) -> None:
        if disk._files._drive is drives[0]:  # type: ignore[attr-defined]
            disk._refused_bytes = 5 * BLOCK_BYTES
        probe(disk)

    probe, drives = Disk.probe, list[Drive]()

    async def script(cluster: Cluster, history: History) -> None:
        await save(cluster, history, 1)
        leave_room(cluster, [4] + [2] * 6)
        drives.append(cluster.drives["node0"])
        monkeypatch.setattr(Disk, "probe", refuse_a_large_fragment)
        await asyncio.sleep(12)
        assert any("The disk of node0 refuses writes" in text for _, _, text in cluster.trace)
        before = len(fragments_on(cluster, "node0"))
        assert await save(cluster, history, 1) == ["committed"]
        assert len(fragments_on(cluster, "node0")) >= before + 2

    play(script, SHAPE)
