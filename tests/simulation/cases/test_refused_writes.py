"""A bucket refuses one host's requests, for a moment or for good."""

import contextlib

import pytest

from shardline.admin.client import until_committed
from shardline.errors import AuthenticationError, ShardlineError, StorageError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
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


@pytest.mark.parametrize(("expires", "step"), [(False, 2), (True, 1)])
def test_a_restart_on_other_hosts_gives_the_snapshot_up_aloud_if_its_holders_key_has_expired(refusals, expires, step):
    async def script(story):
        actions = Action("restore"), Action("save"), Action("snapshot"), Action("save", 9999)
        job = story.job(*actions, ranks=2, hosts=(old := ["host0", "host1"]))
        await story.until(lambda: job.outcomes.count("held") == 2, 20, "the snapshot")
        refusals.update(dict.fromkeys(old * expires, AuthenticationError("The key has expired.")))
        job.kill()
        await story.finish(restart := story.job(Action("restore"), hosts=["host2"], timeout=600), 700)
        assert story.restored(restart) == [step]
        assert bool(warnings_of(story.cluster, restart)) == expires == (story.cluster.loop.now > 300)

    # An expired key is beyond the fault model, so the checker has no excuse for it.
    with pytest.raises(AssertionError, match="fifth promise") if expires else contextlib.nullcontext():
        tell(script, hosts=3)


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
