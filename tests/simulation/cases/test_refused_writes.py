"""A bucket refuses one host's requests, for a moment or for good. Each open bug has its control."""

import pytest

from shardline.admin.client import until_committed
from shardline.errors import AuthenticationError, ShardlineError, StorageError
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
from simulation.programs import Action
from simulation.serverless.cluster import READ_ONLY_HOST, _Connection
from simulation.serverless.story import RUN, tell


def open_bug(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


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


@pytest.mark.parametrize("expires", [False, open_bug(True, "Agents with an expired key cannot find a new leader.")])
def test_a_restart_with_a_new_key_gets_the_snapshot_that_agents_with_the_old_one_hold(refusals, expires):
    async def script(story):
        actions = Action("restore"), Action("save"), Action("snapshot"), Action("save", 9999)
        job = story.job(*actions, ranks=2, hosts=(old := ["host0", "host1"]))
        await story.until(lambda: job.outcomes.count("held") == 2, 20, "the snapshot")
        refusals.update(dict.fromkeys(old * expires, AuthenticationError("The key has expired.")))
        job.kill()
        await story.finish(restart := story.job(Action("restore"), hosts=["host2"], timeout=600), 700)
        assert story.restored(restart) == [2]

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
