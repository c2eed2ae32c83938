"""One seed: jobs, readers and an operator go through a storm, and then one of the endings follows."""

import asyncio

from shardline.errors import ShardlineError
from shardline.runtime.tasks import cancel_all
from simulation.objects import Weather
from simulation.programs import Action, Model, Scheduler
from simulation.serverless.cluster import FAR_HOSTS, READ_ONLY_HOST, BucketCluster
from simulation.serverless.endings import ENDINGS, all_are_killed, resumes
from simulation.serverless.faults import BucketStorm
from simulation.serverless.story import RUN, BucketStory

NO_SERVERS = "no servers"
_STORM_SECONDS = 40.0
_LATE_SECONDS = 35.0
"""By then all late writes have landed."""


def draw_cluster(loop, has_local_disks, group_ranks):
    random = loop.random
    shape = {"latency": random.choice([0.0002, 0.002, 0.01]), "is_warm": random.random() < 0.4}
    shape |= {"group_ranks": group_ranks, "has_local_disks": has_local_disks}
    cluster = BucketCluster(loop, random.randint(2, 4), keeps_files=random.random() < 0.2, **shape)
    cluster.bucket.weather = Weather(random.choice([(0.0002, 0.002), (0.001, 0.02)]))
    return cluster


async def storm_and_check(cluster, has_snapshots, seed):
    """Return the story, the faults, and the name of the ending."""
    random = cluster.random
    story = BucketStory(cluster, Model(RUN, random.choice([(12, 16), (96, 300)]), random.random() < 0.5))
    story.operator.flushes = has_snapshots
    scheduler, storm = Scheduler(cluster, story.history, story.model, has_snapshots, seed), BucketStorm(cluster)
    users = [asyncio.create_task(job) for job in (story.operator.meddle(), scheduler.run(), _let_readers_in(story))]
    for task in users:
        task.add_done_callback(lambda task: task.cancelled() or task.result())
    stretch = 3 if storm.has_long_outages else 1
    await storm.rage(_STORM_SECONDS * stretch, mean_gap=random.choice([0.5, 1, 3]) * stretch)
    await cancel_all(users)
    cluster.note("the storm is over")
    for job in (*scheduler.jobs, *story.jobs):
        job.kill()
    await asyncio.sleep(_LATE_SECONDS)
    for terminal in story.operator.terminals:
        terminal.kill()
    (ending,) = random.choices(list(ENDINGS), list(ENDINGS.values()))
    try:
        for phase in resumes, *[all_are_killed] * cluster.shape.has_local_disks, ending:
            cluster.phase = phase.__name__.replace("_", " ")
            await phase(story)
    except (AssertionError, ShardlineError) as error:
        cluster.violate("progress", "no servers", repr(error))
    story.check()
    storm.counts.update({"request that failed": cluster.bucket.faults, "stray record": story.auditor.strays})
    return story, +storm.counts, cluster.phase


async def _let_readers_in(story):
    random = story.cluster.random
    while True:
        await asyncio.sleep(random.expovariate(1 / 4))
        restores = [Action(random.choice(["restore", "restore older"]), random.choice([0, 2])) for _ in range(2)]
        restores[0].is_held = restores[0].verb == "restore" and random.random() < 0.3
        if random.random() < 0.3:
            job = story.job(*restores, hosts=[READ_ONLY_HOST], read_only=True)
        else:
            job = story.job(*restores, ranks=random.randint(1, 3), hosts=FAR_HOSTS, read_only=True)
        await job.changed.until(lambda job=job: job.is_over or job.is_broken, 10)
