"""Bugs that seeds have found, each cut down to the few faults that it takes."""

import asyncio
from pathlib import Path
from typing import Literal

import pytest

from shardline.protocol.node_api import GetRecordCopies, RecordCopies
from shardline.rpc.client import Client
from simulation.cluster import ROOT, TOKEN, Cluster, Shape
from simulation.copies import COPY, rehearsed
from simulation.disk import Drive, Folder, Mount
from simulation.faults import next_message
from simulation.history import History
from simulation.programs import Action, Job, Model, Program
from simulation.scenario import play

MODEL = Model("main")


def start(cluster: Cluster, history: History, *actions: Action, ranks: int = 2) -> Job:
    return Job(cluster, history, MODEL, Program(list(actions), ranks))


async def finish(job: Job, seconds: float = 20) -> list[str]:
    assert await job.changed.until(lambda: job.is_over, seconds), f"{job.launch} still waits"
    assert not job.errors
    return job.outcomes


def test_a_node_that_was_killed_as_it_made_its_folder_keeps_its_files_through_a_power_cut() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        is_made = asyncio.Event()

        def kill_before_the_first_sync(verb: str, path: str) -> None:
            if verb == "sync" and not is_made.is_set():
                is_made.set()
                cluster.kill("node0")

        cluster.drives["node0"].watchers.append(kill_before_the_first_sync)
        await is_made.wait()
        cluster.start("node0")
        assert await finish(start(cluster, history, Action("save"))) == ["committed"] * 2

    play(script, Shape(domains=2))


def test_a_folder_that_could_not_be_synced_is_synced_before_a_fragment_in_it_counts() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        drive, has_failed = cluster.drives["node0"], asyncio.Event()

        def fail_and_turn_read_only(verb: str, path: str) -> None:
            if (verb, path) == ("sync", f"{ROOT}/saves") and not has_failed.is_set():
                drive.fails_syncs = drive.is_read_only = True
                has_failed.set()

        drive.watchers.append(fail_and_turn_read_only)
        job = start(cluster, history, Action("save"))
        await has_failed.wait()
        await asyncio.sleep(0.5)
        drive.fails_syncs = drive.is_read_only = False
        assert await finish(job) == ["committed"] * 2

    play(script, Shape(domains=2))


def test_a_save_with_no_node_left_fails_for_that_reason() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("save"), ranks=1)
        await next_message(cluster, "GetUploadAssignment", 10)
        for drive in cluster.drives.values():
            drive.is_read_only = True
        assert "Fewer than two storage nodes" in (await finish(job))[0]

    play(script, Shape(domains=2))


def test_a_leader_that_loses_the_catalog_as_it_begins_steps_down_without_a_traceback() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await next_message(cluster, "PollNode", 10)
        cluster.etcd.keys.clear()
        assert await finish(start(cluster, history, Action("save"))) == ["committed"] * 2

    play(script, Shape(domains=2))


def test_a_restart_does_not_wait_for_an_agent_that_has_only_some_of_the_staged_ranks() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("save"))
        await next_message(cluster, "GetUploadAssignment", 10)
        cluster.processes["launch0/1"].pause()
        cluster.kill("agent@host0")
        await asyncio.sleep(3)
        job.kill()
        await finish(start(cluster, history, Action("restore")))

    play(script, Shape(domains=2))


def test_a_save_is_planned_again_when_a_new_agent_finds_the_rest_of_its_ranks() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("save", after_seconds=1))
        await job.changed.until(lambda: job.action == 0, None)
        cluster.kill("coordinator0")
        await asyncio.sleep(2)
        ranks = [cluster.processes[f"launch0/{rank}"] for rank in range(2)]
        for present, absent in (ranks, ranks[::-1]):  # the leader takes them for two hosts of one rank each
            absent.pause()
            cluster.kill("agent@host0")
            present.resume()
            cluster.start("coordinator0")
            await asyncio.sleep(4)
        ranks[0].resume()
        assert await finish(job) == ["committed"] * 2

    play(script, Shape(domains=2))


def test_a_node_that_has_started_again_does_not_wait_for_notes_that_were_sent_to_its_dead_machine() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("save", after_seconds=5))
        await job.changed.until(lambda: job.action == 0, None)
        await asyncio.sleep(2)
        machine = (await next_message(cluster, "PutRecordCopies", 10))[1]
        await asyncio.sleep(10 * cluster.network.latency)  # they have arrived, and the reply waits for the disk
        cluster.power_off(machine)
        cluster.power_on(machine)
        assert await finish(job, 15) == ["committed"] * 2

    play(script, Shape(domains=2, sync_seconds=0.02))


def test_two_saves_that_each_lack_the_other_s_rank_do_not_wait_for_each_other() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save", left_out_by=0), Action("save", after_seconds=1)]
        outcomes = await finish(Job(cluster, history, MODEL, Program(actions, 2, is_in_lockstep=False)))
        assert outcomes == ["failed Step 1 lacks rank 0, which went on to step 2.", "committed", "committed"]

    play(script, Shape(domains=2))


def test_a_restore_outlasts_a_leader_that_is_lost_before_it_has_failed_the_partial_save() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save", left_out_by=0, waits=False), Action("restore", after_seconds=1), Action("save")]
        job = start(cluster, history, *actions)
        await job.changed.until(lambda: job.action == 1, None)
        await asyncio.sleep(1.5)  # the restore has its answer, and the save has its last second
        cluster.processes["coordinator0"].pause()
        await asyncio.sleep(5)
        cluster.processes["coordinator0"].resume()
        assert (await finish(job))[-2:] == ["committed"] * 2

    play(script, Shape(domains=2))


def test_a_stripe_of_two_goes_around_a_server_that_its_host_cannot_reach() -> None:
    """Servers of two, two and one disks get such stripes. No second fellow shows that the silent node is slow."""

    async def script(cluster: Cluster, history: History) -> None:
        cluster.kill("node5")
        cluster.network.cuts.append(({"host0"}, {"server0"}))
        for step in range(3):  # each save begins on another node
            job = Job(cluster, history, MODEL, Program([Action("save")], 1, overwrite=True, first_step=step))
            assert await finish(job) == ["committed"]

    play(script, Shape(domains=3, disks=2, spares=1))


def test_a_restart_does_not_wait_for_a_dead_host_that_has_reported_but_owes_a_new_leader_its_layout() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("save"))
        while "coordinator0" not in await next_message(cluster, "PutFragment", 10):  # the manifest
            pass
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await next_message(cluster, "HostStatusReply", 10)
        job.kill()
        cluster.kill("agent@host0")
        await finish(start(cluster, history, Action("restore")))

    play(script, Shape(domains=2))


def test_one_reset_is_enough_to_give_up_all_connections_to_a_machine_that_has_rebooted() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        async def ask() -> list[RecordCopies | BaseException]:
            client, address = Client(TOKEN), cluster.address_of("node0")
            await asyncio.sleep(1)
            await asyncio.gather(*(client.call(address, GetRecordCopies(), RecordCopies) for _ in range(3)))
            cluster.power_off("server0")
            cluster.power_on("server0")
            await asyncio.sleep(1)
            await asyncio.gather(client.call(address, GetRecordCopies(), RecordCopies), return_exceptions=True)
            return list(
                await asyncio.gather(client.call(address, GetRecordCopies(), RecordCopies), return_exceptions=True)
            )

        (second,) = await cluster.new_process("reader", "host0").spawn(ask())
        assert isinstance(second, RecordCopies)

    play(script, Shape(domains=2))


@pytest.mark.parametrize("verb", ["save", "rewind"])
def test_a_launch_that_is_not_saving_knows_within_two_seconds_that_it_is_fenced(
    verb: Literal["save", "rewind"],
) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        old = start(cluster, history, Action("save"), Action("save", after_seconds=100))
        await asyncio.sleep(20)
        await finish(start(cluster, history, Action("restore"), Action(verb)))
        began = max(call.began for version in history.versions.values() for call in version.calls)
        await asyncio.sleep(2)
        assert old.launch.fenced <= max([began, *(each.began for each in history.rewinds)]) + 2

    play(script, Shape(domains=2))


def test_a_copy_s_node_gets_no_notes_even_while_too_few_nodes_can_outvote_it() -> None:
    """They would replace its own, and it would then pass for a node of this store."""

    async def script(cluster: Cluster, history: History) -> None:
        await finish(start(cluster, history, Action("save")))
        drive = Drive()
        drive.root = rehearsed(cluster.drives["node0"].root, cluster.random) or drive.root
        note = Path(ROOT, "notes", "store")
        before = Mount(drive).read(note)
        for _ in range(4):  # so that this store's notes have the higher versions
            cluster.kill("coordinator0")
            cluster.start("coordinator0")
            await asyncio.sleep(3)
        for name in ("node1", "node2"):
            cluster.drives[name].root, cluster.drives[name].is_full = Folder(), True
        await asyncio.sleep(2)
        cluster.start_node(COPY, "spare", "stray:7100", drive, cluster.store)
        await asyncio.sleep(2)
        cluster.kill(COPY)
        assert Mount(drive).read(note) == before

    play(script, Shape(domains=3))


@pytest.mark.parametrize("seed", range(4))
def test_a_stripe_that_needs_every_node_is_narrowed_around_a_server_that_keeps_going_down(seed: int) -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await finish(start(cluster, history, Action("save")))
        cluster.network.delays["server0"] = 1
        await asyncio.sleep(20)
        job = start(cluster, history, Action("restore"), *(Action("save", after_seconds=1) for _ in range(8)))
        assert await finish(job, 45) == ["committed"] * 16

    play(script, Shape(domains=4, disks=2), seed)


def test_two_prompt_nodes_are_a_measure_of_two_that_crawl_when_the_fifth_has_failed() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, Action("save", after_seconds=1))
        await job.changed.until(lambda: job.action == 0, None)
        cluster.drives["node0"].fails_syncs = True
        cluster.drives["node1"].sync_seconds = cluster.drives["node2"].sync_seconds = 8
        assert await finish(job, 15) == ["committed"] * 2

    play(script, Shape(domains=5))


def test_a_worker_that_reuses_a_name_is_refused_though_a_new_leader_hears_of_it_before_the_rank_s_owner() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        owner = start(cluster, history, Action("save"), Action("save", after_seconds=20), ranks=1)
        await owner.changed.until(lambda: owner.outcomes, None)
        cluster.kill("coordinator0")
        cluster.processes["launch0/0"].pause()
        cluster.kill("agent@host0")
        other = Job(cluster, history, MODEL, Program([Action("restore")], 1, reuses="launch0"))
        await asyncio.sleep(2)
        cluster.processes["launch0/0"].resume()
        await asyncio.sleep(2)
        cluster.start("coordinator0")
        assert await other.changed.until(lambda: other.is_over, 20)
        assert other.action < 0 and "LaunchError" in other.errors[0]
        assert await finish(owner, 30) == ["committed"] * 2

    play(script, Shape(domains=2))
