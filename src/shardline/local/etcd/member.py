"""Starts an etcd member safely, whatever has happened to its directory. rules.py says when it may, and why."""

import ctypes
import logging
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NoReturn, Self

from shardline.catalog.gateway import Gateway, encode, require_safe_version, split_url
from shardline.errors import InvalidInputError, UnavailableError
from shardline.local.etcd.beacon import run_beacon
from shardline.local.etcd.certificate import PeerTls
from shardline.local.etcd.directory import (
    TRIAL_OPTIONS,
    TRIAL_SOCKETS,
    fails_to_start,
    is_fault_of_the_disk,
    is_full,
    require_ours,
)
from shardline.local.etcd.gate import ETCD_SOCKET, WAITING_FILE, start_gate
from shardline.local.etcd.rules import RunningMember, Sighting, StartDecision, WaitingMember, decide
from shardline.local.etcd.survivor import copy_survivor
from shardline.local.etcd.wal import EMPTY, Position, read_position
from shardline.local.ports import await_free
from shardline.rpc.auth.tls import ETCD_TLS_VARIABLE, TLS_VARIABLE, etcd_tls_folder
from shardline.rpc.config import parse_address
from shardline.runtime.files import sync_directory

POLL_SECONDS = 0.05
CATCH_UP_SECONDS = 300.0
PR_SET_PDEATHSIG = 1

RETRIAL_SECONDS = 3.0
"""What kept etcd from starting may pass, as a full disk does."""

DEAD_LEARNER_SECONDS = 10.0
"""etcd takes one learner at a time. One that has not run for this long loses its place, and asks again if it lives."""

HANDOVER_SECONDS = 10.0
"""For the gate and the learner of a member that was just killed to let go of its ports."""

STATUS_SECONDS = 0.25
"""Short, because an etcd that has had no quorum since it started never answers clients."""

ETCD_OPTIONS = (
    "--pre-vote=true",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=10s",  # nothing reads history, and each change keeps a whole record in it
    # Each snapshot is a chance to trim the log in memory, which etcd lets pass for 30 s after a member has rejoined.
    "--snapshot-count=100",
    "--max-wals=2",
    "--strict-reconfig-check=false",  # it bars new members for 5 s after a start; we prove a quorum
    "--logger=zap",
)

ETCD_ENVIRONMENT = {
    "GOGC": "25",  # left to itself, Go lets the heap swing to twice what is live
    # A host with several addresses may call from any of them. As an option, this would stop an etcd that lacks it.
    "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION": "true",
}

_PROBE_KEY = encode(b"shardline-members")

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class EtcdMember:
    name: str
    client_url: str
    peer_url: str

    @classmethod
    def parse(cls, text: str) -> Self:
        name, *urls = text.split(",")
        scheme = member_scheme()
        if len(urls) != 2 or any(split_url(url)[0] != scheme for url in urls):
            raise InvalidInputError(
                f"{text!r} is not of the form NAME,{scheme}://IP:CLIENT_PORT,{scheme}://IP:PEER_PORT. "
                f"Members use https just when {TLS_VARIABLE} or {ETCD_TLS_VARIABLE} is set."
            )
        return cls(name, urls[0], f"https://{split_url(urls[1])[1]}")  # between members, TLS is always on


@dataclass(frozen=True)
class _Keys:
    """What opens the members' ports."""

    token: str
    peers: PeerTls


def member_scheme() -> str:
    return "https" if etcd_tls_folder() else "http"


def find_etcd(configured: Path | None = None) -> Path:
    """Return a safe etcd: the one configured, SHARDLINE_ETCD, the one on PATH, or the one beside Python."""
    search_path = os.pathsep.join([*os.get_exec_path(), str(Path(sys.executable).parent)])
    wanted = configured or os.environ.get("SHARDLINE_ETCD") or "etcd"
    found = shutil.which(wanted, path=search_path)
    if not found:
        raise InvalidInputError(f"Cannot find {wanted}. Put etcd on PATH, or name it in SHARDLINE_ETCD.")
    banner = subprocess.run([found, "--version"], capture_output=True, text=True, check=True).stdout
    require_safe_version(banner.splitlines()[0].split()[-1])
    return Path(found).absolute()


def is_serving(client_url: str, token: str, name: str = "") -> bool:
    """Whether the member answers a linearizable read, which takes a vote of its own and a quorum."""
    with suppress(UnavailableError), Gateway(client_url, token, member=name) as gateway:
        gateway.call("kv/range", {"key": _PROBE_KEY})
        return True
    return False


def become_member(binary: Path, data_dir: Path, name: str, members: Sequence[EtcdMember], token: str) -> NoReturn:
    """Wait until it is safe, then replace this process with etcd, so that signals to our pid reach it."""
    others = [member for member in members if member.name != name]
    if len({member.name for member in members}) != len(members) or len(others) == len(members):
        raise InvalidInputError(f"The members must have distinct names, and {name!r} must be one of them.")
    me = next(member for member in members if member.name == name)

    peer_urls = [member.peer_url for member in members]
    with suppress(OSError):  # it is met again below, where the others can be told of it
        require_ours(data_dir, peer_urls)
    await_free([parse_address(split_url(url)[1]) for url in (me.client_url, me.peer_url)], HANDOVER_SECONDS)
    workdir = start_gate(me.name, me.client_url, token, data_dir)
    keys = _Keys(token, PeerTls(token, peer_urls))

    def prepare_directory() -> None:
        require_ours(data_dir, peer_urls)
        data_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        data_dir.chmod(0o700)  # etcd insists

    while True:
        try:
            prepare_directory()
            verdict, cluster = _await_turn(binary, workdir, data_dir, me, others, keys)
            (workdir / WAITING_FILE).unlink(missing_ok=True)
            argv = _etcd_argv(binary, me, cluster, founding=verdict is StartDecision.FOUND) + keys.peers.etcd_options
            if verdict is not StartDecision.REJOIN or _earn_vote(argv, workdir, data_dir, me, others, token):
                break
        except OSError as error:
            if not (others and is_fault_of_the_disk(error, workdir)):
                raise
            _await_disk(prepare_directory, error, workdir, me, keys)
    os.chdir(workdir)
    os.execve(binary, [*argv, f"--data-dir={data_dir}"], _etcd_environment())


def _await_disk(use: Callable[[], None], error: OSError, workdir: Path, me: EtcdMember, keys: _Keys) -> None:
    """Say that our disk is the bad one until `use` succeeds. If we exited, the others would wait for us."""
    _say(f"{me.name} cannot use its directory, and keeps trying: {error}", workdir)
    with run_beacon(me.name, me.peer_url, WaitingMember(EMPTY, is_damaged=True), keys.peers.server):
        while True:
            time.sleep(RETRIAL_SECONDS)
            with suppress(OSError):
                return use()


def _say(news: str, workdir: Path, details: str = "") -> None:
    log.info("%s%s", news, details)
    with suppress(OSError):
        (workdir / WAITING_FILE).write_text(news)


def _etcd_environment() -> dict[str, str]:
    # etcd calls itself on its socket, and would ask any HTTPS_PROXY for that.
    return ETCD_ENVIRONMENT | {key: value for key, value in os.environ.items() if key.upper() != "HTTPS_PROXY"}


def _etcd_argv(binary: Path, me: EtcdMember, cluster: Sequence[EtcdMember], *, founding: bool) -> list[str]:
    return [
        str(binary),
        f"--name={me.name}",
        f"--listen-client-urls=unix://{ETCD_SOCKET}",
        f"--advertise-client-urls={me.client_url}",
        f"--listen-peer-urls={me.peer_url}",
        f"--initial-advertise-peer-urls={me.peer_url}",
        f"--initial-cluster={','.join(f'{member.name}={member.peer_url}' for member in cluster)}",
        f"--initial-cluster-state={'new' if founding else 'existing'}",
        *ETCD_OPTIONS,
    ]


def _await_turn(
    binary: Path, workdir: Path, data_dir: Path, me: EtcdMember, others: Sequence[EtcdMember], keys: _Keys
) -> tuple[StartDecision, list[EtcdMember]]:
    """Return how to start and with whom. To rejoin, we are by then enrolled as a learner with no data."""
    everyone = [me, *others]
    said = ""
    needs_trial, tried_at = bool(others), 0.0
    ran_at = {other.peer_url: time.monotonic() for other in others}
    with run_beacon(me.name, me.peer_url, _read_state(data_dir), keys.peers.server) as beacon:
        while True:
            sightings = {other.name: _sight(other, keys) for other in others}
            ran_at |= {
                each.peer_url: time.monotonic() for each in others if isinstance(sightings[each.name], RunningMember)
            }
            verdict = decide(me.name, beacon.state, sightings)
            needs_trial |= verdict is StartDecision.AWAIT_MAJORITY and time.monotonic() - tried_at > RETRIAL_SECONDS
            # A member that failed only once it was etcd would fall silent, or keep coming back to the head of the line.
            if needs_trial and beacon.state.position != EMPTY and verdict is not StartDecision.REJOIN:
                argv = [*_etcd_argv(binary, me, everyone, founding=False), *TRIAL_OPTIONS, f"--data-dir={data_dir}"]
                log.info("%s tries etcd on its directory, cut off from the others", me.name)
                with _child(argv, workdir) as trial:
                    beacon.state = replace(beacon.state, is_damaged=fails_to_start(trial, workdir))
                beacon.state = replace(beacon.state, is_full=beacon.state.is_full and is_full(data_dir))
                needs_trial, tried_at = False, time.monotonic()
                continue
            if (news := _describe(me, verdict, sightings)) != said:
                _say(said := news, workdir, f" ({beacon.state})")
            if verdict in (StartDecision.FOUND, StartDecision.RESUME):
                return verdict, everyone
            if verdict is StartDecision.COPY:
                (source,) = (each for each in others if isinstance(sightings[each.name], RunningMember))
                with suppress(UnavailableError):
                    _copy(source, data_dir, me, keys)
                beacon.state, needs_trial = _read_state(data_dir), True
            if verdict is StartDecision.REJOIN:
                for other in others:
                    with (
                        suppress(UnavailableError),
                        Gateway(other.client_url, keys.token, member=other.name) as gateway,
                    ):
                        if not _has_room_for_a_learner(gateway, ran_at):
                            break  # and our directory stays as it is meanwhile
                        _resign(gateway, data_dir, me)
                        beacon.state = _read_state(data_dir)
                        peer_urls = _add_as_learner(gateway, me, others, keys.token)
                        return verdict, [member for member in everyone if member.peer_url in peer_urls]
            time.sleep(POLL_SECONDS)


def _read_state(data_dir: Path) -> WaitingMember:
    if (position := read_position(data_dir)) == EMPTY:
        return WaitingMember(EMPTY, has_resigned=(data_dir / "learner").exists())
    return WaitingMember(position, is_full=is_full(data_dir))


def _copy(source: EtcdMember, data_dir: Path, me: EtcdMember, keys: _Keys) -> None:
    """Take the survivor's log as ours, under the ID by which it knows us as a voter."""

    def our_ids() -> list[int]:
        with Gateway(source.peer_url, keys.token, tls=keys.peers.client) as peer:
            listed = peer.get("/members")
        voters = [entry for entry in listed if not entry.get("isLearner")] if isinstance(listed, list) else []
        return [entry["id"] for entry in voters if me.peer_url in entry["peerURLs"]]

    if not (ids := our_ids()):
        return
    draft = data_dir / "shardline-copy"
    with Gateway(source.client_url, keys.token, member=source.name) as gateway:
        copy_survivor(gateway, draft, ids[0])
    if our_ids() == ids:  # an etcd that has just started lists earlier members while it replays its log
        for leftover in "learner", "member":
            shutil.rmtree(data_dir / leftover, ignore_errors=True)
        draft.rename(data_dir / "member")
        sync_directory(data_dir)


def _describe(me: EtcdMember, verdict: StartDecision, sightings: Mapping[str, Sighting]) -> str:
    if verdict is not StartDecision.AWAIT_SILENT:
        return f"{me.name}: {verdict.value}"
    silent = " and ".join(name for name, seen in sightings.items() if seen is None)
    return f"{me.name} has no word from {silent}, and is {verdict.value}"


def _sight(member: EtcdMember, keys: _Keys) -> Sighting:
    try:
        with Gateway(member.peer_url, keys.token, tls=keys.peers.client) as gateway:
            reply = gateway.get("/members")
    except UnavailableError:
        return None
    if isinstance(reply, dict):
        flags = {flag: reply.get(flag, False) for flag in ("is_damaged", "is_full", "has_resigned")}
        return WaitingMember(Position(reply["term"], reply["entry"]), **flags)
    if any(url.startswith("http:") for entry in reply or () for url in entry["peerURLs"]):
        raise InvalidInputError(
            "This etcd was founded without TLS between its members, who can no longer reach each other. "
            "Stop them all, empty their directories, start them, and run `shardline recover`."
        )
    status = _status(member, keys.token)
    return RunningMember(
        # A member publishes its client URLs through Raft before it opens to clients.
        has_served=any(entry.get("clientURLs") for entry in reply or ()),
        leads=status is not None and status.get("leader") == status["header"]["member_id"],
        voters=sum(not entry.get("isLearner") for entry in reply or ()),
    )


def _status(member: EtcdMember, token: str) -> Any | None:
    with suppress(UnavailableError), Gateway(member.client_url, token, STATUS_SECONDS, member=member.name) as gateway:
        return gateway.call("maintenance/status", {})
    return None


def _has_room_for_a_learner(gateway: Gateway, ran_at: Mapping[str, float]) -> bool:
    """Remove a learner that is dead, which is safe since it has no vote. `ran_at` has each other member's peer URL."""
    for entry in gateway.call("cluster/member/list", {})["members"]:
        if entry.get("isLearner") and (url := entry["peerURLs"][0]) in ran_at:
            if time.monotonic() - ran_at[url] < DEAD_LEARNER_SECONDS:
                return False
            log.info("Removing the learner at %s, which does not run", url)
            gateway.call("cluster/member/remove", {"ID": entry["ID"]})
    return True


def _resign(gateway: Gateway, data_dir: Path, me: EtcdMember) -> None:
    """Give up our log, which may hold less than we have acknowledged. The learner's folder stays, and shows that."""
    # A write that commits without us proves that a majority has all we ever had, and leaves their logs
    # fresher than ours: if we are interrupted below, our directory will not be the one to start.
    gateway.call("kv/put", {"key": _PROBE_KEY, "value": encode(me.name.encode())})
    scratch = data_dir / "learner"
    _clear(scratch)
    with suppress(FileNotFoundError):
        (data_dir / "member").rename(scratch)  # in one step: half of the files must never pass for a member
    scratch.mkdir(mode=0o700, exist_ok=True)
    sync_directory(data_dir)
    _clear(scratch)


def _clear(folder: Path) -> None:
    for path in folder.glob("*"):
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def _add_as_learner(gateway: Gateway, me: EtcdMember, others: Sequence[EtcdMember], token: str) -> set[str]:
    """Exchange our member ID for a new one, and return the peer URLs of the cluster that now expects us."""
    for entry in gateway.call("cluster/member/list", {})["members"]:
        if me.peer_url in entry["peerURLs"]:
            gateway.call("cluster/member/remove", {"ID": entry["ID"]})
    reply = gateway.call("cluster/member/add", {"peerURLs": [me.peer_url], "isLearner": True})
    # etcd will ask any one of them for its new ID. A linearizable read makes each apply the change first.
    for other in others:
        is_serving(other.client_url, token, other.name)
    return {entry["peerURLs"][0] for entry in reply["members"]}


def _earn_vote(
    argv: Sequence[str], workdir: Path, data_dir: Path, me: EtcdMember, others: Sequence[EtcdMember], token: str
) -> bool:
    """Catch up as a learner and get promoted. Until both are done, our directory counts as empty."""
    scratch = data_dir / "learner"
    status = _catch_up([*argv, f"--data-dir={scratch}"], workdir, scratch, me, others, token)
    if not status:
        return False
    for other in others:
        with suppress(UnavailableError), Gateway(other.client_url, token, member=other.name) as gateway:
            gateway.call("cluster/member/promote", {"ID": status["header"]["member_id"]})
            (scratch / "member").rename(data_dir / "member")
            scratch.rmdir()
            sync_directory(data_dir)
            log.info("%s has caught up, and now votes", me.name)
            return True
    return False


def _catch_up(
    argv: Sequence[str], workdir: Path, scratch: Path, me: EtcdMember, others: Sequence[EtcdMember], token: str
) -> Any | None:
    """Run a learner until it serves, and return its status."""
    deadline = time.monotonic() + CATCH_UP_SECONDS
    has_snapshot = was_restarted = False
    with ExitStack() as running:
        learner = running.enter_context(_child(argv, workdir))
        # etcd answers clients only once it has applied the log up to its own arrival.
        while not (status := _status(me, token)):
            # Without a quorum we must step aside, or the others would count on a vote that we do not have.
            has_quorum = any(is_serving(other.client_url, token, other.name) for other in others)
            if not has_quorum or learner.poll() is not None or time.monotonic() > deadline:
                return None
            # If the learner's own joining reached it in a snapshot, etcd overlooks that for 7 s. A restart is quicker.
            if has_snapshot and not was_restarted:
                running.close()
                learner, was_restarted = running.enter_context(_child(argv, workdir)), True
            has_snapshot = any(scratch.glob("member/snap/*.snap"))
            time.sleep(POLL_SECONDS)
    return status


@contextmanager
def _child(argv: Sequence[str], workdir: Path) -> Iterator[subprocess.Popen[bytes]]:
    """Run an etcd that is killed on leaving the block, or when we are."""
    prctl, parent = ctypes.CDLL(None).prctl, os.getpid()

    def die_with_parent() -> None:
        prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != parent:
            os._exit(1)

    with subprocess.Popen(argv, cwd=workdir, env=_etcd_environment(), preexec_fn=die_with_parent) as child:
        try:
            yield child
        finally:
            child.kill()
            child.wait()
            for name in (ETCD_SOCKET, *TRIAL_SOCKETS):
                (workdir / name).unlink(missing_ok=True)  # or the next etcd would find it in use
