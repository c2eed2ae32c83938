"""Bugs in snapshots that the simulator or a review has found. Each is cut down to the faults that matter."""

import asyncio
import errno
from collections.abc import Callable

import pytest

from shardline.admin.client import until_committed
from shardline.coordinator.launch.intake import Intake
from shardline.coordinator.records.store import Records
from shardline.errors import NotSavedError
from shardline.format.records import Run
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.messages import Done, Message
from shardline.protocol.operator_api import Keep
from shardline.rpc.client import Client, LeaderClient
from simulation.auditor import Auditor
from simulation.cases.test_kept import call
from simulation.cases.test_snapshots import FOR_GOOD, MODEL, outcomes, restored_step, start
from simulation.cases.test_snapshots_of_kept_steps import keep_despite_a_snapshot
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.faults import next_message, rot_snapshot
from simulation.history import History
from simulation.loop import Process
from simulation.programs import Action, Job, Program
from simulation.scenario import play
from simulation.snapshot_checks import launches_on


def test_an_agent_and_its_replacement_do_not_count_as_two_hosts() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append(({"host0"}, {"host1", "host2"}))
        await next_message(cluster, "BeginMirror", 5)
        for host in cluster.hosts:
            cluster.kill(f"agent@{host}")
        assert await outcomes(job, 2) == ["held", "staged"]

    play(script, Shape(domains=3, hosts=3))


def test_a_restart_does_not_take_a_failed_upload_for_a_lost_host() -> None:
    """The leader hears of the failure just before it looks at the restart's wait, which a second try would end."""

    def fail_fragments(verb: str, path: str) -> None:
        if verb == "sync" and "/saves" in path:
            raise OSError(errno.EIO, "Input/output error")

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        await outcomes(job, 1)
        cluster.etcd.write_seconds = 0.3
        for drive in cluster.drives.values():
            drive.sync_seconds = 1.5
            drive.watchers.append(fail_fragments)
        job.kill()
        restart = asyncio.create_task(restored_step(cluster, history))
        while not any("aborted step 1" in text for _, _, text in cluster.trace):
            await asyncio.sleep(0.1)
        for drive in cluster.drives.values():
            drive.sync_seconds = 0
            drive.watchers.remove(fail_fragments)
        assert await restart == 1

    play(script, Shape(domains=3))


def test_snapshots_after_different_numbers_of_restores_stop_the_job_at_once() -> None:
    """The leader took those of the ranks that were behind for a rollback, so only the deadline ended the others."""

    async def script(cluster: Cluster, history: History) -> None:
        snapshots = [Action("snapshot", after_seconds=2, waits=False)] * 20
        job = start(cluster, history, [Action("restore"), Action("restore", only_by=1), *snapshots])
        assert await job.changed.until(lambda: job.errors, 8)
        assert "different numbers of restores" in job.errors[0]

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("last", [Action("snapshot", left_out_by=0), Action("save", left_out_by=0), Action("snapshot")])
def test_an_agent_that_must_stop_does_not_wait_for_a_lost_host_of_a_dead_job(last: Action) -> None:
    """It waited for the ten minutes of the deadline, and meanwhile skipped every snapshot of the next job."""

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("restore"), last, FOR_GOOD])
        await asyncio.sleep(3)
        cluster.power_off("host0")
        cluster.power_off("host1")
        job.kill()
        agent = cluster.stop_agent("host2")
        await asyncio.sleep(15)
        assert not agent.is_alive

    play(script, Shape(domains=3, hosts=3))


def test_a_leader_that_hears_no_host_for_a_while_does_not_give_up_what_stopping_agents_hold() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.nodes.values())))
        cluster.kill(f"{job.launch}/0")
        agents = [cluster.stop_agent(host) for host in cluster.hosts]
        await asyncio.sleep(0.5)
        cluster.network.cuts[:] = [(set(cluster.hosts), set(cluster.machines()))]
        await asyncio.sleep(25)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        await asyncio.sleep(30)
        assert len(history.commits) == 1 and not any(each.is_alive for each in agents)

    play(script, Shape(domains=3, hosts=3))


@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_a_leader_that_has_stood_still_does_not_take_the_old_job_s_hosts_for_lost(seed: int, is_new: bool) -> None:
    """Each launch's loop excused its own hosts, and the restart's loop could look at them before that."""

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        await outcomes(job, 1)
        hosts, cluster.hosts = cluster.hosts, ["spare"]
        cluster.network.cuts.append((set(hosts), set(cluster.machines() if is_new else cluster.nodes.values())))
        job.kill()
        if is_new:
            cluster.kill("coordinator0")
            cluster.start("coordinator0")
        restart = asyncio.create_task(restored_step(cluster, history))
        while not history.restores:
            await asyncio.sleep(0.1)
        await asyncio.sleep(cluster.random.uniform(0.5, 1))
        cluster.processes["coordinator0"].pause()
        await asyncio.sleep(13)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        cluster.processes["coordinator0"].resume()
        assert await restart == 1

    play(script, Shape(domains=3, hosts=2), seed)


def test_a_host_does_not_give_up_a_snapshot_that_a_dead_leader_has_opened() -> None:
    """The leader dies as it opens step 2, and the host hears nothing until past its deadline."""

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 1, mirror=False, commit_every=2, save_deadline=3))
        await job.changed.until(lambda: job.action == 1, None)
        await asyncio.sleep(0.9)
        cluster.network.cuts.append(({"coordinator0"}, {"host0"}))
        await next_message(cluster, "PutRecordCopies", 5)
        cluster.power_off("coordinator0")
        await asyncio.sleep(10)
        assert job.outcomes == ["staged"]
        cluster.network.cuts.clear()
        cluster.power_on("coordinator0")
        job.kill()
        assert await restored_step(cluster, history) == 2

    play(script, Shape(domains=3))


def test_a_new_leader_that_hears_of_a_damaged_part_first_waits_to_hear_of_its_mirror() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), FOR_GOOD])
        await outcomes(job, 1)
        assert rot_snapshot(cluster, "host0", in_mirror=False)
        cluster.network.cuts.append(({"host1"}, {"coordinator0", *cluster.nodes.values()}))
        job.kill()
        await next_message(cluster, "PutFragment", 5)
        await asyncio.sleep(0.5)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await asyncio.sleep(3)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await restored_step(cluster, history) == 1

    play(script, Shape(domains=3, hosts=2))


def test_a_rescue_stays_one_when_the_leader_changes_during_its_upload() -> None:
    """Only the old leader knew that the job hung, so the new one let that last step retire the ordinary checkpoint."""

    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("save"), Action("snapshot"), FOR_GOOD]), 2)
        assert await next_message(cluster, "PutFragment", 60)
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        await asyncio.sleep(10)
        assert [each.is_rescue for each in history.commits] == [False, True]

    play(script, Shape(domains=3, hosts=2))


def test_a_short_save_deadline_does_not_make_the_hosts_drop_a_dead_job_s_snapshot() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("snapshot"), FOR_GOOD], 2, save_deadline=3, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 1)
        cluster.kill("coordinator0")
        job.kill()
        await asyncio.sleep(60)
        cluster.start("coordinator0")
        assert await restored_step(cluster, history) == 1

    play(script, Shape(domains=3, hosts=2))


def test_a_rescue_turns_to_the_held_snapshot_as_soon_as_the_newest_lacks_a_host() -> None:
    """It used to wait the ten seconds that a host may be silent, which left little of a restart's minute."""

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append(({"host0"}, {"host1", "host2"}))
        await next_message(cluster, "BeginMirror", 5)
        cluster.power_off("host0")
        job.kill()
        await asyncio.sleep(6)
        assert any("committed step 1" in text for _, _, text in cluster.trace)
        cluster.hosts = ["host1", "host2"]
        assert await restored_step(cluster, history) == 1

    play(script, Shape(domains=3, hosts=3))


def test_a_whole_snapshot_is_not_called_failed_by_a_host_that_is_cut_off_past_its_deadline() -> None:
    """The leader may yet commit it, so "failed" would not be final."""

    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("snapshot"), FOR_GOOD], 2, save_deadline=3, uses_all_hosts=True)
        cluster.network.cuts.append(({"host1"}, {"host0"}))  # so that the snapshot has no outcome yet
        job = Job(cluster, history, MODEL, program)
        await job.changed.until(lambda: job.action == 0, None)
        await asyncio.sleep(1)
        assert not job.outcomes
        others = set(cluster.machines()) - {"host0"}
        cluster.network.cuts += [({"host0"}, others), (others, {"host0"})]
        await asyncio.sleep(60)
        assert job.outcomes == ["staged"]
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 2, 10)
        assert job.outcomes == ["staged"] * 2

    play(script, Shape(domains=3, hosts=2))


def test_a_process_that_is_refused_for_reusing_a_name_does_not_inherit_that_launch_s_commit() -> None:
    """With that step in its memory, its next Checkpointer could take the run over without having restored."""

    async def script(cluster: Cluster, history: History) -> None:
        owner = start(cluster, history, [Action("snapshot"), FOR_GOOD], commit_every=0.01)
        await outcomes(owner, 1)
        await asyncio.sleep(5)
        assert [memory.point and memory.point.step for memory in owner.memories] == [1]
        other = Job(cluster, history, MODEL, Program([Action("restore")], 3, reuses=owner.launch.name))
        assert await other.changed.until(lambda: other.is_over, 20) and "LaunchError" in other.errors[0]
        assert not other.has_a_step_to_pass_on

    play(script, Shape(domains=3, hosts=1))


@pytest.mark.parametrize("seconds", [2, 4, 6, 8, 10])
def test_a_paused_leader_does_not_take_old_news_of_a_hung_job_for_a_sign_of_life(seconds: float) -> None:
    """The hosts' requests had waited during the pause, so the workers' silence seemed to begin after the restart."""

    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, [Action("snapshot"), FOR_GOOD]), 1)
        for rank in range(job.launch.world_size):
            cluster.processes[f"{job.launch}/{rank}"].pause()
        restart = asyncio.create_task(restored_step(cluster, history))
        await asyncio.sleep(3)
        cluster.processes["coordinator0"].pause()
        cluster.network.delays.update(dict.fromkeys(cluster.hosts, 0.2))  # so that fresh news comes a little later
        await asyncio.sleep(seconds)
        cluster.processes["coordinator0"].resume()
        assert await restart == 1

    play(script, Shape(domains=3, hosts=2))


def test_a_process_that_reuses_a_name_does_not_make_a_job_with_a_lost_host_look_alive() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, [Action("snapshot"), FOR_GOOD]), 1)
        cluster.power_off("host0")
        cluster.power_on("host0")
        restart = asyncio.create_task(restored_step(cluster, history))
        await asyncio.sleep(1)
        Job(cluster, history, MODEL, Program([Action("restore")], 2, reuses=job.launch.name, uses_all_hosts=True))
        assert await restart == 1

    play(script, Shape(domains=3, hosts=2))


def test_a_host_that_is_cut_off_keeps_a_snapshot_for_which_the_leader_has_released_the_one_before() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, save_deadline=3))
        await outcomes(job, 1)
        cluster.network.cuts.append(({"coordinator0"}, {"host0"}))  # the host is heard, but hears no answer
        await asyncio.sleep(8)
        job.kill()
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await restored_step(cluster, history) == 2

    play(script, Shape(domains=3, hosts=1))


def test_a_snapshot_that_is_taken_during_an_outage_fails_at_its_deadline() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 2, save_deadline=3))
        await outcomes(job, 1)
        cluster.kill("coordinator0")
        assert (await outcomes(job, 2))[1].startswith("failed Step 2 passed its deadline")

    play(script, Shape(domains=3, hosts=1))


def test_a_rank_whose_restore_is_held_up_is_not_taken_for_one_that_has_left_it_out() -> None:
    """Rank 0 leaves a step out, and both roll back and save it again. Rank 1's agent is paused before its restore."""

    async def script(cluster: Cluster, history: History) -> None:
        first = Action("save", left_out_by=0, waits=False)
        actions = [Action("save"), first, Action("restore", after_seconds=0.5), Action("save")]
        job = Job(cluster, history, MODEL, Program(actions, 2, is_in_lockstep=False, uses_all_hosts=True))
        await job.on_outcome.until(lambda: job.outcomes == ["committed"] * 2, 10)
        await asyncio.sleep(0.4)
        (agent := cluster.processes[f"agent@{job._ranks[1].process.machine}"]).pause()
        await asyncio.sleep(5)
        agent.resume()
        assert await job.changed.until(lambda: job.is_over, 30) and not job.errors
        assert len(history.commits) == 2, job.outcomes

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("seconds", [6, 10, 20])
def test_a_paused_leader_does_not_take_old_news_of_a_live_job_for_a_hang(seconds: float) -> None:
    """A reader's restore then had the live job's snapshot uploaded and committed as a rescue."""

    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("snapshot"), FOR_GOOD]), 1)
        reader = Job(cluster, history, MODEL, Program([Action("restore")], 2, read_only=True))
        while not history.restores:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.4)
        cluster.processes["coordinator0"].pause()
        await asyncio.sleep(seconds)
        cluster.processes["coordinator0"].resume()
        assert await reader.changed.until(lambda: reader.is_over, 60) and not reader.errors
        await asyncio.sleep(5)
        assert not history.commits

    play(script, Shape(domains=3, hosts=2))


def test_a_rank_that_finds_its_restore_already_pinned_is_not_taken_for_one_that_has_left_it_out() -> None:
    """Its agent had nothing to ask, and so never told the leader that the rank was restoring."""

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("save"), Action("save", left_out_by=0, waits=False), Action("restore", after_seconds=0.5)]
        program = Program([*actions, Action("save")], 2, is_in_lockstep=False, uses_all_hosts=True)
        job = Job(cluster, history, MODEL, program)
        await job.on_outcome.until(lambda: job.outcomes == ["committed"] * 2, 10)
        await asyncio.sleep(0.4)
        (worker := job._ranks[1].process).pause()
        cluster.network.cuts.append(({worker.machine}, set(cluster.nodes.values())))
        await asyncio.sleep(0.3)
        worker.resume()
        await asyncio.sleep(6)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await job.changed.until(lambda: job.is_over, 60) and not job.errors
        assert len(history.commits) == 2, job.outcomes

    play(script, Shape(domains=3, hosts=2, is_warm=False))


async def flushed_step(cluster: Cluster) -> int | None:
    return (await until_committed(LeaderClient(Client(TOKEN), cluster.store, 45), MODEL.run)).step


async def flush_a_replaced_snapshot(cluster: Cluster, history: History) -> asyncio.Task[int | None]:
    """Step 1 is flushed slowly, step 2 is held and step 3 gets no mirror. This returns just before step 4 is saved."""

    def let_the_upload_go_on() -> None:
        del cluster.network.cuts[0]
        cluster.network.retransmit()

    later = [Action("snapshot", 0.5), Action("snapshot", 0.1, waits=False), Action("save", 0.3)]
    job = start(cluster, history, [Action("snapshot"), *later, FOR_GOOD])
    await outcomes(job, 1)
    flushing = cluster.new_process("flush", "laptop").spawn(flushed_step(cluster))
    assert await next_message(cluster, "PutFragment", 0.4)
    cluster.network.cuts.append((set(cluster.hosts), set(cluster.nodes.values())))
    assert await outcomes(job, 2) == ["held", "held"]
    cluster.network.cuts.append((set(cluster.hosts), set(cluster.hosts)))
    await job.changed.until(lambda: job.action == 3, 10)
    await asyncio.sleep(0.1)
    cluster.loop.call_later(0.5, let_the_upload_go_on)
    return flushing


def test_a_save_does_not_take_the_arena_of_a_snapshot_that_is_being_flushed() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        flushing = await flush_a_replaced_snapshot(cluster, history)
        await asyncio.sleep(0.4)
        calls = [call for each in history.versions.values() if each.step == 4 for call in each.calls]
        assert {call.status for call in calls} == {"skipped"}
        parts = [part for host in cluster.hosts for each in launches_on(cluster, host) for part in each.saves.parts()]
        assert parts and not any(part.is_overwritten for part in parts)
        assert await flushing == 1
        assert [each.attempt.step for each in history.commits] == [1]
        reader = Job(cluster, history, MODEL, Program([Action("restore", step=1)], 1, read_only=True))
        assert await reader.changed.until(lambda: reader.is_over, 30) and history.restores[-1].version

    play(script, Shape(domains=3, hosts=2))


def test_a_flush_gets_its_own_step_if_a_save_finds_only_snapshots_without_an_outcome() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.hosts)))
        cluster.network.delays.update(dict.fromkeys(cluster.nodes.values(), 0.3))
        snapshots = [Action("snapshot", after_seconds=0.1, waits=False) for _ in range(3)]
        job = start(cluster, history, [*snapshots, Action("save", after_seconds=0.5), FOR_GOOD])
        await job.changed.until(lambda: job.action == 3, 10)
        await asyncio.sleep(0.2)
        assert await cluster.new_process("flush", "laptop").spawn(flushed_step(cluster)) == 3
        assert job.outcomes[0].startswith("skipped")

    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("returns", [True, False])
def test_a_flush_gives_a_host_that_was_already_silent_time_to_return(returns: bool) -> None:
    """The flush failed at once, though the link was back and the host was only looking for the leader."""

    async def script(cluster: Cluster, history: History) -> None:
        job = start(cluster, history, [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD])
        await outcomes(job, 1)
        cluster.network.cuts.append((set(cluster.hosts), set(cluster.hosts)))
        await next_message(cluster, "BeginMirror", 5)
        others = set(cluster.machines()) - {"host0"}
        cluster.network.cuts += [({"host0"}, others), (others, {"host0"})]
        await asyncio.sleep(15)

        async def flush_or_fail() -> int | str | None:
            try:
                return await flushed_step(cluster)
            except NotSavedError:
                return "not saved"

        flushing = cluster.new_process("flush", "laptop").spawn(flush_or_fail())
        await asyncio.sleep(1)
        if returns:
            cluster.network.cuts.clear()
            cluster.network.retransmit()
        assert await asyncio.wait_for(flushing, 12) == (2 if returns else "not saved")

    play(script, Shape(domains=3, hosts=2))


def test_a_flush_does_not_wait_for_the_layout_of_a_lost_host(monkeypatch: pytest.MonkeyPatch) -> None:
    """Every rank has staged the first snapshot, which can never be planned. The flush waited until its deadline."""

    async def script(cluster: Cluster, history: History) -> None:
        hear, lost = Intake.hear, asyncio.Event()

        def hear_and_lose_the_host(intake: Intake, status: HostStatus, *rest) -> list[bytes]:
            wanted = hear(intake, status, *rest)
            if wanted and not lost.is_set():
                lost.set()
                host = intake._membership.hosts[status.saves[0].ranks[0]]
                others = set(cluster.machines()) - {host}
                cluster.network.cuts += [({host}, others), (others, {host})]
            return wanted

        monkeypatch.setattr(Intake, "hear", hear_and_lose_the_host)
        start(cluster, history, [Action("snapshot"), FOR_GOOD])
        await asyncio.wait_for(lost.wait(), 30)
        assert await asyncio.wait_for(cluster.new_process("flush", "laptop").spawn(flushed_step(cluster)), 15) is None

    play(script, Shape(domains=3, hosts=2))


def test_a_short_save_deadline_does_not_fail_the_rescue_of_a_snapshot() -> None:
    """Each of the three tries ended at the dead job's deadline, though the restart would have waited 30 s longer."""

    async def script(cluster: Cluster, history: History) -> None:
        program = Program([Action("snapshot"), FOR_GOOD], 2, save_deadline=3, uses_all_hosts=True)
        await outcomes(job := Job(cluster, history, MODEL, program), 1)
        cluster.network.delays[cluster.nodes["node0"]] = 3
        cluster.drives["node1"].sync_seconds = 2
        job.kill()
        assert await restored_step(cluster, history) == 1

    play(script, Shape(domains=3, hosts=2))


def test_a_new_leader_tells_no_outcome_before_it_can_release_the_older_snapshots() -> None:
    """A rank that had waited for the outcome found no free arena, while the leader still waited for the other host."""

    async def script(cluster: Cluster, history: History) -> None:
        actions = [Action("snapshot"), Action("snapshot", after_seconds=1), FOR_GOOD]
        job = Job(cluster, history, MODEL, Program(actions, 3, mirror=False, uses_all_hosts=True))
        await outcomes(job, 1)
        await asyncio.sleep(0.5)

        def cut_once_sealed(sender: Process, _: str, message: Message) -> None:
            saves = message.saves if isinstance(message, HostStatus) and sender.machine in hearing else []
            if any(each.sealed_for and each.attempt.step == 2 for each in saves):
                hearing.remove(sender.machine)
                cluster.network.cuts.append(({"coordinator0"}, {sender.machine}))

        hearing = {"host0", "host2"}
        cluster.taps.append(cut_once_sealed)  # so only host1 hears the second outcome
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 4, 5)
        cluster.power_off("coordinator0")
        cluster.network.cuts[:] = [({"host2"}, {"coordinator0"})]
        cluster.power_on("coordinator0")
        assert await job.on_outcome.until(lambda: len(job.outcomes) == 5, 30)
        assert [each.step for launch in launches_on(cluster, "host0") for each in launch.saves.own] == [2]

    play(script, Shape(domains=3, hosts=3))


def test_a_new_leader_does_not_take_a_process_that_reuses_a_name_for_the_host_that_it_waits_for() -> None:
    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(job := start(cluster, history, [Action("snapshot"), FOR_GOOD]), 1)
        cluster.network.cuts.append(({"host0"}, {"coordinator0"}))
        job.kill()
        cluster.kill("coordinator0")
        cluster.start("coordinator0")
        cluster.hosts = ["spare"]
        Job(cluster, history, MODEL, Program([Action("restore")], 1, reuses=job.launch.name))
        restart = asyncio.create_task(restored_step(cluster, history))
        await asyncio.sleep(4)
        cluster.network.cuts.clear()
        cluster.network.retransmit()
        assert await restart == 1

    play(script, Shape(domains=3, hosts=1))


def test_the_leader_does_not_open_a_snapshot_again_whose_commit_has_yet_to_hear_that_it_was_superseded(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """A save closes the snapshot in the catalog and fails, all while the snapshot's commit waits for the run's lock."""

    async def close_first(records: Records, name: str, change: Callable[[Run], object], *more, **options) -> object:
        if getattr(change, "__qualname__", "").startswith("commit.") and not closed:
            closed.append(name)
            await update(records, name, lambda run: setattr(run.launches[-1], "open", None))
            await asyncio.sleep(1)
        return await update(records, name, change, *more, **options)

    async def script(cluster: Cluster, history: History) -> None:
        await outcomes(start(cluster, history, [Action("snapshot"), FOR_GOOD], commit_every=0.01), 1)
        await asyncio.sleep(10)
        assert closed and len(history.commits) == 1

    update, closed = Records.update, list[str]()
    monkeypatch.setattr(Records, "update", close_first)
    play(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("is_released", [False, True])
def test_agents_that_must_stop_do_not_wait_for_a_snapshot_that_would_replace_a_kept_step(
    is_released: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """They waited for ten minutes. But once the operator has released the step, they must wait for the next try."""

    def audit(cluster: Cluster, history: History) -> Auditor:
        auditors.append(Auditor(cluster, history))
        return auditors[0]

    auditors: list[Auditor] = []
    monkeypatch.setattr("simulation.scenario.Auditor", audit)

    async def script(cluster: Cluster, history: History) -> None:
        actions = [*[Action("save")] * 2, Action("restore older", 2, step=1), Action("snapshot"), FOR_GOOD]
        await outcomes(job := Job(cluster, history, MODEL, Program(actions, 3, uses_all_hosts=True)), 2)
        assert (await outcomes(job, 3))[-1] == "held"
        await keep_despite_a_snapshot(cluster, 2)
        job.kill()
        await asyncio.sleep(17)
        if is_released:
            auditors[0].releases[MODEL.run, 2] += 1
            await call(cluster, Keep(MODEL.run, 2, False), Done)
            await asyncio.sleep(1)
        assert len(history.commits) == 2
        agents = [cluster.stop_agent(host) for host in cluster.hosts]
        await asyncio.sleep(20)
        assert len(history.commits) == 2 + is_released and not any(each.is_alive for each in agents)

    play(script, Shape(domains=3, hosts=3))
