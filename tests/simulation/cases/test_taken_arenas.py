"""A save takes no arena that the leader keeps, since a restart may need a snapshot that looks replaced."""

import asyncio

import pytest

from shardline.agent.save.sealed import CopyLostError
from shardline.agent.save.upload import Uploader
from simulation.cases.test_from_memory import HELD, restored, start
from simulation.cases.test_outages import cut_off
from simulation.cases.test_serving import heal
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, restored_step
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play
from simulation.snapshot_checks import launches_on

SHAPE = Shape(domains=3, hosts=3)


def three_snapshots(then_saves):
    """The save comes while the third has no outcome."""
    snapshots = [Action("snapshot"), Action("snapshot", 3), Action("snapshot", 1, waits=False)]
    return [*snapshots, *[Action("save")] * then_saves, FOR_GOOD]


@pytest.mark.parametrize("then_saves", [False, True])
def test_a_save_beside_a_newer_writer_overwrites_nothing_that_a_restart_needs(monkeypatch, then_saves):
    async def seal_slowly(self, part, digest):
        await asyncio.sleep(0.3)
        return await seal(self, part, digest)

    async def upload_no_save(self, grant, part):
        await asyncio.sleep(0 if grant.attempt.is_snapshot else 1e6)
        return await upload(self, grant, part)

    async def script(cluster, history):
        await outcomes(old := start(cluster, history, ["host0"], three_snapshots(then_saves), mirror=False), 1)
        heir = start(cluster, history, ["host1"], [HELD, Action("save", 8), FOR_GOOD])
        assert await restored(heir, history, 1) == [1]
        await asyncio.sleep(7)
        kept = [part for launch in launches_on(cluster, "host0") for part in launch.saves.parts()]
        assert 3 in [part.attempt.step for part in kept] and not any(part.is_overwritten for part in kept)
        await asyncio.sleep(8)
        cluster.power_off("host1"), heir.kill(), old.kill()
        assert await restored_step(cluster, history) == 3

    seal, upload = Uploader.seal, Uploader.upload
    monkeypatch.setattr(Uploader, "seal", seal_slowly)
    monkeypatch.setattr(Uploader, "upload", upload_no_save)
    play(script, SHAPE)


@pytest.mark.parametrize("then_saves", [False, True])
def test_a_save_spares_the_only_snapshot_that_all_hosts_have_sealed(monkeypatch, then_saves):
    async def script(cluster, history):
        async def fall_silent_with_a_damaged_part(self, part, digest):
            if (part.ranks, part.attempt.step) == ([0], 2):
                cut_off(cluster, ["host0"])
                cluster.memory_losses.append((cluster.loop.now, "host0"))
                raise CopyLostError("Its memory is damaged.")
            return await seal(self, part, digest)

        monkeypatch.setattr(Uploader, "seal", fall_silent_with_a_damaged_part)
        job = start(cluster, history, cluster.hosts, three_snapshots(then_saves), mirror=False, is_in_lockstep=False)
        assert await job.changed.until(lambda: job.outcomes == ["staged"] * 5, 30)
        await asyncio.sleep(2)
        job.kill(), monkeypatch.undo(), heal(cluster)
        assert await restored_step(cluster, history) == 1

    seal = Uploader.seal
    play(script, SHAPE)
