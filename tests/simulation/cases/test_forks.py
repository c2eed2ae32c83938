"""A job restarts on another host, whose mount gives one name to two hosts, and does not show the last commits yet."""

import asyncio

import pytest

from shardline.catalog.run_log import RunLog
from shardline.objects.interface import Listing
from shardline.objects.mounts import Mount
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
