"""What the leader hears late, or fails to hear while it is paused, leaves no restore waiting for ever."""

import asyncio

import pytest

from shardline.agent.restore.host_restore import HostRestore
from shardline.protocol.coordinator_api import HostStatus, HostStatusReply
from simulation.cases.test_from_memory import HELD, OLD, SPARES, crash_after_step_3, restored, start
from simulation.cases.test_from_memory import upload_seconds as upload_seconds
from simulation.cases.test_kept import call
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.scenario import play


def test_a_dead_agent_s_last_status_takes_no_rank_from_its_successor():
    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        for host in OLD:
            cluster.power_off(host)
        sent = []
        cluster.taps.append(lambda _, __, message: isinstance(message, HostStatus) and sent.append(message))
        new = start(cluster, history, SPARES[:1], [Action("restore")])
        await asyncio.sleep(2)
        last = sent[-1]
        last.number += 1
        cluster.kill(f"agent@{SPARES[0]}")
        await asyncio.sleep(4)
        await call(cluster, last, HostStatusReply)
        assert await restored(new, history, 70) == [1]

    play(script, Shape(domains=3, hosts=6))


@pytest.mark.parametrize("paused", ["coordinator0", f"agent@{SPARES[0]}"])
def test_only_the_reader_s_own_silence_ends_its_pin_of_a_snapshot_and_it_is_told(upload_seconds, monkeypatch, paused):
    async def read_later(self):
        await asyncio.sleep(2)
        await read(self)

    read = HostRestore.run
    monkeypatch.setattr(HostRestore, "run", read_later)

    async def script(cluster, history):
        await crash_after_step_3(cluster, history)
        new = start(cluster, history, SPARES[:1], [HELD])
        await asyncio.sleep(1.5)
        cluster.processes[paused].pause()
        await asyncio.sleep(8)
        cluster.processes[paused].resume()
        if paused == "coordinator0":
            assert await restored(new, history, 10) == [3]
        else:
            assert await restored(new, history, 10) == [None] and new.errors[0].startswith("PinExpiredError")

    play(script, Shape(domains=3, hosts=6, pin_seconds=4))
