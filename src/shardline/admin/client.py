"""The client that operators' programs and the verbs of `shardline` share."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, Literal, TypeVar

from shardline.admin import description, diagnosis, verification
from shardline.admin.access import open_access
from shardline.admin.arguments import (
    check_consent,
    check_flags,
    check_step,
    check_step_if_named,
    check_step_or_sound,
    check_steps,
    check_timeout,
    refuse,
)
from shardline.admin.transfer import copying
from shardline.errors import InvalidInputError, NotFoundError, RefusedError, UnavailableError
from shardline.format.manifest import read_tensor_pages
from shardline.format.records import Checkpoint, SaveId, check_run_name
from shardline.format.timeline import Timeline, unpack_timeline
from shardline.limits import RETRY_SECONDS, TRANSFER_SECONDS
from shardline.plan.boxes import Tensor
from shardline.protocol.messages import Done, Message
from shardline.protocol.operator_api import (
    RESCUE_HOLD_SECONDS,
    AnnounceMaintenance,
    AwaitRescue,
    Deletion,
    Drain,
    Flush,
    Flushed,
    GetStatus,
    Keep,
    Recover,
    Recovered,
    Remove,
    Rewind,
    Status,
)
from shardline.protocol.query_api import (
    CheckpointInfo,
    Describe,
    Described,
    Find,
    Found,
    GetTrace,
    HeldListing,
    ListHeld,
    ListSteps,
    Steps,
    TraceReply,
)
from shardline.rpc.client import LeaderClient, R
from shardline.rpc.config import TARGET_TOKEN_VARIABLE, StoreAddress, check_store
from shardline.rpc.manifests import Named, find, list_tensors, look_at
from shardline.runtime import clock
from shardline.runtime.tasks import run_on_new_loop
from shardline.worker.save.continuity import memory_of

T = TypeVar("T")

_LOOK_SECONDS = 1.0
_STUCK_SECONDS = 5.0
_FAILOVER_SECONDS = 5.0
"""A store that is only changing its leader serves again within this time."""


def _ignore(*_: int) -> None:
    pass


class Admin:
    """Looks at a store and changes it, as the verbs of `shardline` do.

    Every method blocks, and holds no connection once it has returned. `token` is by default `SHARDLINE_TOKEN`, and a
    folder or a bucket needs none. Each request waits up to `timeout` seconds for the store, so a method that makes
    many, such as `drain`, can take longer.
    """

    def __init__(self, store: StoreAddress, token: str | None = None, timeout: float = 30) -> None:
        if not isinstance(token, str | None):
            refuse("token", "a string", type(token))  # the value may be the secret
        self._store, self._token, self._timeout = check_store(store), token, check_timeout(timeout)
        self._access = open_access(self._store, token, self._timeout)
        self._held_seconds = 0.75 * min(self._timeout, TRANSFER_SECONDS)
        """How much longer a change waits for its answer than a question does, which waits a quarter of the timeout.

        The leader answers once the nodes have the change. If we gave up and asked again, it would start that over.
        """

    def status(self) -> Status:
        """Return the nodes, runs, saves, pins and repair of a store that serves."""
        return self._ask(GetStatus(), Status)

    def diagnose(self) -> diagnosis.StoreDiagnosis:
        """Find out whether the store serves, and if not, why. Unlike `status`, this needs no leader."""
        return _run(self._access.diagnose())

    def checkpoints(self, run: str | None = None) -> list[CheckpointInfo]:
        """Return the committed checkpoints of one run or of all, each run's latest last."""
        run = None if run is None else check_run_name(run)
        return _run(self._access.checkpoints(run))

    def find(self, run: str, step: Named = None) -> Checkpoint:
        """Return a step's record, or by default the latest's, or raise `NotFoundError`."""
        return self._ask(find(check_run_name(run), check_step_or_sound(step)), Found).checkpoint

    def describe(
        self, run: str, step: Named = None, is_wanted: Callable[[str], bool] = lambda _: True
    ) -> description.Shown:
        """Return a checkpoint's size and timings, and the tensors whose names are wanted."""
        step = check_step_or_sound(step)
        return self.converse(lambda leader: description.describe(leader, check_run_name(run), step, is_wanted))

    def contents(self, run: str, step: Named = None) -> tuple[Checkpoint, list[Tensor]]:
        """Return a step's record, and the name, dtype and shape of each entry. This is quicker than `describe`."""
        run, step = check_run_name(run), check_step_or_sound(step)

        async def look(leader: LeaderClient, checkpoint: Checkpoint, save: SaveId) -> tuple[Checkpoint, list[Tensor]]:
            return checkpoint, await list_tensors(leader, save)

        return self.converse(lambda leader: look_at(leader, run, step, partial(look, leader)))

    def held_contents(self, run: str) -> tuple[Checkpoint, list[Tensor]] | None:
        """Do as `contents` does for the newest snapshot in the hosts' memory. Return None if no leader knows of one."""
        listing = self._ask(ListHeld(check_run_name(run)), HeldListing)
        tensors = read_tensor_pages(dict(enumerate(listing.tensor_pages))).tensors
        return (listing.snapshot, tensors) if listing.snapshot else None

    def await_rescue(self, run: str, step: int | None = None, seconds: float = 600) -> None:
        """Return once the store has committed what a job that has failed left in its hosts' memory, if anything."""
        request, deadline = AwaitRescue(check_run_name(run), check_step_if_named(step)), time.monotonic() + seconds
        while not (reply := self.converse(lambda leader: leader.call(request, Flushed, RESCUE_HOLD_SECONDS))).is_done:
            if time.monotonic() > deadline:
                why = reply.reason or "Try again."
                raise UnavailableError(f"The store is still committing the last step of run {run!r}. {why}")

    def timeline(self, run: str, step: int | None = None) -> Timeline:
        """Return the timeline of the save that committed a step."""
        step = check_step_if_named(step)

        async def fetch(leader: LeaderClient) -> Described:
            return await look_at(
                leader, check_run_name(run), step, lambda _, save: leader.call(Describe(save), Described)
            )

        if not (packed := self.converse(fetch).timeline):
            raise NotFoundError("That step has no timeline: it was imported, or saved by an older release.")
        return unpack_timeline(packed)

    def last_timeline(self, run: str, kind: Literal["restore", "failed save"]) -> Timeline:
        return unpack_timeline(self._ask(GetTrace(check_run_name(run), kind), TraceReply).timeline)

    def verify(
        self, run: str, step: int | None = None, progress: Callable[[int, int], None] = _ignore
    ) -> verification.Verification:
        """Check every stored byte. `progress` is called with the bytes done and the total."""
        run, step, check = check_run_name(run), check_step_if_named(step), self._access.check_bytes
        return self.converse(lambda leader: verification.verify(leader, run, step, progress, check))

    def copy(
        self,
        run: str,
        step: int | None = None,
        *,
        to: StoreAddress,
        token: str | None = None,
        progress: Callable[[int, int], None] = _ignore,
    ) -> copying.CopyResult:
        """Copy a checkpoint, by default the latest, to another store. A repeat goes on where this one stopped.

        `token` is the target's. By default it is `SHARDLINE_TARGET_TOKEN`, and then this store's.
        """
        run, step = check_run_name(run), check_step_if_named(step)
        token = (os.environ.get(TARGET_TOKEN_VARIABLE) or self._token) if token is None else token
        if (target := Admin(to, token, self._timeout))._store == self._store:
            raise InvalidInputError(f"{self._store} is both the source and the target. Name another store.")
        return self.converse(lambda leader: copying.copy(leader, target._access, run, step, progress))

    # `undo` is off for the reasons that cli/keep.py gives.
    def keep(self, run: str, step: int, *, undo: bool = False) -> None:
        """Exempt a committed step from retention, or with `undo`, leave it to retention again."""
        check_flags(undo=undo)
        request = Keep(check_run_name(run), check_step(step), not undo, id=clock.new_id())

        async def release(leader: LeaderClient) -> None:
            await leader.call(Find(run, request.step), Found)
            with contextlib.suppress(NotFoundError):  # a try whose answer was lost has let retention take the step
                await leader.call(request, Done, self._held_seconds)

        if undo:
            self.converse(release)
        else:
            self._change(request)

    # `overwrite` is off for the reasons that cli/rewind.py gives.
    def rewind(self, run: str, step: int | Literal["sound"], *, overwrite: bool = False) -> int:
        """Make a step the latest, and return it. This fences the job, and deletes nothing."""
        check_flags(overwrite=overwrite)
        is_sound = check_step_or_sound(step) == "sound"
        number = self.find(run, "sound").step if is_sound else check_step(step)
        self._change(Rewind(check_run_name(run), number, overwrite, is_sound, id=clock.new_id()))
        return number

    def flush(self, run: str) -> Flushed:
        """Commit the run's newest snapshot or save, and return when that is done."""
        return self.converse(lambda leader: until_committed(leader, check_run_name(run)))

    # `dry_run` and `lost` are off for the reasons that cli/rm.py gives.
    def remove(self, run: str, steps: Iterable[int], *, dry_run: bool = False, lost: bool = False) -> list[Checkpoint]:
        """Remove all of these checkpoints or none, and return their records.

        With `lost`, they may be kept steps or the latest, but the leader must find that none can ever be restored.
        """
        check_run_name(run)
        check_flags(dry_run=dry_run, lost=lost)
        steps = check_steps(steps)

        async def remove(leader: LeaderClient) -> list[Checkpoint]:
            found = [(await leader.call(Find(run, step), Found)).checkpoint for step in steps]
            serials = [each.serial for each in found]
            if lost and not dry_run:  # a removal may be repeated, so it would pass for a step that was just retired
                await leader.call(Remove(run, serials, True, "lost"), Done, self._held_seconds)
            await leader.call(Remove(run, serials, dry_run, "lost" if lost else None), Done, self._held_seconds)
            return found

        return self.converse(remove)

    # `dry_run` is off for the reasons that cli/rm.py gives.
    def remove_run(self, run: str, *, dry_run: bool = False) -> list[Checkpoint]:
        """Remove all checkpoints of a run that nobody writes or reads, the kept ones too, and return their records."""
        check_run_name(run)
        check_flags(dry_run=dry_run)
        if end_presence := memory_of(self._store, run).end_presence:
            end_presence()

        remove = partial(remove_whole_run, run=run, dry_run=dry_run, held_seconds=self._held_seconds)
        if dry_run:
            return self.converse(remove)
        try:
            removed = self.converse(remove)
        except NotFoundError:  # an earlier command may have been cut off as it deleted
            _run(self._access.clear(run))
            raise
        _run(self._access.clear(run))
        return removed

    # `undo` is off for the reasons that cli/drain.py gives.
    def drain(
        self, node: str, *, undo: bool = False, wait: bool = True, progress: Callable[[int], object] = _ignore
    ) -> None:
        """Move a node's data to the others, and take it out of the store. `progress` gets the fragments left."""
        self._access.require_nodes("drain")
        if not isinstance(node, str):
            refuse("node", "the name of one node", node)
        check_flags(undo=undo, wait=wait)
        self._change(Drain(node, not undo))
        if wait and not undo:
            self.converse(lambda leader: _until_drained(leader, node, progress))

    # `undo` is off for the reasons that cli/maintenance.py gives.
    def maintenance(self, domain: str, *, seconds: float | None = None, undo: bool = False) -> None:
        """Announce that a failure domain will be away for this long. Only what has no margin left is then rebuilt."""
        self._access.require_nodes("maintenance")
        if not isinstance(domain, str):
            refuse("domain", "the name of one failure domain", domain)
        check_flags(undo=undo)
        if undo and seconds is not None:
            refuse("seconds", "left out with `undo`", seconds)
        self._ask(AnnounceMaintenance(domain, None if undo else check_timeout(seconds, "seconds")), Done)

    # The switches are off for the reasons that cli/recover.py gives.
    def recover(
        self,
        *,
        force: bool = False,
        dry_run: bool = False,
        consent: Sequence[Deletion] = (),
        move_catalog: bool = False,
    ) -> Recovered:
        """Rebuild a lost catalog. If that would delete a checkpoint that `consent` lacks, only return the plan."""
        self._access.require_nodes("recover")
        check_flags(force=force, dry_run=dry_run, move_catalog=move_catalog)
        deletions = check_consent(consent)
        # While the store serves, `move_catalog` could only turn a misconfigured standby into a second leader.
        moves = move_catalog and not Admin(self._store, self._token, _FAILOVER_SECONDS).diagnose().status
        return self._ask(Recover(force, dry_run, consent=deletions, moves_catalog=moves), Recovered)

    def converse(self, job: Callable[[LeaderClient], Awaitable[T]], makes_store: bool = False) -> T:
        """Run a job that makes its own requests. This is for Shardline's own modules, and may change."""

        async def run() -> T:
            async with self._access.connect(makes_store) as leader:
                return await job(leader)

        return _run(run())

    def _ask(self, request: Message, reply_type: type[R]) -> R:
        return self.converse(lambda leader: leader.call(request, reply_type))

    def _change(self, request: Message) -> None:
        self.converse(lambda leader: leader.call(request, Done, self._held_seconds))


def _run(job: Coroutine[Any, Any, T]) -> T:
    """Run the job on an event loop of its own."""
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        pass
    else:  # this thread already runs a loop, as in a notebook, so use another thread
        with ThreadPoolExecutor(1) as thread:
            return thread.submit(run_on_new_loop, job).result()
    return run_on_new_loop(job)


async def remove_whole_run(leader: LeaderClient, run: str, dry_run: bool, held_seconds: float) -> list[Checkpoint]:
    try:
        await leader.call(Find(run, None), Found)
    except NotFoundError:  # the dry run raises that too, unless a dead job has left a snapshot
        await leader.call(Remove(run, [], True, "run", id=clock.new_id()), Done, held_seconds)
        steps = []
    else:
        steps = (await leader.call(ListSteps(run), Steps)).steps
    found = [(await leader.call(Find(run, step), Found)).checkpoint for step in steps]
    request = Remove(run, [each.serial for each in found], dry_run, "run", id=clock.new_id())
    await leader.call(request, Done, held_seconds)
    return found


async def until_committed(leader: LeaderClient, run: str) -> Flushed:
    """Wait for as long as the commit makes progress, and otherwise for as long as `leader` waits for an answer."""
    reply = await leader.call(Flush(run, None, own := clock.new_id()), Flushed)
    progress_at = clock.now()
    while not reply.is_done:
        if not reply.reason:
            progress_at = clock.now()
        elif clock.now() - progress_at > leader.patience:
            raise UnavailableError(f"The newest snapshot or save of run {run!r} is not committed yet. {reply.reason}")
        await asyncio.sleep(RETRY_SECONDS)
        reply = await leader.call(Flush(run, reply.target, own), Flushed)
    return reply


async def _until_drained(leader: LeaderClient, name: str, progress: Callable[[int], object]) -> None:
    said, last_hope = 0, clock.now()
    while name not in (status := await leader.call(GetStatus(), Status)).drained:
        if (node := next((each for each in status.nodes if each.name == name), None)) is None:
            await leader.call(Drain(name, True), Done)  # it is leaving just now, or else this raises
        elif not node.draining:
            raise RefusedError(f"Somebody has put {name} back in service.")
        lacking, homeless = status.repair.lacking, status.repair.homeless
        # A witness leaves only once the others can replace it, which may take the operator's word.
        found = [] if lacking else [*status.problems, *status.warnings]
        obstacles = [each for each in found if each.code in ("too_few_witnesses", "drain_waits")]
        if not obstacles and (not homeless or lacking > homeless or lacking < said):
            last_hope = clock.now()
        elif clock.now() - last_hope > _STUCK_SECONDS:
            if obstacles:
                raise RefusedError(f"{name} cannot go yet, and goes by itself once this is mended. {obstacles[0]}")
            is_lost = (status.repair.tolerates or 0) < 0
            raise RefusedError(
                f"{name} cannot go yet: {homeless} fragments have no other node to go to. It takes no new saves, and "
                "goes by itself once you add or restart a node, or the older checkpoints are retired. Or use --undo."
                + " If `shardline ls` shows a step that is lost for good, give it up with `shardline rm`."
                * is_lost
            )
        if lacking and lacking != said:
            progress(said := lacking)
        await asyncio.sleep(_LOOK_SECONDS)
