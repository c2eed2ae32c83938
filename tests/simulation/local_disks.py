"""The hosts' own disks: their faults, and a drill in which all of a job's processes are killed with no notice.

The drill reads the disks itself. The restart must get the newest snapshot that is complete there, and wait for nobody
unless a host is missing. Afterwards nothing may be left on them.
"""

import asyncio
import contextlib
import shutil
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random

from shardline.agent.save import files
from shardline.errors import ShardlineError
from simulation.cluster import Cluster
from simulation.history import History
from simulation.programs import Action, Job, Model, Program

AILMENTS = ["full", "slow", "hung", "failing"]
HARMS = ["rot", "put back", "emptied"]
ENDS = ["kill", "new pods", "power cut"]
_QUICK_SECONDS, _MINUTE_SECONDS = 25.0, 90.0
"""An election, or two hails of a dead coordinator, and a rescue take less than the first."""
_STEP_SECONDS = 0.5


@dataclass(frozen=True)
class Kill:
    end: str = "kill"
    """New pods have other names and addresses, and the disks in another order."""
    ailment: str = ""
    """One host's disk has it for the job's last seconds."""
    harm: str = ""
    """One host's disk suffers it between the two jobs."""
    loses_a_host: bool = False
    changes_leader: bool = False
    mirror: bool = True
    commit_every: float = 1200
    seconds: float = 3.2

    @classmethod
    def draw(cls, random: Random) -> "Kill":
        return cls(
            random.choice(ENDS),
            random.choice(["", "", "", *AILMENTS]),
            random.choice(["", "", *HARMS]),
            random.random() < 0.3,
            random.random() < 0.5,
            random.random() < 0.85,
            random.choice([1, 1200, 1200]),
            random.uniform(0, 5),
        )


def has_local_disks(seed: int) -> bool:
    return Random(f"local disks {seed}").random() < 0.4


async def strike_a_disk(cluster: Cluster, host: str, last: Callable[[], Awaitable[None]]) -> None:
    """One of a storm's faults. `last` returns when it should end."""
    cluster.note(f"local disk: {(kind := cluster.random.choice([*AILMENTS, *HARMS]))} on {host}", "FAULT")
    cluster.drilled[f"local disks: {kind}"] += 1
    if kind in AILMENTS:
        begin_ailment(cluster, host, kind)
        await last()
        end_ailment(cluster, host)
    elif kind == "rot":
        rot(cluster, host)
    else:
        image = take_image(cluster, host) if kind == "put back" else {}
        await last()
        if host not in cluster.network.dark:
            cluster.power_off(host)
            put_back(cluster, host, image)
            cluster.power_on(host)


def begin_ailment(cluster: Cluster, host: str, ailment: str) -> None:
    folders = cluster.host_folders
    folders.ailments[folders.disk_of(host)] = ailment


def end_ailment(cluster: Cluster, host: str) -> None:
    cluster.host_folders.ailments.pop(cluster.host_folders.disk_of(host), None)


def take_image(cluster: Cluster, host: str) -> dict[Path, bytes]:
    return {each: each.read_bytes() for each in _files_on(cluster, host)}


def put_back(cluster: Cluster, host: str, image: dict[Path, bytes]) -> None:
    shutil.rmtree(cluster.host_folders.local(host), ignore_errors=True)
    for path, data in image.items():
        cluster.host_folders.local(host).mkdir(mode=0o700, parents=True, exist_ok=True)
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(data)
    cluster.memory_losses.append((cluster.loop.now, host))


def rot(cluster: Cluster, host: str, names: str = "*") -> Path | None:
    """Flip a bit near the start of one file."""
    if not (paths := [each for each in _files_on(cluster, host) if each.match(names) and each.stat().st_size]):
        return None
    with (path := cluster.random.choice(paths)).open("r+b") as file:
        first = file.read(1)
        file.seek(0)
        file.write(bytes([first[0] ^ 4]))
    cluster.memory_losses.append((cluster.loop.now, host))
    cluster.rots.append((cluster.loop.now, host))
    return path


def kill_all(cluster: Cluster, hosts: list[str]) -> None:
    processes = [each for each in cluster.processes.values() if each.machine in hosts]
    for process in sorted(processes, key=lambda each: each.name.startswith("agent")):
        process.kill()


def complete_steps(cluster: Cluster, job: Job, hosts: list[str], rotten: Path | None = None) -> set[int]:
    ranks = defaultdict[int, set[int]](set)
    for path in (each for host in hosts for each in _files_on(cluster, host) if each.name == "description"):
        try:
            description = files.unpack(path.read_bytes(), files.Description)
        except ShardlineError:
            continue
        if description.standing.launch.token == job.launch.name and not (rotten and rotten.parent == path.parent):
            ranks[description.standing.status.attempt.step].update(description.seal.summary.ranks)
    return {step for step, some in ranks.items() if len(some) == job.launch.world_size}


def start_on(cluster: Cluster, history: History, model: Model, hosts: list[str], program: Program) -> Job:
    everyone, cluster.hosts, program.uses_all_hosts = cluster.hosts, hosts, True
    job, cluster.hosts = Job(cluster, history, model, program), everyone
    return job


async def play_kill(cluster: Cluster, history: History, model: Model, plot: Kill) -> int | None:
    """Return the step from which the restart has resumed."""
    random, hosts, folders = cluster.random, list(cluster.hosts), cluster.host_folders
    cluster.note(str(plot), "DRILL")
    cluster.drilled.update(f"local disks: {each}" for each in (plot.end, plot.ailment, plot.harm) if each)
    actions = [Action("restore"), Action("save"), *[Action("snapshot", _STEP_SECONDS)] * 1000]
    program = Program(actions, len(hosts) + random.randrange(3), commit_every=plot.commit_every, mirror=plot.mirror)
    job, sick = start_on(cluster, history, model, hosts, program), random.choice(hosts)
    if not await job.on_outcome.until(lambda: {"held", "staged"} & set(job.outcomes), _MINUTE_SECONDS):
        return _fail(cluster, f"{job.launch} gets no snapshot")
    await asyncio.sleep(_STEP_SECONDS)
    image, before = take_image(cluster, sick), _newest(history, job, "held", "staged")
    begin_ailment(cluster, sick, plot.ailment)
    await asyncio.sleep(plot.seconds)
    newest, committed = _newest(history, job, "held", "staged"), _committed(history, job)
    on_disks = max(complete_steps(cluster, job, hosts), default=0)
    has_memory = not getattr(cluster, "footings", None)
    if job.errors or (has_memory and plot.ailment and plot.seconds > 4 and newest == before):
        return _fail(cluster, f"a {plot.ailment} disk stops {job.launch}: {job.errors}")
    if not plot.ailment and max(on_disks, committed) < newest - 2:
        return _fail(cluster, f"step {newest} has its outcome, and the disks have only {on_disks}")

    for host in hosts if plot.end == "power cut" else ():
        cluster.power_off(host)
    kill_all(cluster, hosts)
    job.kill()
    end_ailment(cluster, sick)
    rotten = rot(cluster, sick) if plot.harm == "rot" else None
    if plot.harm in ("put back", "emptied"):
        put_back(cluster, sick, image if plot.harm == "put back" else {})
    lost = random.sample(hosts, plot.loses_a_host and len(hosts) > 1)
    rest = [each for each in hosts if each not in lost]
    is_kept = on_disks in complete_steps(cluster, job, rest, rotten)
    expected = max(on_disks * is_kept, _committed(history, job))
    cluster.drilled["local disks: a step that only they have"] += expected > _committed(history, job)
    for host in lost:
        cluster.power_off(host)
    for host in rest:
        cluster.power_on(host)
    if plot.end == "new pods" and not cluster.shape.keeps_files:
        pods = {f"pod{len(history.launches)}-{at}": each for at, each in enumerate(random.sample(rest, len(rest)))}
        folders.disks |= {pod: folders.disk_of(host) for pod, host in pods.items()}
        rest = list(pods)
        vars(cluster).update(training_hosts=[*hosts, *pods])
    if plot.changes_leader and cluster.coordinators:
        cluster.kill(leader := cluster.leader())
        cluster.start(leader)
    await asyncio.sleep(random.choice([0, 3, 40]))

    program = Program([Action("restore"), Action("save")], len(rest) + random.randrange(3))
    new = start_on(cluster, history, model, rest, program)
    may_wait = lost or plot.harm == "emptied" or (rotten and rotten.name.startswith("launch"))
    if not await new.changed.until(lambda: new.is_over, _MINUTE_SECONDS if may_wait else _QUICK_SECONDS) or new.errors:
        return _fail(cluster, f"the restart {new.launch} has not ended well in time: {new.errors}")
    version = next(each.version for each in history.restores if each.launch is new.launch)
    if (step := version.step if version else 0) < expected:
        cluster.violate(
            "safety", "snapshot on the local disks", f"they had step {expected}, and {new.launch} got {step}"
        )
    for host in lost:
        cluster.power_on(host)
        cluster.agent(host)
    for _ in range(int(_MINUTE_SECONDS)):
        if not (left := [each for host in hosts for each in _files_on(cluster, host) if _is_of(each, model.run)]):
            break
        await asyncio.sleep(1)
    else:
        _fail(cluster, f"{[str(each.relative_to(folders.root)) for each in left]} are left")
    for pod in set(rest) - set(hosts):
        cluster.kill(f"agent@{pod}")
    vars(cluster).update(training_hosts=cluster.hosts)
    return step


def _files_on(cluster: Cluster, host: str) -> list[Path]:
    return sorted(each for each in cluster.host_folders.local(host).rglob("*") if each.is_file())


def _is_of(path: Path, run: str) -> bool:
    """What does not say whose it is counts too."""
    with contextlib.suppress(ShardlineError, OSError):
        if path.name.startswith("launch"):
            return files.unpack(path.read_bytes(), files.Register).launch.run == run
        return files.unpack(path.with_name("description").read_bytes(), files.Description).standing.launch.run == run
    return True


def _newest(history: History, job: Job, *statuses: str) -> int:
    own = (each for each in history.versions.values() if each.launch is job.launch)
    return max((each.step for each in own if any(call.status in statuses for call in each.calls)), default=0)


def _committed(history: History, job: Job) -> int:
    calls = (
        (each.step, call) for each in history.versions.values() if each.launch is job.launch for call in each.calls
    )
    return max((step for step, call in calls if call.status == "committed" or call.confirmed < float("inf")), default=0)


def _fail(cluster: Cluster, detail: str) -> None:
    cluster.violate("progress", "local disks", detail)
