"""Space in a bucket that nobody gives back. These are open bugs."""

import asyncio

from open_bugs import beside_a_control, demand

from simulation.cases.test_snapshots import outcomes
from simulation.programs import Action
from simulation.serverless.story import tell


async def delete_the_run_under_a_job(story, is_uploading, waits=True):
    cluster, puts = story.cluster, []
    await outcomes(job := story.job(Action("save"), Action("save", 20, waits=waits), save_deadline=30), 1)
    await asyncio.sleep(10)
    cluster.slow_mounts["host0"] = 1
    cluster.storage_taps.append(lambda _, verb, name: verb == "put" and "/saves/" in name and puts.append(name))
    await story.until(lambda: puts or not is_uploading, 60, "the upload")
    await story.remove_run(by_hand=True)
    return job


@beside_a_control("is_uploading", False, True, reason="No record names what is uploaded after the removal.")
def test_nothing_stays_of_a_run_that_is_deleted_by_hand_under_its_job(is_uploading):
    async def script(story):
        job = await delete_the_run_under_a_job(story, is_uploading)
        # A save that has been uploaded is in doubt for as long as its run is absent, and this job waits with no limit.
        assert await job.changed.until(lambda: job.is_over, 120) != is_uploading
        assert job.outcomes.count("committed") == 1
        await asyncio.sleep(120)
        left = [name for name in story.cluster.bucket.objects if "/saves/" in name]
        demand(not left, f"the bucket still has {left}")

    tell(script, hosts=1)


def test_a_job_that_closes_with_such_a_save_in_doubt_ends_with_an_error():
    async def script(story):
        job = await delete_the_run_under_a_job(story, is_uploading=True, waits=False)
        assert await job.changed.until(lambda: job.is_over, 120)
        assert job.outcomes == ["committed"] and "may or may not commit" in job.close_errors[0]

    tell(script, hosts=1)


@beside_a_control("is_killed", False, True, reason="Only a job that leads the run for 11 minutes ends the pin.")
def test_short_jobs_retire_a_step_whose_reader_was_killed_an_hour_ago(is_killed):
    async def script(story):
        def lose_the_reader(process, verb, _):
            if is_killed and process.machine == "host1" and verb == "read":
                cluster.loop.call_soon(cluster.power_off, "host1", context=cluster.loop.outside.context)

        cluster = story.cluster
        await story.commit(hosts=["host0"], keep_last=1)
        of_step_1 = {name for name in cluster.bucket.objects if "/saves/" in name}
        assert of_step_1
        cluster.storage_taps.append(lose_the_reader)
        await story.finish(story.job(Action("restore"), hosts=["host1"], read_only=True))
        for _ in range(3):
            await story.commit(hosts=["host0"], keep_last=1)
            await asyncio.sleep(30)
            cluster.kill("agent@host0"), cluster.kill("agent@host1")
            await asyncio.sleep(1800)
        left = of_step_1 & cluster.bucket.objects.keys()
        demand(not left, f"the run lists {story.steps()}, and the bucket still has {left}")

    tell(script)
