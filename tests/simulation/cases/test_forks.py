"""A job restarts on another host, whose mount gives one name to two hosts, and does not show the last commits yet."""

import asyncio

import pytest

from shardline.admin.access import Storage
from shardline.catalog.run_log import RunLog
from shardline.errors import RefusedError, StorageError
from shardline.objects.interface import Listing
from shardline.objects.mounts import Mount
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Keep
from simulation.cluster import format_trace
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Model, Program
from simulation.serverless.cluster import BucketCluster, _Connection
from simulation.tracing import traced

RECORDS = "main/records"


class Mounts:
    """Each host has its own. One that is stale shows old records with its own changes, and overwrites the others."""

    def __init__(self, cluster, monkeypatch):
        self.cluster, self.history, self.stale = cluster, History(), {}
        bucket, stale, sound = cluster.bucket, self.stale, {}

        async def mount(connection):
            return Mount("fuse.some", "", connection._process.machine)

        async def create(view, name, data):
            if name not in view:
                view[name] = bucket.objects[name] = data
            return view[name] == data

        async def get(view, name):
            return view.get(name)

        async def list_(view, folder):
            return Listing({name.rpartition("/")[2]: len(view[name]) for name in sorted(view)}, [])

        async def delete_listed(view, folder, names):
            for name in names:
                view.pop(f"{folder}/{name}", None), bucket.objects.pop(f"{folder}/{name}", None)

        def cached(verb, function):
            async def call(connection, name="", *rest):
                await asyncio.sleep(0.001)
                if name.startswith(RECORDS) and (view := stale.get(connection._process.machine)) is not None:
                    return await function(view, name, *rest)
                return await sound[verb](connection, name, *rest)

            sound[verb] = getattr(_Connection, verb)
            monkeypatch.setattr(_Connection, verb, call)

        monkeypatch.setattr(_Connection, "mount", mount)
        for verb, function in {"create": create, "get": get, "list": list_, "delete_listed": delete_listed}.items():
            cached(verb, function)

    def freeze(self, host):
        objects = self.cluster.bucket.objects
        self.stale.setdefault(host, {name: objects[name] for name in self.cluster.bucket.under(RECORDS)})

    def job(self, host, *actions, **options):
        self.cluster.hosts = [host]
        return Job(self.cluster, self.history, Model("main"), Program(list(actions), 1, keep_last=2, **options))

    async def finish(self, job):
        assert await job.changed.until(lambda: job.is_over, 200) and not job.errors, job.errors
        assert set(job.outcomes) <= {"committed"}
        await asyncio.sleep(3)

    def lose(self, host):
        for each in [each for each in self.cluster.processes.values() if each.is_alive and each.machine == host]:
            each.kill()

    async def run(self):
        return (await RunLog(self.cluster.bucket.client(), "main").newest()).run

    async def restore(self, step):
        """The program compares the bytes."""
        await self.finish(self.job("host1", Action("restore", step=step), read_only=True))
        return self.history.restores[-1].version

    async def keep(self, host, step, is_kept=True):
        async def command():
            async with Storage(self.cluster.objects_of(process, 30), 30).connect() as router:
                await router.call(Keep("main", step, is_kept), Done)

        process = self.cluster.new_process(f"keep{self.cluster.loop.now}", host)
        await process.spawn(command())

    def saves(self):
        return {int(name.split("/")[2]) for name in self.cluster.bucket.under("main/saves")}


def tell(script, monkeypatch):
    cluster = BucketCluster(Loop(0), 2)
    with traced(cluster):
        cluster.loop.run(script(Mounts(cluster, monkeypatch)))
    assert not cluster.violations


def saves(count):
    return [Action("save")] * count


@pytest.mark.parametrize("agrees_after", [0, 4], ids=["before the restart saves", "after it has saved"])
@pytest.mark.parametrize("shown", ["no run", "step 2", "step 3 as open"])
def test_the_commits_that_a_restart_could_not_see_are_listed_once_it_can(shown, agrees_after, monkeypatch):
    async def script(mounts):
        def freeze_at_an_upload(process, verb, name):
            if verb == "put":
                mounts.freeze("host1")

        if shown == "no run":
            mounts.freeze("host1")
        await mounts.finish(mounts.job("host0", Action("restore"), *saves(2)))
        if shown == "step 2":
            mounts.freeze("host1")
        mounts.cluster.storage_taps.append(freeze_at_an_upload)
        await mounts.finish(old := mounts.job("host0", Action("restore"), *saves(1)))
        mounts.cluster.storage_taps.clear()
        mounts.lose("host0")

        await mounts.finish(mounts.job("host1", Action("restore"), *saves(agrees_after), first_step=10))
        await asyncio.sleep(100)  # for the sweeps
        mounts.stale.clear()
        assert (await mounts.restore(3)).launch is old.launch
        assert "which another host had committed" in format_trace(mounts.cluster.trace)
        assert ((await mounts.restore(None)).step == 3) == (not agrees_after)

        await mounts.finish(mounts.job("host1", Action("restore"), *saves(8)))
        await asyncio.sleep(100)
        run = await mounts.run()
        assert [each.step for each in run.checkpoints if each.serial in run.doubted][-1] == 3
        assert (await mounts.restore(3)).launch is old.launch
        assert mounts.saves() == {each.serial for each in run.checkpoints}
        assert len({name.rpartition("-")[2] for name in mounts.cluster.bucket.under(RECORDS)}) == 2, "old lines stay"

    tell(script, monkeypatch)


def test_a_job_that_moves_back_and_forth_leaves_only_what_retention_keeps(monkeypatch):
    async def script(mounts):
        for host in ["host0", "host1"] * 2:
            await mounts.finish(mounts.job(host, Action("restore"), *saves(1)))
            await asyncio.sleep(40)
            mounts.lose(host)
        run = await mounts.run()
        assert [each.step for each in run.checkpoints] == [3, 4]
        assert mounts.saves() == {each.serial for each in run.checkpoints}
        assert "another host" not in format_trace(mounts.cluster.trace)

    tell(script, monkeypatch)


def test_a_job_that_only_seems_dead_loses_none_of_the_commits_that_it_keeps(monkeypatch):
    async def script(mounts):
        await mounts.finish(mounts.job("host0", Action("restore"), *saves(1)))
        mounts.freeze("host0"), mounts.freeze("host1")
        mounts.cluster.network.cuts += [({"host0"}, {"host1"}), ({"host1"}, {"host0"})]
        old = mounts.job("host0", Action("restore"), Action("save", 20), *saves(1))
        new = mounts.job("host1", Action("restore"), Action("save", 20), *saves(3))
        await mounts.finish(old), await mounts.finish(new)
        mounts.stale.clear()
        mounts.lose("host0")
        assert [(await mounts.restore(step)).launch for step in (2, 3, 4, 5)] == [old.launch] * 2 + [new.launch] * 2

    tell(script, monkeypatch)


@pytest.mark.parametrize("agrees_after", [0, 6], ids=["before it is retired", "after it is retired"])
@pytest.mark.parametrize("step", [1, 2])
@pytest.mark.parametrize("is_beside_the_job", [False, True])
def test_a_keep_that_a_restart_could_not_see_costs_no_step(step, agrees_after, is_beside_the_job, monkeypatch):
    async def script(mounts):
        old = mounts.job("host0", Action("restore"), *saves(2), *[Action("save", 1e6)] * is_beside_the_job)
        await asyncio.sleep(20)
        mounts.freeze("host1")
        await mounts.keep("host0", step)
        old.kill()
        await asyncio.sleep(30)
        mounts.lose("host0")

        await mounts.finish(mounts.job("host1", Action("restore"), *saves(agrees_after)))
        await asyncio.sleep(100)
        mounts.stale.clear()
        await mounts.finish(mounts.job("host1", Action("restore"), *saves(3)))
        await asyncio.sleep(100)
        assert (await mounts.restore(step)).launch is old.launch
        run = await mounts.run()
        assert run.kept_steps == [step] and [each.step for each in run.checkpoints][-1] == 5 + agrees_after
        assert len(mounts.saves()) == 3 + (not agrees_after)

    tell(script, monkeypatch)


def test_a_step_that_has_come_back_outlasts_the_next_record_of_its_line(monkeypatch):
    async def script(mounts):
        await mounts.finish(old := mounts.job("host0", Action("restore"), *saves(2)))
        await asyncio.sleep(100)
        mounts.freeze("host0"), mounts.freeze("host1")
        mounts.cluster.network.cuts += [({"host0"}, {"host1"}), ({"host1"}, {"host0"})]
        await mounts.keep("host0", 1)
        await mounts.finish(mounts.job("host1", Action("restore"), *saves(3)))
        await asyncio.sleep(6)  # a new leader deletes nothing until readers can have found it
        del mounts.stale["host1"]
        assert (await mounts.restore(1)).launch is old.launch
        with pytest.raises(RefusedError, match="missing or cut short"):  # the other line has deleted it
            await mounts.keep("host0", 2)
        await mounts.finish(mounts.job("host1", Action("restore"), *saves(1)))
        await asyncio.sleep(100)
        assert (await mounts.restore(1)).launch is old.launch

    tell(script, monkeypatch)


def test_a_twin_is_made_once_however_slowly_and_goes_with_the_keep(monkeypatch):
    async def script(mounts):
        async def put_badly(*arguments):
            if not is_failing:
                await asyncio.sleep(100)
                return await put(*arguments)
            raise StorageError("The disk is full.")

        job = mounts.job("host0", Action("restore"), *saves(2), Action("save", 1e6))
        await asyncio.sleep(20)
        put, is_failing, before = _Connection.put, True, mounts.saves()
        monkeypatch.setattr(_Connection, "put", put_badly)
        with pytest.raises(RefusedError, match=r"could still retire it.*The disk is full"):
            await mounts.keep("host0", 1)
        assert (await mounts.run()).kept_steps == [1] and not (await mounts.run()).twins
        is_failing = False
        await asyncio.gather(mounts.keep("host0", 1), mounts.keep("host0", 1))
        await mounts.keep("host0", 1)
        assert len(mounts.saves() - before) == 1
        await mounts.keep("host0", 1, False)
        await asyncio.sleep(10)
        assert mounts.saves() == before
        job.kill()
        await asyncio.sleep(10)

    tell(script, monkeypatch)


@pytest.mark.parametrize("is_hidden", ["the keep", "the new save"])
def test_a_kept_step_and_a_new_save_of_it_both_stay(is_hidden, monkeypatch):
    async def script(mounts):
        again = Action("rewind", step=1), *saves(1)
        await mounts.finish(mounts.job("host0", Action("restore"), *saves(2)))
        if is_hidden == "the keep":
            mounts.freeze("host1")
        await mounts.keep("host0", 2)
        mounts.freeze("host1")
        if is_hidden == "the new save":
            await mounts.finish(new := mounts.job("host0", *again))
        mounts.lose("host0")
        await mounts.finish(
            restart := mounts.job("host1", *(again if is_hidden == "the keep" else [Action("restore")]))
        )
        await asyncio.sleep(100)
        mounts.stale.clear()
        assert (await mounts.restore(2)).launch is (restart if is_hidden == "the keep" else new).launch
        run = await mounts.run()
        assert run.kept_steps == [-2] and run.checkpoints[-1].step == 2
        assert {each.serial for each in run.checkpoints if each.saved_as == 2} & mounts.saves()

    tell(script, monkeypatch)


@pytest.mark.parametrize("step", [1, 2])
@pytest.mark.parametrize("rewinds", [False, True])
@pytest.mark.parametrize(("keeper", "other"), [("host1", "host0"), ("host1", "host2"), ("host2", "host1")])
def test_a_twin_does_not_become_the_latest_whichever_line_is_the_higher(keeper, other, rewinds, step, monkeypatch):
    async def script(mounts):
        await mounts.finish(old := mounts.job("host0", Action("restore"), *saves(2)))
        await asyncio.sleep(100)
        mounts.freeze(other)
        await mounts.finish(mounts.job(keeper, Action("restore")))
        await mounts.keep(keeper, step)
        await asyncio.sleep(100)
        begin = Action("rewind", step=1) if rewinds else Action("restore")
        await mounts.finish(new := mounts.job(other, begin, *saves(2)))
        await asyncio.sleep(100)
        mounts.stale.clear()
        latest = await mounts.restore(None)
        assert (latest.launch, latest.step) == (new.launch, 3 if rewinds else 4)
        (kept,) = (run := await mounts.run()).kept_steps
        steps = [each.step for each in run.checkpoints]
        assert kept == (-2 if rewinds and step == 2 else step) and latest.step - 1 in steps
        assert {each.serial for each in run.checkpoints} <= mounts.saves()
        assert kept < 0 or (await mounts.restore(kept)).launch is old.launch

    tell(script, monkeypatch)
