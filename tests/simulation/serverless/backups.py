"""A story in which the storage goes down at a random moment, and comes back from a backup under a live job."""

import asyncio

from shardline.admin import verification
from simulation.objects import Weather
from simulation.programs import Action
from simulation.serverless.faults import next_request
from simulation.serverless.story import RUN


async def require_whole(story):
    async def verify(router):
        for step in story.steps():
            check = verification.reading_from(router.objects)
            assert not (await verification.verify(router, RUN, step, lambda *_: None, check)).damaged, step

    await story.operator.run(verify)


async def put_back_under_a_job(story):
    """The auditor sees each deletion and each record. In the end, all that the run lists must be whole."""
    cluster, random = story.cluster, story.cluster.random
    *old_hosts, new_host = cluster.training_hosts
    await story.commit(hosts=old_hosts)
    saves = (Action("save", random.choice([0, 0, 3])) for _ in range(12))
    old = story.job(Action("restore"), *saves, ranks=len(old_hosts), hosts=old_hosts, keep_last=random.randint(1, 3))
    await asyncio.sleep(random.uniform(0, 4))
    backup = story.auditor.back_up(RUN)
    await asyncio.sleep(random.uniform(0, 8))
    await next_request(cluster, *random.choice([("create", "/records/"), ("get", "/records/"), ("put", "/saves/")]), 5)
    cluster.bucket.weather = Weather(refused=1)
    await asyncio.sleep(random.choice([1, 10, 35]))
    for process in (paused := story.processes_on(*old_hosts) * (random.random() < 0.5)):
        process.pause()
    story.put_back(backup)
    cluster.bucket.weather = Weather()
    if paused:
        await story.commit(random.randint(1, 6), seconds=200, hosts=[new_host])
        await asyncio.sleep(random.choice([0, 35]))
    for process in paused:
        process.resume()
    await old.changed.until(lambda: old.is_over, 60)
    old.kill()
    await asyncio.sleep(70)
    await require_whole(story)
    await story.commit(seconds=200, hosts=[new_host])
    await require_whole(story)
