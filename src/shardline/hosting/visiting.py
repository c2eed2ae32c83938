"""What a verb needs of a run whose job may be running."""

import contextlib

from shardline.catalog.run_log import RunLog
from shardline.errors import AuthenticationError, StorageError, UnavailableError, VersionError
from shardline.format import RECORD_FORMAT
from shardline.format.records import Run
from shardline.format.run_log import Entry
from shardline.hosting import door
from shardline.hosting.seats import unpack_seat
from shardline.limits import CONTROL_SECONDS
from shardline.objects import layout
from shardline.objects.interface import Objects
from shardline.protocol.door_api import Hailed
from shardline.protocol.operator_api import Status
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.config import format_store

_HAIL_SECONDS = 1.5


async def reach_leader(objects: Objects, run: str, is_needed: bool) -> LeaderClient | None:
    """Return None if no leader answers. Close the result's `client`.

    A leader admits only a process that can write the run. Any other gets None, or the cause if one `is_needed`.
    """
    entry = await RunLog(objects, run).newest()
    if not ((hailed := await hail_leader(entry)) and (seat := unpack_seat(entry.seat))):
        return None
    if hailed.is_stuck and not is_needed:
        return None
    lives = f"The leader of run {run!r} answers, and the hosts keep what they hold, so leave their agents running."
    try:
        token = await door.knock(objects, run, seat, CONTROL_SECONDS)
    except UnavailableError:  # as when this run is a copy of the one that it serves
        return None
    except (AuthenticationError, StorageError) as error:
        if is_needed:
            raise type(error)(f"{error} {lives}") from error
        return None
    if hailed.is_stuck:
        raise UnavailableError(f"{lives} But it says that the storage is full, fails or does not answer")
    return LeaderClient(Client(token), format_store([seat.address]))


async def look_at_leader(objects: Objects, entry: Entry) -> Status | None:
    """This needs no right to write the run, and no room. Return None unless the leader has this latest step too."""
    with contextlib.suppress(UnavailableError):
        if seat := unpack_seat(entry.seat):
            status, latest = await door.look(seat, objects.address, CONTROL_SECONDS), entry.run.checkpoints[-1:]
            if [each.committed_step for each in status.runs] == [latest[0].step if latest else None]:
                return status
    return None


async def hail_leader(entry: Entry) -> Hailed | None:
    """This needs no right to write the run, and no room in the storage. Return None if no leader answers."""
    with contextlib.suppress(UnavailableError):
        return await door.hail(seat, _HAIL_SECONDS) if (seat := unpack_seat(entry.seat)) else None
    return None


def is_of_older_format(entry: Entry) -> bool:
    """Any record that we write, even of a pin, would shut that release out of the run."""
    return entry.format < RECORD_FORMAT


def has_older_job(entry: Entry) -> bool:
    """Whether a job of an earlier release may be running. It could not read a record that we write."""
    writers = (each for each in entry.run.launches if not (each.read_only or each.has_ended))
    return is_of_older_format(entry) and any(each.adopted or each.epoch >= entry.run.writer_epoch for each in writers)


def has_newer_job(run: Run, token: str, epoch_if_absent: int) -> bool:
    ours = next((each.epoch for each in run.launches if each.token == token), epoch_if_absent)
    return any(each.epoch > ours and not (each.read_only or each.has_ended) for each in run.launches)


async def refusal_by_older_job(entry: Entry, passes_silence: bool) -> VersionError | None:
    """Return one if a leader of an earlier release serves a launch, or may do so out of our reach."""
    seat, is_in_use = unpack_seat(entry.seat), any(not each.has_ended for each in entry.run.launches)
    if is_of_older_format(entry) and is_in_use and seat:
        try:
            await door.hail(seat, _HAIL_SECONDS)
        except UnavailableError as error:
            if isinstance(error.__cause__, VersionError):
                return VersionError(
                    f"A job of an earlier release has run {entry.run.name!r} open: {error} Use that release, or stop "
                    "the job, flush the run with that release, and stop its agents."
                )
    if has_older_job(entry) and not passes_silence:
        return VersionError(
            f"A job of an earlier release has not closed run {entry.run.name!r}, and its hosts do not answer. Use "
            "that release. If the job is gone, start a new one, or `shardline rewind` the run to its latest step."
        )
    return None


async def clear(objects: Objects, run: str) -> None:
    """Remove the small objects that killed agents have left."""
    await objects.delete_folder(layout.proofs(run))
    await objects.delete_folder(layout.readers(run))
    await objects.delete_folder(layout.hosts(run))
