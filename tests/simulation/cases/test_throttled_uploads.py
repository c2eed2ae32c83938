"""Failed uploads count against a snapshot only while the storage takes another host's bytes."""

import asyncio

import pytest

from shardline.errors import UnavailableError
from simulation.cases.test_late_hosts import PATIENT, hold_step_3
from simulation.programs import Action
from simulation.serverless.cluster import _Connection
from simulation.serverless.story import tell


def refuse_uploads(monkeypatch, error, is_for_all, step):
    """For ten minutes, to all hosts or to two that do not lead. With no error they hang. A restart must get `step`."""

    async def script(story):
        async def put_or_refuse(connection, name, *rest):
            if "/saves/" in name and (is_for_all or connection._process.machine in others) and not over.is_set():
                if error:
                    raise error
                await over.wait()
            return await put(connection, name, *rest)

        job, _, others, spare = await hold_step_3(story)
        put, over = _Connection.put, asyncio.Event()
        monkeypatch.setattr(_Connection, "put", put_or_refuse)
        job.kill()
        new = story.job(Action("restore"), hosts=[spare], **PATIENT)
        await asyncio.sleep(300)
        assert not new.is_over
        if step == 1:  # the checker cannot see that these hosts are shut out
            story.cluster.memory_losses += [(story.cluster.loop.now, host) for host in others]
        assert await new.changed.until(lambda: new.is_over, 300) == (step == 1)
        over.set()
        await story.finish(new, 60)
        assert story.restored(new) == [step]

    tell(script, hosts=4)


@pytest.mark.parametrize("error", [UnavailableError("SlowDown"), None])
@pytest.mark.parametrize(("is_for_all", "step"), [(True, 3), (False, 1)])
def test_a_bucket_that_takes_nobody_s_uploads_costs_no_snapshot(error, is_for_all, step, monkeypatch):
    refuse_uploads(monkeypatch, error, is_for_all, step)
