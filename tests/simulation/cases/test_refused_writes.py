"""A bucket refuses one host's requests, for a moment or for good."""

import asyncio
import contextlib

import pytest

from shardline.admin.client import until_committed
from shardline.coordinator.records import hosts
from shardline.errors import AuthenticationError, ShardlineError, StorageError
from shardline.format.records import SaveId
from shardline.hosting import door
from shardline.hosting.seats import Seat, unpack_seat
from shardline.objects import layout
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
from shardline.protocol.peer_api import Invite, IsWarm, PutMirror, PutSegment, Warm
from shardline.rpc.auth.tokens import job_token, roster_token
from shardline.rpc.client import Client
from simulation.cases.test_outages import warnings_of
from simulation.programs import Action
from simulation.serverless.cluster import READ_ONLY_HOST, _Connection
from simulation.serverless.story import RUN, tell


@pytest.fixture
def refusals(monkeypatch):
    """By machine, the error for its writes. A bad key is refused its reads too."""

    async def ask_or_refuse(connection, verb, effect, error=None):
        refusal = errors.get(connection._process.machine)
        applies = verb in ("create", "put") or isinstance(refusal, AuthenticationError)
        return await ask(connection, verb, effect, error or (refusal if applies else None))

    errors, ask = {}, _Connection._ask
    monkeypatch.setattr(_Connection, "_ask", ask_or_refuse)
    return errors


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("fate", ["dies", "hangs", "loses its leader", "outlives a restart"])
def test_a_restart_on_other_hosts_gets_and_commits_the_snapshot_of_a_job_whose_key_has_expired(refusals, fate, is_held):
    async def script(story):
        actions = Action("restore"), Action("save"), Action("snapshot"), Action("save", 9999)
        job = story.job(*actions, ranks=2, hosts=(old := ["host0", "host1"]))
        await story.until(lambda: job.outcomes.count("held") == 2, 20, "the snapshot")
        refusals.update(dict.fromkeys(old, AuthenticationError("The key has expired.")))
        if fate == "hangs":
            for worker in story.processes_on(*old):
                worker.pause() if worker.name.startswith(job.launch.name) else None
        else:
            job.kill()
        if fate == "loses its leader":
            story.cluster.power_off(unpack_seat(story.entry.seat).host)
        if fate == "outlives a restart":
            story.job(Action("restore"), hosts=["host3"])
            await story.until(lambda: story.entry.term == 2, 60, "the takeover")
            story.cluster.power_off("host3")
        await asyncio.sleep(5)
        restart = story.job(Action("restore", is_held=is_held), Action("save", 60), hosts=["host2"])
        await story.until(lambda: 2 in story.steps(), 60, "the rescue")
        await story.finish(restart, 100)
        assert story.restored(restart) == [2] and story.steps()[-1] == 3
        assert not warnings_of(story.cluster, restart)

    tell(script, hosts=4)


@pytest.mark.parametrize("may", ["write", "read", "do nothing"])
def test_only_a_host_that_cannot_read_believes_an_invitation_and_it_takes_no_bytes_on_that_word(refusals, may):
    async def script(story):
        async def invite_and_put():
            host, token = hosts.recorded(record)[0], door.new_token()
            seat = Seat("id", "host1:1", "host1:2", door.key_of(token), "host1", "")
            invite = Invite(name, story.cluster.store, seat.pack(), token)
            await Client(roster_token(record.roster)).call(host.address, invite, Done)
            client, segment = Client(job_token(token)), layout.segment(RUN, 1, 1)
            with contextlib.suppress(AuthenticationError):
                believed.append(await client.call(host.address, IsWarm(SaveId(RUN, 1)), Warm))
            with pytest.raises(AuthenticationError):
                await client.call(host.address, PutSegment(name, segment, [1], "host1:3"), Done)
            with pytest.raises(AuthenticationError):
                await client.call(host.address, PutMirror(name, 1, 0, b""), Done)

        job = story.job(Action("snapshot"), Action("save", 9999), hosts=["host0"])
        await story.until(lambda: "held" in job.outcomes, 20, "the snapshot")
        record, name, believed = story.entry.run.launches[-1], LaunchId(RUN, job.launch.name), []
        if may == "do nothing":
            refusals["host0"] = AuthenticationError("The key has expired.")
        elif may == "read":
            story.cluster.bucket.write_error = AuthenticationError("The key may only read.")
        await story.cluster.new_process("reader", "host1").spawn(invite_and_put())
        assert bool(believed) == (may == "do nothing")

    tell(script)


def test_a_restart_takes_the_lead_from_a_dead_job_s_agent_that_may_write_only_records(monkeypatch):
    async def script(story):
        async def put_or_refuse(connection, name, *rest):
            if connection._process.machine == "host0":
                raise AuthenticationError("This key may write no saves.")
            await put(connection, name, *rest)

        job = story.job(Action("restore"), Action("save"), Action("save", 9999), hosts=["host0"])
        await story.until(lambda: "committed" in job.outcomes, 20, "the commit")
        put = _Connection.put
        monkeypatch.setattr(_Connection, "put", put_or_refuse)
        job.kill()
        await story.commit(2, seconds=10, hosts=["host1"])
        assert story.steps() == [2, 3]

    tell(script)


@pytest.mark.parametrize("is_full", [False, True])
def test_a_reader_that_joined_on_full_storage_sees_snapshots_once_there_is_room(refusals, is_full):
    async def script(story):
        job = story.job(Action("restore"), Action("save"), Action("snapshot"), Action("save", 9999), hosts=["host0"])
        await story.until(lambda: "held" in job.outcomes, 20, "the snapshot")
        if is_full:
            refusals["host1"] = StorageError("The bucket is full.")
        reader = story.job(Action("restore"), Action("restore", 15, is_held=True), hosts=["host1"], read_only=True)
        await story.until(lambda: story.restored(reader), 90, "the first restore")
        refusals.clear()
        await story.finish(reader, 120)
        assert story.restored(reader) == [1, 2]

    tell(script)


def keep(router, run):
    return router.call(Keep(run, 1, True), Done)


@pytest.mark.parametrize("verb", [keep, until_committed])
def test_a_verb_that_may_not_write_beside_a_live_job_says_so(verb):
    async def script(story):
        job = story.job(Action("restore"), Action("save"), Action("snapshot"), Action("save", 9999))
        await story.until(lambda: "held" in job.outcomes, 20, "the snapshot")
        with pytest.raises(ShardlineError) as raised:
            await story.operator.run(lambda router: verb(router, RUN), READ_ONLY_HOST)
        assert raised.type is AuthenticationError

    tell(script)
