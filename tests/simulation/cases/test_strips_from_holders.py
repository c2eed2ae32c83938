"""A snapshot's rows are restored as columns from the hosts' memory, while its commit is far off."""

from collections import Counter

import pytest

from shardline.protocol.peer_api import GetBlocks
from simulation.cases.test_from_memory import HELD, restored, upload_seconds  # noqa: F401
from simulation.cases.test_snapshots import FOR_GOOD, outcomes
from simulation.cluster import Shape
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

MODEL, HOSTS = Model("main", (768, 1024)), 6


@pytest.mark.usefixtures("upload_seconds")
@pytest.mark.parametrize("fate", ["stays", "lost", "left out"])
def test_strips_come_straight_from_the_holders_and_no_block_moves_whole(fate):
    async def script(cluster, history):
        def start(hosts, actions):
            everyone, cluster.hosts = cluster.hosts, hosts
            job = Job(cluster, history, MODEL, Program(actions, HOSTS, axes=(0, 1), uses_all_hosts=True))
            cluster.hosts = everyone
            return job

        def look(_, target, message):
            if isinstance(message, GetBlocks):
                (strips if message.strips else blocks)[target] += 1

        old = start(cluster.hosts[:HOSTS], [Action("snapshot"), FOR_GOOD])
        assert await outcomes(old, 1) == ["held"]
        old.kill()
        if fate == "lost":
            cluster.power_off("host0")
        cluster.taps.append(look)
        new = start(cluster.hosts[:HOSTS] if fate == "stays" else cluster.hosts[1:], [HELD])
        assert await restored(new, history, 10) == [1] * HOSTS
        assert not history.commits
        cluster.taps.remove(look)

    strips, blocks = Counter(), Counter()
    play(script, Shape(domains=3, hosts=HOSTS + 1))
    assert not blocks
    assert strips.keys() >= {f"host{number}" for number in range(1, HOSTS)}
