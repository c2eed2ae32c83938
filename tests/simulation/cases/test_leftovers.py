"""What earlier restores, dead readers and dead jobs leave behind must cost a store nothing for long."""

import asyncio

from simulation.cases.test_census import start as start_among
from simulation.cases.test_local_disks import SAVE, SNAPSHOT, shape
from simulation.cases.test_outages import change_leader
from simulation.cases.test_snapshots import FOR_GOOD, outcomes, start
from simulation.cluster import Shape
from simulation.faults import next_message
from simulation.local_disks import complete_steps, kill_all
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on


def test_an_owner_does_not_go_by_where_an_earlier_restore_found_the_fragments():
    """They have since been rebuilt elsewhere, and the owner cannot reach enough of their old holders."""

    async def script(cluster, history):
        async def run(verb, axes=(0, 0)):
            program = Program([Action(verb)], 2, axes=axes, uses_all_hosts=True, read_only=verb == "restore")
            job = Job(cluster, history, Model("main", (300, 333)), program)
            assert await job.changed.until(lambda: job.is_over, 12) and not job.errors

        cluster.kill("node3")
        await run("save")
        cluster.start("node3")
        await run("restore", (1, 1))
        cluster.kill("node2")
        await asyncio.sleep(22)
        cluster.network.cuts += [({"host0"}, {"server1"}), ({"server1"}, {"host0"})]
        cluster.network.delays["host0"] = 0.05
        await run("restore", (1, 1))

    play(script, Shape(domains=4, spares=1, hosts=2, is_warm=False))


def test_dead_readers_share_the_writes_that_note_their_silence():
    async def script(cluster, history):
        await outcomes(start_among(cluster, history, ["host0"], [SAVE]), 1)
        for host in cluster.hosts:
            reader = start_among(cluster, history, [host], [Action("restore")], read_only=True)
            assert await next_message(cluster, "GetManifestHeader", 5)
            cluster.power_off(host), reader.kill()
            await asyncio.sleep(1)
        await asyncio.sleep(70)
        revision = cluster.etcd.revision
        await asyncio.sleep(120)
        assert 3 <= cluster.etcd.revision - revision <= 5

    play(script, Shape(domains=3, hosts=6))


def test_a_disk_gives_up_a_committed_snapshot_though_the_other_hosts_never_return():
    async def script(cluster, history):
        job = start(cluster, history, [SAVE, SNAPSHOT, FOR_GOOD])
        assert await outcomes(job, 2) == ["committed", "held"]
        await asyncio.sleep(0.5)
        assert complete_steps(cluster, job, ["host0"]) == {2}
        kill_all(cluster, cluster.hosts)
        cluster.power_off("host1")
        change_leader(cluster)
        cluster.agent("host0")
        await asyncio.sleep(30)
        assert [each.attempt.step for each in history.commits] == [1, 2]
        assert not [part for launch in launches_on(cluster, "host0") for part in launch.saves.parts()]

    play(script, shape(2))
