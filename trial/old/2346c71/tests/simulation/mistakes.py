"""Programs that make a mistake on a healthy store and never look at an outcome. They must not fail in silence.

The rule is the same for every mistake: a job either commits or gets an error within three saves that were not skipped.
"""

from dataclasses import replace
from itertools import groupby
from random import Random

from simulation.cluster import Cluster
from simulation.history import History
from simulation.programs import Action, Job, Model, Program

MISTAKES = ["left_out_by", "overrun_by", "spoilt_by", "misnumbered_by", "restores again", "ends early"]
"""The first four are fields of a save's `Action`, and may happen once or at every save."""
_SAVES_MAX = 3
_JOB_SECONDS = 120.0


async def check_mistake(
    cluster: Cluster, history: History, mistake: str = "", is_lasting: bool = True, has_snapshots: bool = False
) -> Job:
    """Run one such job in a run of its own. Without a `mistake`, both it and `is_lasting` are drawn."""
    random = cluster.random
    if not mistake:
        mistake = random.choice(MISTAKES)
        is_lasting = mistake not in MISTAKES[:4] or random.random() < 0.7
    cluster.note(f"{mistake}, {'for good' if is_lasting else 'once'}", "MISTAKE")
    program = _program(random, mistake, is_lasting)
    for action in (each for each in program.actions if has_snapshots and each.verb == "save"):
        action.verb = "snapshot"
    job = Job(cluster, history, Model(f"careless{len(history.launches)}"), program)
    if not await job.changed.until(lambda: job.is_over or job.is_broken, _JOB_SECONDS):
        cluster.violate("progress", "silent failure", f"{job.launch} has neither ended nor had an error")
    job.kill()
    # By the time that the second snapshot has failed, a rank may have made two more.
    if (failures := _failures_in_a_row(history, job)) >= _SAVES_MAX + 2 * has_snapshots:
        detail = f"{failures} saves of {job.launch} failed in a row, and none raised: {job.outcomes[-1]}"
        cluster.violate("progress", "silent failure", detail)
    if not is_lasting and job.errors:
        cluster.violate("progress", "needless error", f"one bad save has stopped {job.launch}: {job.errors[0]}")
    return job


def _program(random: Random, mistake: str, is_lasting: bool) -> Program:
    size = random.randint(2, 4)
    culprit, waits = random.randrange(size), not is_lasting or random.random() < 0.5
    sound = Action("save", random.choice([0.5, 1, 2]), waits)
    actions = [Action("restore"), *[replace(sound, waits=True)] * random.randrange(2)]
    program = Program(actions, size, save_deadline=4, is_in_lockstep=not is_lasting or random.random() < 0.7)
    if mistake == "restores again":
        actions += [Action("restore", only_by=culprit), *[sound] * 40]
    elif mistake == "ends early":
        program.is_in_lockstep = False
        actions += [replace(sound, ends=culprit), *[sound] * 40]
    else:
        setattr(bad := replace(sound), mistake, culprit)
        actions += [bad] * 40 if is_lasting else [bad, sound, sound]
    return program


def _failures_in_a_row(history: History, job: Job) -> int:
    """The most that any rank has had, not counting skips, nor the call that raised."""
    calls = [call for each in history.versions.values() if each.launch is job.launch for call in each.calls]
    most = 0
    for rank in range(job.launch.world_size):
        own = sorted((call for call in calls if call.rank == rank), key=lambda call: call.began)
        if job.errors and own and own[-1].heard == own[-1].began:
            own.pop()
        statuses = (call.status for call in own if call.status != "skipped")
        most = max([most, *(len(list(run)) for status, run in groupby(statuses) if status == "failed")])
    return most
