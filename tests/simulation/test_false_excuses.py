"""A store with a bug must not get an excuse from its own words, or from a fault that cannot be the cause."""

import asyncio
import contextlib
import math

import pytest

from shardline.agent.save.state import HostSaveState
from shardline.coordinator.launch import snapshots
from shardline.coordinator.launch.saves import Saves
from shardline.protocol.agent_api import Decided, Yielded
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.node_api import PutFragment
from shardline.protocol.restore_api import GetManifestHeader
from simulation.cases.test_outages import restart, step_of
from simulation.cases.test_sick_hosts import SHAPE, crash_with_one_copy_of_step_3_on_host1
from simulation.cases.test_snapshots import outcomes, start
from simulation.cluster import Shape
from simulation.doubts import FORGOTTEN
from simulation.drills import Drill
from simulation.faults import slow_down
from simulation.footings import TWO_OF_EACH, spend_budgets
from simulation.programs import Action
from simulation.scenario import play
from simulation.stories import MODEL, tell


@pytest.mark.parametrize(("named", "is_still_slow"), [("host1", True), ("host1", False), ("host3", True)])
def test_a_warning_of_a_slow_host_counts_only_if_it_is_true(named, is_still_slow, monkeypatch):
    async def script(cluster, history):
        slow_down(cluster, named, "sending", 0.01)
        slow_down(cluster, named, "sending", 0.01 * is_still_slow)
        await crash_with_one_copy_of_step_3_on_host1(cluster, history, monkeypatch, math.inf)
        cluster.hosts = ["host0", "host2"]
        assert await step_of(restart(cluster, history), history, 60) == 2

    warning = f"It needs host {named!r}, which is slow."
    monkeypatch.setattr(Saves, "why_slower", lambda self, snapshot, *_: warning * (snapshot.attempt.step == 3))
    is_true = (named, is_still_slow) == ("host1", True)
    with contextlib.nullcontext() if is_true else pytest.raises(AssertionError, match="fifth promise"):
        play(script, SHAPE)


def test_a_new_leader_keeps_no_old_snapshot_for_a_paused_reader():
    async def script(story):
        await story.begin()
        drill = Drill(story.cluster, story.history, MODEL)
        job = story.job(Action("restore"), Action("snapshot"), Action("snapshot", 5), Action("save", 999), host="host0")
        await asyncio.sleep(2)
        (reader,) = drill._workers(story.job(Action("restore", is_held=True), host="host1", read_only=True))
        await story.until_sent(lambda _, message: isinstance(message, GetManifestHeader), reader.pause)
        story.restart("coordinator0")
        await asyncio.sleep(5)
        job.kill()
        await asyncio.sleep(10)
        assert not drill._holders()
        reader.kill()

    tell(script, Shape(domains=3, hosts=2))


@pytest.mark.parametrize("hoards", [False, True])
@pytest.mark.parametrize("host_is", ["silent", "back", "well"])
def test_an_unmirrored_job_may_skip_only_while_a_silent_host_has_yet_to_seal(host_is, hoards, monkeypatch):
    """Step 1 is being uploaded, and step 2 is the last that both hosts have sealed."""

    def reports_step_3(sender, message):
        saves = message.saves if sender == "agent@host1" and isinstance(message, HostStatus) else ()
        reports.extend(each for each in saves if each.attempt.step == 3)
        return len(reports) == 2

    async def script(story):
        story.start(*story.servers)
        await asyncio.sleep(5)
        actions = Action("snapshot", 2), Action("snapshot", 0.5), Action("snapshot", 0.5, waits=False)
        later = Action("snapshot", 9.5, waits=False), Action("save", 999)
        job = story.job(Action("restore"), *actions, *later, ranks=2, mirror=False, commit_every=1)
        await story.until_sent(
            lambda _, message: isinstance(message, PutFragment),
            lambda: story.set_disks(story.cluster.nodes, is_hung=True),
        )
        await story.until_sent(reports_step_3, lambda: host_is == "well" or story.part((["host1"], ["coordinator0"])))
        await asyncio.sleep(7)
        assert job.outcomes.count("staged") == 5 + (host_is == "well")
        if host_is == "back":
            story.part()
        await asyncio.sleep(3)
        assert job.outcomes[-1].startswith("skipped") == (hoards or host_is == "silent")

    reports, is_needless = [], hoards and host_is != "silent"
    if hoards:
        monkeypatch.setattr(snapshots, "needless", lambda *_: [])
    with pytest.raises(AssertionError, match="needless skip") if is_needless else contextlib.nullcontext():
        tell(script, Shape(domains=3, hosts=2, coordinators=1))


@pytest.mark.parametrize(("old", "empty"), [(3, 0), (2, 0), (2, 1), (1, 2)])
def test_only_old_disks_on_all_voters_excuse_a_leader_that_doubts_an_intact_catalog(old, empty):
    async def script(story):
        await story.begin()
        images = {name: story.image(name) for name in story.cluster.nodes}
        await story.commit()
        await asyncio.sleep(5)
        story.kill(*story.servers)
        for number, name in enumerate(list(images)[: old + empty]):
            story.replace_disk(name, images[name] if number < old else None)
        if old == 3:
            story.start(*story.servers)
            assert await story.steps() is None and story.cluster.excused[FORGOTTEN]
        else:
            story.auditor.doubts.judge("coordinator0")
            assert story.cluster.violations.pop().name == "storm: false catalog loss"

    tell(script, Shape(domains=3))


@pytest.mark.parametrize("before", ["a spent budget", "a new agent"])
def test_trouble_that_is_over_excuses_no_skip_on_a_host_with_two_arenas(before, monkeypatch):
    """From the third snapshot on, the workers never hear that they may have an arena back."""

    def keep_the_arenas(part, message):
        if not isinstance(message, Decided | Yielded):
            tell_workers(part, message)

    async def script(cluster, history):
        job = start(cluster, history, [Action("snapshot", 5)] * 6, commit_every=1200)
        await outcomes(job, 1)
        if before == "a new agent":
            cluster.kill("agent@host0"), cluster.kill("agent@host1")
        else:
            spend_budgets(cluster, cluster.hosts), spend_budgets(cluster, [])
        await outcomes(job, 2)
        assert not cluster.violations
        monkeypatch.setattr(HostSaveState, "tell_workers", keep_the_arenas)
        await asyncio.sleep(25)
        assert cluster.violations.pop().name == "storm: needless skip"

    tell_workers = HostSaveState.tell_workers
    play(script, Shape(domains=3, hosts=2, footings=(TWO_OF_EACH,) * 2))
