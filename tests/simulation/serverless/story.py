"""The moves of a story around a bucket, and the checks with which each one ends."""

import asyncio
import math

from simulation.cluster import format_trace
from simulation.history import History, Rewind
from simulation.loop import Loop
from simulation.programs import Action, Job, Model, Program
from simulation.serverless.auditor import BucketAuditor
from simulation.serverless.cluster import BucketCluster
from simulation.serverless.operators import BucketOperator
from simulation.tracing import traced

RUN = "main"


class BucketStory:
    def __init__(self, cluster, model=Model(RUN)):  # noqa: B008 (it is a tuple)
        self.cluster, self.history, self.model = cluster, History(), model
        self.auditor = BucketAuditor(cluster, self.history)
        self.operator = BucketOperator(cluster, self.history, self.auditor, [model])
        self.jobs = []
        self._removed_at = math.inf

    @property
    def entry(self):
        return self.auditor.newest[RUN]

    def steps(self):
        return [each.step for each in self.entry.run.checkpoints]

    def job(self, *actions, ranks=1, hosts=None, **options):
        cluster, program = self.cluster, Program(list(actions), ranks, **{"uses_all_hosts": True} | options)
        cluster.hosts = hosts or cluster.training_hosts
        self.jobs.append(job := Job(cluster, self.history, self.model, program))
        cluster.hosts = cluster.training_hosts
        return job

    async def finish(self, job, seconds=30):
        assert await job.changed.until(lambda: job.is_over, seconds), f"{job.launch} still waits"
        assert not job.errors, job.errors
        return job.outcomes

    async def commit(self, count=1, seconds=30, **options):
        """Restore the latest step, and commit the next ones."""
        job = self.job(Action("restore"), *(Action("save") for _ in range(count)), **options)
        assert set(await self.finish(job, seconds)) == {"committed"}, job.outcomes
        return job

    def restored(self, job):
        return [each.version and each.version.step for each in self.history.restores if each.launch is job.launch]

    async def until(self, condition, seconds, what):
        deadline = self.cluster.loop.now + seconds
        while not condition():
            assert self.cluster.loop.now < deadline, f"{what} takes over {seconds} s"
            await asyncio.sleep(0.01 if seconds < 100 else 1)

    def processes_on(self, *hosts):
        return [each for each in self.cluster.processes.values() if each.is_alive and each.machine in hosts]

    async def remove_run(self, by_hand=False, desk=None):
        """The history knows no removal. To it, this is a rewind that may never have happened."""
        now = self._removed_at = self.cluster.loop.now
        self.history.rewinds.append(Rewind(RUN, -1, None, now))
        self.auditor.expect_removal(RUN)
        self.cluster.note(f"removes the run{' by hand' * by_hand}", "operator")
        if by_hand:
            self.auditor.delete_by_hand(RUN)
        else:
            await self.operator.remove_run(RUN, desk)

    def put_back(self, backup):
        """To the history, this too is a rewind that may never have happened."""
        self.auditor.put_back(backup)
        self.history.rewinds.append(Rewind(RUN, self.steps()[-1], None, self.cluster.loop.now))
        self.cluster.note(f"puts the bucket back to record {self.entry.number}", "operator")

    def check(self):
        history = self.history
        history.restores[:] = [each for each in history.restores if each.version or each.ended < self._removed_at]
        self.auditor.check_outcomes()
        for name, detail in history.check():
            self.cluster.violate("safety", name, detail)


def tell(script, hosts=2, seed=0, **shape):
    """Run the script, and raise if it breaks a promise or an invariant."""
    cluster = BucketCluster(Loop(seed), hosts, **shape)

    async def main():
        try:
            await script(story := BucketStory(cluster))
            story.check()
            assert not cluster.violations, cluster.violations
        except Exception as error:
            error.add_note(format_trace(cluster.trace))
            raise

    with traced(cluster):
        cluster.loop.run(main())
