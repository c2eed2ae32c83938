"""An agent's process, from its settings to its end."""

import asyncio
import contextlib
import logging
import math
import os
import signal
import socket
import sys
import tempfile
from pathlib import Path

import msgspec

from shardline.agent.context import address_for_peers, listen_for_peers
from shardline.agent.key_loans import KeyLoans
from shardline.agent.save import freeing
from shardline.agent.save.folder import HostFolder
from shardline.agent.save.keeping import former_ports
from shardline.agent.save.room import Folders
from shardline.agent.save.strays import Strays
from shardline.agent.save.wear import WRITES_A_DAY
from shardline.agent.server import Agent, claim_host
from shardline.agent.terms import Terms
from shardline.copying.archive import Archive
from shardline.daemon.serving import LogFormat, begin_logging, run_server
from shardline.errors import InvalidInputError, ShardlineError, UnavailableError
from shardline.hosting.network import LOOPBACK, Moves
from shardline.hosting.offices import Offices
from shardline.objects.address import has_servers, is_folder
from shardline.objects.interface import Objects
from shardline.objects.opening import open_objects
from shardline.protocol.agent_api import ArchiveSettings
from shardline.rpc.config import check_store, parse_address
from shardline.rpc.host_address import folder_name, folder_test
from shardline.rpc.host_channel import LISTENER_VARIABLE
from shardline.rpc.host_settings import settings_in
from shardline.rpc.host_token import AGENT_TOKEN_VARIABLE, host_token, take_access_variables, token_of_folder_now
from shardline.rpc.metrics import Metric
from shardline.rpc.racks import named_rack
from shardline.rpc.server import listen
from shardline.runtime.memory import keep_buffers_within
from shardline.runtime.sizes import bytes_of
from shardline.runtime.supervisor import END_IS_NEAR, name_for_the_roll

_SHARED_MEMORY, _OFF = Path("/dev/shm"), Path("off")
_LOOK_SECONDS = 2.0


VARIABLES = {
    "idle_seconds": "SHARDLINE_AGENT_IDLE_SECONDS",
    "peer_ports": "SHARDLINE_PEER_PORTS",
    "warm": "SHARDLINE_WARM",
    "memory_dir": "SHARDLINE_MEMORY_DIR",
    "spill_dir": "SHARDLINE_SPILL_DIR",
    "local_dir": "SHARDLINE_LOCAL_DIR",
    "disk_writes": "SHARDLINE_DISK_WRITES",
    "memory_budget": "SHARDLINE_MEMORY_BUDGET",
    "metrics": "SHARDLINE_AGENT_METRICS",
    "log_format": "SHARDLINE_LOG_FORMAT",
}


class Settings(msgspec.Struct, frozen=True):
    """The options of `shardline agent` that `VARIABLES` can give too."""

    idle_seconds: float = 300
    peer_ports: str = "0"
    warm: bool = True
    memory_dir: str | None = None
    spill_dir: str | None = None
    metrics: str | None = None
    log_format: LogFormat = LogFormat.TEXT
    local_dir: str | None = None
    disk_writes: float = WRITES_A_DAY
    memory_budget: str | None = None


def run_for_workers(store: str, host: str) -> None:
    """Return only if a variable needs the command line's parser, which knows more spellings and explains mistakes."""
    given = {name: value for name, variable in VARIABLES.items() if (value := os.environ.get(variable))}
    try:
        settings = msgspec.convert(given, Settings, strict=False)
    except msgspec.ValidationError:
        return
    try:
        run_agent(store, host, settings)
    except (ShardlineError, OSError) as error:
        sys.exit(f"shardline: {error}")
    sys.exit()


def run_agent(store: str, host: str, settings: Settings, rack: str | None = None, stay: bool = False) -> None:
    begin_logging(settings.log_format)
    peer_ports, memory_dir, spill_dir = settings.peer_ports, _path(settings.memory_dir), _path(settings.spill_dir)
    token = host_token(store := check_store(store), is_agent=True)
    rack = named_rack(rack)
    if not settings.disk_writes >= 0:
        raise InvalidInputError(f"SHARDLINE_DISK_WRITES must be 0 or more, and is {settings.disk_writes}.")
    place = folder_name(store, host, token)
    budget = bytes_of(settings.memory_budget, VARIABLES["memory_budget"]) if settings.memory_budget else math.inf
    local = _local_folder(store, token, _path(settings.local_dir))
    folders = _folders(place, None if memory_dir == _OFF else memory_dir, spill_dir)
    folders = folders._replace(spill=local if local and not spill_dir else folders.spill, local=local)
    if stay and memory_dir is None:
        folders = folders._replace(memory=HostFolder(_SHARED_MEMORY / place, is_optional=True))
    strays = Strays(
        [each for each in (folders.local, folders.spill) if each], folder_test(store, token), folders.memory
    )
    terms = _terms(settings, folders)
    listener, peer_listener = claim_host(store, host, token, is_service=stay), None
    former = former_ports(folders.of_this_host)  # the leader asks there before it gives a held snapshot up
    if peer_ports != "off":
        try:
            peer_listener = listen_for_peers(store, peer_ports, former)
        except UnavailableError as error:  # saves and restores work without peers
            logging.warning("This host cannot mirror snapshots or share blocks yet, and will keep trying. %s", error)
    variables, is_bucket = take_access_variables(store), not (has_servers(store) or is_folder(store))
    key_loans = KeyLoans(store, variables, place) if is_bucket else None
    offices = _offices(store, host, peer_ports, key_loans.objects if key_loans else None)
    freeing.start()
    role = Agent(store, token, peer_listener, settings.warm, host, folders, offices, _open_archive)
    role.rack, role.key_loans, role.process = rack, key_loans, name_for_the_roll()
    role.terms, role.wear.writes_a_day = terms, settings.disk_writes
    role.limit_memory(budget, is_bucket)
    role.tell_of_commits(strays.note_commit)
    keep_buffers_within(role.left_for_buffers)
    moves = Moves(lambda: address_for_peers(store), has_servers(store))

    async def has_moved_from(address: str) -> bool:
        return await asyncio.to_thread(moves.is_outdated, parse_address(address)[0])

    if peer_ports != "off":
        role.follow_address(lambda: listen_for_peers(store, peer_ports, former), has_moved_from)
        if offices:
            offices.is_outdated = has_moved_from

    async def run() -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, role.stop)
        asyncio.get_running_loop().add_signal_handler(END_IS_NEAR, role.expect_the_end)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())  # the worker that has started it may block signals
        chores = [asyncio.create_task(strays.keep_sweeping(role.names_in_folders))]
        if stay and is_folder(store) and not os.environ.get(AGENT_TOKEN_VARIABLE):
            chores.append(asyncio.create_task(_follow_the_folder(role, store, token)))
        await role.run(listener, settings.idle_seconds, stay)
        for chore in chores:
            chore.cancel()

    def describe() -> list[Metric]:
        return [*role.metrics(), *(offices.metrics() if offices else ())]

    run_server(run, settings.metrics, describe, waits_for_port=True)
    if role.is_out_of_time:
        raise UnavailableError("The agent has stopped before the saves and snapshots of its host were committed.")


def _terms(settings: Settings, folders: Folders) -> Terms:
    in_force = {variable: getattr(settings, name) for name, variable in VARIABLES.items()}
    for name, folder in ("memory_dir", folders.memory), ("spill_dir", folders.spill):
        in_force[VARIABLES[name]] = folder.path.parent if folder else _OFF
    is_a_job_s = bool(os.environ.get(LISTENER_VARIABLE))
    return Terms(settings_in({**os.environ, **in_force}), settings_in(os.environ) if is_a_job_s else None)


async def _follow_the_folder(role: Agent, store: str, first_token: str) -> None:
    """A service may start before the store is mounted. The workers that have an earlier token keep their agent."""
    tokens = {first_token}
    while True:
        await asyncio.sleep(_LOOK_SECONDS)
        with contextlib.suppress(ShardlineError):
            if (token := await asyncio.to_thread(token_of_folder_now, store)) and token not in tokens:
                logging.info("Another folder is at %s now, and its workers are served too", store)
                tokens.add(token)
                role.serve_too(token)


def _path(text: str | None) -> Path | None:
    return Path(text) if text else None


def _offices(store: str, host: str, peer_ports: str, bucket: Objects | None) -> Offices | None:
    if has_servers(store):
        return None
    from shardline.coordinator.run.coordinator import RunCoordinator  # an agent of servers starts sooner without it

    def listen_for(is_private: bool) -> socket.socket:
        return listen(f"{LOOPBACK}:0") if is_private or peer_ports == "off" else listen_for_peers(store, peer_ports)

    return Offices(bucket or open_objects(store), host, listen_for, RunCoordinator)


def _open_archive(settings: ArchiveSettings) -> Archive:
    from shardline.admin.archive import StoreAsArchive  # most agents start sooner without it

    return StoreAsArchive(settings)


def _local_folder(store: str, token: str, root: Path | None) -> HostFolder | None:
    """Its name leaves the host out, since a new pod on the same disk may have another. A sick disk stops no agent."""
    if root and not root.is_absolute():
        raise InvalidInputError(f"SHARDLINE_LOCAL_DIR must be an absolute path, and is {str(root)!r}.")
    return HostFolder(root / folder_name(store, "local", token)) if root else None


def _folders(name: str, memory_dir: Path | None, spill_dir: Path | None) -> Folders:
    """A folder that was named must be usable from the start. The default one is left alone until it is needed."""
    for variable, root in ("SHARDLINE_MEMORY_DIR", memory_dir), ("SHARDLINE_SPILL_DIR", spill_dir):
        if root and not root.is_absolute():  # an agent that a worker starts has another working folder
            raise InvalidInputError(f"{variable} must be an absolute path, and is {str(root)!r}.")
        try:
            if root:
                HostFolder(root / name).make()
        except OSError as error:
            raise InvalidInputError(f"{variable} cannot be used: {error.strerror}: {error.filename}.") from None
    with contextlib.suppress(FileNotFoundError):  # as in a container whose file systems are all read-only
        spill_dir = spill_dir or Path(tempfile.gettempdir())
    return Folders(*(HostFolder(root / name) if root else None for root in (memory_dir, spill_dir)))
