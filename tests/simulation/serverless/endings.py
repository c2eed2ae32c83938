"""What must work once a storm is over. A failed assertion is a violation of progress."""

import asyncio

from shardline.errors import RefusedError, StorageError
from simulation.local_disks import Kill, play_kill
from simulation.programs import Action
from simulation.serverless.cluster import FAR_DESK, FAR_HOSTS
from simulation.serverless.faults import next_request
from simulation.serverless.story import RUN

_RECORDS_MAX = 12


async def resumes(story):
    """A new job restores and commits, and what dead jobs have left goes."""
    await story.commit(2, seconds=120, ranks=3, keep_last=1, overwrite=True)
    for host in story.cluster.training_hosts:  # a leader that goes on looks for late writes only now and then
        story.cluster.kill(f"agent@{host}")
    await story.commit(2, keep_last=1, overwrite=True)
    await story.until(lambda: story.cluster.is_tidy() and not story.auditor.garbage(), 10, "deleting the garbage")
    records = story.cluster.bucket.under(f"{RUN}/records")
    assert len(records) <= _RECORDS_MAX + 1, f"the run has {len(records)} records"


async def all_are_killed(story):
    await play_kill(story.cluster, story.history, story.model, Kill.draw(story.cluster.random))


async def _stalled_reader(story):
    """Return a reader out of reach that has pinned the latest step, and its workers, who are paused."""
    reader = story.job(Action("restore"), ranks=2, hosts=FAR_HOSTS, read_only=True)
    assert await next_request(story.cluster, "read", "/saves/", 30), "a reader out of reach does not begin to read"
    workers = [each for each in story.processes_on(*FAR_HOSTS) if each.name.startswith(reader.launch.name + "/")]
    for worker in workers:
        worker.pause()
    return reader, workers


async def reader_out_of_reach(story):
    """It keeps its step through retention and an operator's `rm`, and the job keeps its leader."""
    saves = Action("save", 10), *(Action("save", 0.5) for _ in range(5))
    job = story.job(Action("restore"), *saves, keep_last=1, overwrite=True)
    await story.until(lambda: any(step is not None for step in story.restored(job)), 30, "a restore")
    step, term = story.steps()[-1], story.entry.term
    reader, workers = await _stalled_reader(story)
    try:
        assert set(await story.finish(job)) == {"committed"}, job.outcomes
    finally:  # This names the cause if the job has not ended.
        assert story.entry.term == term, "the job has lost its leader"
    try:
        await story.remove_run(desk=FAR_DESK)
    except RefusedError:
        pass
    else:
        raise AssertionError("`rm --all` takes a step from a reader that lives")
    for worker in workers:
        worker.resume()
    await story.finish(reader)
    assert story.restored(reader) == [step, step], story.restored(reader)


async def dead_reader(story):
    await _stalled_reader(story)
    for host in FAR_HOSTS:
        story.cluster.power_off(host)
    story.job(Action("restore"), Action("save"), Action("save", 800), keep_last=1, overwrite=True)
    await story.until(lambda: not any(each.pins for each in story.entry.run.launches), 750, "a dead reader's pin")


async def removal_beside_a_paused_job(story):
    """The old job wakes in a commit, when a new one has the run's name. It must neither commit nor delete."""
    cluster, (first, *others) = story.cluster, story.cluster.training_hosts
    for host in (*cluster.training_hosts, *FAR_HOSTS):  # or an agent that lingers would answer the roll call
        cluster.kill(f"agent@{host}")
    old = story.job(Action("restore"), *(Action("save") for _ in range(9)), hosts=[first], overwrite=True)
    await story.until(lambda: old.outcomes, 60, "a commit")
    await next_request(cluster, cluster.random.choice(["create", "put"]), RUN, 5)
    for process in (paused := story.processes_on(first)):
        process.pause()
    await asyncio.sleep(1)
    await story.remove_run(by_hand=cluster.random.random() < 0.5)
    assert not story.auditor.garbage(), "`rm --all` leaves bytes"
    new = await story.commit(count := cluster.random.choice([1, 8]), seconds=60, hosts=others, keep_last=2)
    assert story.restored(new) == [None]
    for process in paused:
        process.resume()
    await old.changed.until(lambda: old.is_over, 60)
    old.kill()
    last = await story.commit(seconds=120, hosts=others)
    assert story.restored(last) == [count], story.restored(last)


async def removal_after_dead_jobs(story):
    for host in (*story.cluster.training_hosts, *FAR_HOSTS):
        story.cluster.power_off(host)
    await story.remove_run()
    assert not (left := story.cluster.bucket.under(f"{RUN}/saves")), f"`rm --all` leaves {left}"


async def training_through_an_outage(story):
    """Some or all hosts lose the storage, or it is full, and then the workers die. That costs one step at most."""
    cluster, random, hosts = story.cluster, story.cluster.random, story.cluster.training_hosts
    snapshots = (Action("snapshot", 10, waits=False) for _ in range(30))
    every = random.choice([0.01, 25, 1200])
    job = story.job(Action("restore"), *snapshots, ranks=len(hosts), commit_every=every, overwrite=True)
    await story.until(lambda: "held" in job.outcomes, 60, "a snapshot")
    await asyncio.sleep(random.uniform(0, 20))
    await next_request(cluster, *random.choice([("create", "/records/"), ("put", "/saves/")]), random.choice([0, 30]))
    if random.random() < 0.25:
        cluster.bucket.write_error = StorageError("The bucket's quota is full.")
    else:
        cluster.cut_from_storage += random.choice([hosts, random.sample(hosts, random.randint(1, len(hosts)))])
    await asyncio.sleep(random.uniform(20, 150))
    job.kill()
    await asyncio.sleep(random.choice([0, 100]) * random.random())
    cluster.cut_from_storage.clear()
    cluster.bucket.write_error = None
    last = max(each.step for each in story.history.versions.values() if each.launch is job.launch)
    (step,) = story.restored(await story.commit(seconds=120, overwrite=True))
    assert step is not None, f"an outage costs all steps up to {last}"
    assert step >= last - 1, f"an outage costs steps {step + 1} to {last}"


ENDINGS = {
    reader_out_of_reach: 3,
    dead_reader: 0.5,
    removal_beside_a_paused_job: 3,
    removal_after_dead_jobs: 1,
    training_through_an_outage: 3,
}
