"""The moves of a scripted case about voters and catalogs: what an operator, a job or a fault can do, each in a line."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable
from typing import Any, TypeVar

from shardline.admin.diagnosis import diagnose
from shardline.errors import CatalogLostError, UnavailableError
from shardline.format.records import SaveId
from shardline.protocol import operator_api as api
from shardline.protocol.messages import Done, Message
from shardline.protocol.query_api import ListSteps, Steps
from shardline.rpc.client import Client, LeaderClient
from simulation.auditor import Auditor
from simulation.cluster import ROOT, TOKEN, Cluster, Shape, format_trace
from simulation.disk import Drive, Folder
from simulation.etcd import Etcd, Keys
from simulation.history import History, Rewind
from simulation.loop import Loop, Process
from simulation.programs import Action, Job, Model, Program
from simulation.tracing import traced

R = TypeVar("R", bound=Message)

MODEL = Model("main")
SAME_URL = "the store's etcd"


def nodes(*numbers: int) -> list[str]:
    return [f"node{number}" for number in numbers]


class Story:
    def __init__(self, cluster: Cluster, history: History, auditor: Auditor | None) -> None:
        self.cluster, self.history, self.auditor = cluster, history, auditor

    # What jobs do.

    def job(self, *actions: Action, ranks: int = 1, host: str = "", **options: Any) -> Job:
        hosts, self.cluster.hosts = self.cluster.hosts, [host] if host else self.cluster.hosts
        program = Program(list(actions), ranks, **{"keep_last": 100, "uses_all_hosts": True} | options)
        job, self.cluster.hosts = Job(self.cluster, self.history, MODEL, program), hosts
        return job

    async def finish(self, job: Job, seconds: float = 20) -> list[str]:
        assert await job.changed.until(lambda: job.is_over, seconds), f"{job.launch} still waits"
        assert not job.errors, job.errors
        return job.outcomes

    async def commit(self, seconds: float = 20, **options: Any) -> None:
        """Restore the latest step, and commit the next."""
        outcomes = await self.finish(self.job(Action("restore"), Action("save"), **options), seconds)
        assert outcomes == ["committed"], outcomes

    async def commits(self, step: int, host: str = "") -> bool:
        """Try to commit this step, whatever the latest is."""
        job = self.job(Action("save"), host=host, overwrite=True, first_step=step - 1, save_deadline=20, timeout=20)
        await job.changed.until(lambda: job.is_over, 40)
        job.kill()
        return "committed" in job.outcomes

    async def restore(self, step: int | None = None, host: str = "") -> int | None:
        """Return None if the restore raises."""
        action = Action("restore older" if step else "restore", step=step)
        job = self.job(action, host=host, read_only=True, timeout=20)
        assert await job.changed.until(lambda: job.is_over, 90)
        return None if job.errors else self.restored(job)[0] or 0

    def restored(self, job: Job) -> list[int | None]:
        return [each.version and each.version.step for each in self.history.restores if each.launch is job.launch]

    # What operators do.

    async def begin(self, but: Collection[str] = (), **options: Any) -> None:
        """Start the servers, and commit step 1."""
        self.start(*(name for name in self.servers if name not in but))
        await self.commit(**options)
        await asyncio.sleep(5)

    async def call(self, request: Message, reply_type: type[R], at: str = "", seconds: float = 30) -> R:
        async def run() -> R:
            store = f"shardline://{at}:7000" if at else self.cluster.store
            return await LeaderClient(Client(TOKEN), store, patience=seconds).call(request, reply_type)

        if self.auditor and isinstance(request, api.Remove):
            self.auditor.removals.update(SaveId(request.run, serial) for serial in request.serials)
            self.auditor.removed_runs.update([request.run] if request.gives_up == "run" else [])
        if isinstance(request, api.Rewind):
            self.history.rewinds.append(Rewind(request.run, request.step, None, self.cluster.loop.now))
        try:
            return await (process := self._terminal()).spawn(run())
        finally:
            process.kill()

    async def steps(self, at: str = "") -> list[int] | None:
        """Return None if the store gives no answer."""
        try:
            return (await self.call(ListSteps(MODEL.run), Steps, at, seconds=5)).steps
        except (UnavailableError, CatalogLostError):
            return None

    async def status(self) -> api.Status:
        return await self.call(api.GetStatus(), api.Status)

    async def problems(self, seconds: float = 5) -> dict[str, str]:
        """What `shardline status` prints, by code."""

        async def run() -> dict[str, str]:
            found = await diagnose(Client(TOKEN), self.cluster.store, seconds)
            return {each.code: str(each) for each in found.problems}

        return await self._terminal().spawn(run())

    async def voters(self) -> list[str]:
        return sorted(node.name for node in (await self.status()).nodes if node.is_witness)

    async def recover(self, force: bool = False, at: str = "", seconds: float = 30, **options: Any) -> api.Recovered:
        return await self.call(api.Recover(force, **options), api.Recovered, at, seconds)

    async def drain(self, name: str) -> None:
        await self.call(api.Drain(name, True), Done)
        await asyncio.sleep(20)
        assert name in (await self.status()).drained

    def add_node(self, name: str, machine: str) -> None:
        self.cluster.nodes[name], self.cluster.drives[name] = machine, Drive()
        self.cluster.start(name)

    # What happens to processes, disks and catalogs.

    @property
    def servers(self) -> list[str]:
        return [*self.cluster.coordinators, *self.cluster.nodes]

    def start(self, *names: str) -> None:
        for name in names:
            self.cluster.start(name)

    def kill(self, *names: str) -> None:
        for name in names:
            self.cluster.kill(name)

    def restart(self, *names: str) -> None:
        self.kill(*names)
        self.start(*names)

    def set_disks(self, names: Iterable[str], **ailments: bool) -> None:
        for name in names:
            vars(self.cluster.drives[name]).update(ailments)

    def image(self, node: str) -> Folder:
        return self.cluster.drives[node].root.after_power_cut()

    def replace_disk(self, node: str, contents: Folder | None = None) -> None:
        """The node stays stopped."""
        self.kill(node)
        if self.auditor:
            self.auditor.note_loss(node)
        self.cluster.drives[node].root = contents.after_power_cut() if contents else Folder()

    def files(self, node: str) -> dict[str, bytes]:
        return {path: file.data for path, file in self.cluster.drives[node].root.durable_files()}

    def serials_on(self, *names: str) -> set[int]:
        folder = f"{ROOT}/saves/{MODEL.run}/"
        paths = (path for name in names for path in self.files(name) if path.startswith(folder))
        return {int(path.removeprefix(folder).partition("/")[0]) for path in paths}

    def backup(self) -> Keys:
        return dict(self.cluster.etcd.keys)

    def put_back(self, backup: Keys) -> None:
        """Restore the catalog. The coordinators stay stopped."""
        self.kill(*self.cluster.coordinators)
        self.cluster.etcd.keys = dict(backup)
        if self.auditor:
            self.auditor.reread_catalog()

    def start_on_a_copy(self, coordinator: str, backup: Keys | None = None) -> Etcd:
        """The copy has the real catalog's URL, so only the nodes can keep the two apart."""
        copy = Etcd(self.cluster.network)
        copy.keys = self.backup() if backup is None else dict(backup)
        copy.revision = max((revision for _, revision in copy.keys.values()), default=1)
        self.kill(coordinator)
        self.cluster.start_coordinator(coordinator, copy, f"{coordinator}:7000", url=SAME_URL)
        return copy

    def part(self, *pairs: tuple[Iterable[str], Iterable[str]]) -> None:
        """Heal the network, but for the cuts between the two sides of each pair. A node stands for its machine."""
        machine = self.cluster.nodes.get
        sides = [({machine(a, a) for a in these}, {machine(b, b) for b in those}) for these, those in pairs]
        self.cluster.network.cuts[:] = [*sides, *((b, a) for a, b in sides)]
        self.cluster.network.retransmit()

    async def until_sent(self, matches: Callable[[str, Message], bool], act: Callable[[], object]) -> None:
        """Act at the instant at which a process first sends such a message. `matches` is given the process's name."""

        def look(sender: Process, _: str, message: Message) -> None:
            if not is_sent.is_set() and matches(sender.name, message):
                is_sent.set()
                act()

        is_sent = asyncio.Event()
        self.cluster.taps.append(look)
        try:
            await asyncio.wait_for(is_sent.wait(), 60)
        finally:
            self.cluster.taps.remove(look)

    def _terminal(self) -> Process:
        return self.cluster.new_process(f"command{self.cluster.random.getrandbits(32)}", "desk")


def tell(script: Callable[[Story], Awaitable[None]], shape: Shape, seed: int = 0, is_audited: bool = True) -> None:
    """Run the script, which starts the servers itself. Raise if it breaks a promise or an invariant.

    The auditor follows one store on one catalog. Without it, only what the clients see is checked.
    """
    cluster, history = Cluster(Loop(seed), shape), History()

    async def main() -> None:
        auditor = Auditor(cluster, history) if is_audited else None
        try:
            await script(Story(cluster, history, auditor))
            if auditor:
                auditor.check_outcomes()
            assert not (found := [*cluster.violations, *history.check()]), found
        except Exception as error:
            error.add_note(format_trace(cluster.trace))
            raise

    with traced(cluster):
        cluster.loop.run(main())
