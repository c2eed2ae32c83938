"""The commands. Each prints its figures and violations, and exits with 1 if there are any."""

import contextlib
import itertools
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from history import check_snapshots, isolation
from history.check import Violation, check, check_and_count_excuses, figures, idleness, unmet_cases
from history.conductor import Conductor
from history.faults import HARDSHIPS, KINDS, LOCAL_DISKS, NEED_NAMESPACES, Faults
from history.hosted import PLACES, STORAGE, HostedFaults, HostedRoles, Storage
from history.length import Length
from history.planted import BUGS, LOW_LIMITS, copy_with, plant
from history.record import Entry, Serverless, Stuck
from history.roles import HOSTS, NODES, Roles, Supervisor, names

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)

Out = Annotated[Path, typer.Option(help="A new folder for the record and the logs.", resolve_path=True)]
Plant = Annotated[str, typer.Option("--plant", help=f"A bug to plant: {', '.join(BUGS)}.")]
Machines = Annotated[str, typer.Option(help="Ten IP addresses, with commas: the conductor, six servers, three hosts.")]

_CATALOGS = (
    "A store for each, side by side. In domains-sqlite and domains-etcd, several nodes fail together. "
    "A folder and a bucket have no servers."
)
_RECORD = "history.jsonl"


@app.command()
def run(
    out: Out,
    faults: Annotated[int, typer.Option(help="At least this many in all.")] = 1000,
    catalogs: Annotated[str, typer.Option(help=_CATALOGS)] = "sqlite,etcd," * 2 + "sqlite,etcd",
    seed: int = 1,
    kinds: Annotated[str, typer.Option(help="The kinds of fault, with commas.")] = ",".join(KINDS),
    hardships: Annotated[bool, typer.Option(help=f"Add these kinds: {', '.join(HARDSHIPS)}.")] = False,
    local_disks: Annotated[bool, typer.Option(help=f"Give the hosts one each: {', '.join(LOCAL_DISKS)}.")] = False,
    bug: Plant = "",
    namespaces: Annotated[bool, typer.Option(help="Where possible. Partitions and full disks need them.")] = True,
    low_limits: Annotated[bool, typer.Option(help="Restore in rounds, and use the leader's threads.")] = False,
    outages: Annotated[int, typer.Option(help="How many each store has, beside its other faults.")] = 0,
    outage_seconds: Annotated[float, typer.Option(min=15, help="The longest. Most are close to 15 s.")] = 900,
) -> None:
    """Run stores on this machine under random faults. With a planted bug, stop once it is caught."""
    out.mkdir(parents=True)
    _prepare_environment(bug, out, low_limits)
    os.environ["SHARDLINE_TOKEN"] = secrets.token_hex(16)
    kinds = ",".join([kinds, *HARDSHIPS]) if hardships else kinds
    kinds = ",".join([kinds, *LOCAL_DISKS]) if local_disks else kinds
    isolated = namespaces and isolation.is_possible()
    if not isolated:
        print(f"No namespaces, so none of: {', '.join(sorted(NEED_NAMESPACES))}.")
        kinds = ",".join(kind for kind in kinds.split(",") if kind not in NEED_NAMESPACES)
    folders = [out / f"{n}-{catalog}" for n, catalog in enumerate(catalogs.split(","))]
    command = [*(isolation.UNSHARE if isolated else ()), sys.executable, "-m", "history", "store"]
    arguments = [
        str(-(-faults // len(folders))),
        kinds,
        str(isolated),
        BUGS[bug].breaks if bug else "",
        str(len(folders)),
        str(outages),
        str(outage_seconds),
    ]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    stores = [
        subprocess.Popen([*command, each, str(seed * 100 + n), *arguments], start_new_session=True)
        for n, each in enumerate(folders)
    ]
    try:
        if {store.wait() for store in stores} != {0}:
            raise SystemExit("The checker itself has failed.")
    finally:
        for store in stores:
            store.kill() if isolated else store.terminate()
    judge([folder / _RECORD for folder in folders])


@app.command(hidden=True)
def store(
    folder: Path,
    seed: int,
    count: int,
    kinds: str,
    isolated: bool,
    stop_at: str,
    stores: int,
    outages: int,
    outage_seconds: float,
) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    place, disks, stack = folder.name.partition("-")[2], folder / "disks", contextlib.ExitStack()
    everyone = HOSTS if place in PLACES else names(place.endswith("etcd"), "domains" in place)
    disks.mkdir(parents=True)
    os.environ["SHARDLINE_SPILL_DIR"] = str(disks / "spill")
    walls = isolation.Isolation([*everyone, *[STORAGE] * (place in PLACES)], disks) if isolated else None
    roles = Roles(addresses := walls.addresses if walls else isolation.loopback_addresses(everyone))
    if place in PLACES:
        os.environ["SHARDLINE_ADDRESS"] = "" if walls else "lo"
        storage = Storage(place, disks / STORAGE, addresses["conductor"], stack)
        roles = HostedRoles(addresses, storage.address)
    commands = {name: [*(walls.enter(name) if walls else ()), *roles.argv(name, disks / name)] for name in everyone}
    for name in HOSTS if LOCAL_DISKS.keys() & set(kinds.split(",")) else ():
        commands[name][:0] = ["env", f"SHARDLINE_LOCAL_DIR={disks / name}", "SHARDLINE_DISK_WRITES=1000000"]
    conductor, supervisor = Conductor(roles, seed, folder / _RECORD), Supervisor(commands, folder / "logs")
    faults = (HostedFaults if place in PLACES else Faults)(roles, conductor, supervisor, walls, disks)
    if isinstance(faults, HostedFaults):
        faults.storage = storage
        conductor.note(Serverless())
        kinds, outages = ",".join(faults.kinds(kinds.split(","))), 0
    with stack, supervisor.running():
        for name in roles.named("coordinator"):
            conductor.follow(name, folder / "logs" / f"{name}.log")
        is_working, bursts, outages_done = conductor.start(), itertools.count(), 0
        length = Length(count, stores)
        while is_working and _goes_on(conductor, faults.count, length, stores, folder.name):
            is_working = faults.burst(f"{seed} {next(bursts)}", kinds.split(","))
            while is_working and outages_done < min(outages, outages * faults.count // count):
                is_working, outages_done = faults.outage(f"{seed} {outages_done}", outage_seconds), outages_done + 1
            if stop_at and any(each.promise == stop_at for each in check(conductor.history[:])):
                return
        if is_working:
            conductor.finish()
            faults.prove_rot_harmless()
            conductor.expect_quiet()
            faults.wipe_memories()
            with supervisor.down(roles.domain(NODES[seed % len(NODES)])[1] if roles.nodes else []):
                conductor.audit()
    if crashes := [each for each in supervisor.exits if each[1] < 0]:
        conductor.note(Stuck(f"these died of a signal that nobody sent: {crashes}"))
    if supervisor.exits:  # as etcd does on a full disk
        print(f"In {folder.name}, these ended by themselves and were started again: {supervisor.exits}")
    shutil.rmtree(disks, ignore_errors=True)


def _goes_on(conductor: Conductor, faults: int, length: Length, stores: int, name: str) -> bool:
    """Faults may have cut short every try at some case. Launches then aim at it, while the faults go on."""
    if faults < length.lap_ends_at:
        return True
    counts = figures(conductor.history[:])
    conductor.unmet = unmet_cases(counts, stores)
    if reasons := length.reasons_to_go_on(counts):
        print(f"After {faults} faults, {name} goes on for: {'; '.join(reasons)}", flush=True)
    return bool(reasons)


@app.command()
def machine(
    machines: Machines,
    index: Annotated[int, typer.Option(min=1, max=9, help="Which of them this is.")],
    disk: Annotated[Path, typer.Option(help="Where the data goes.")],
    out: Out,
    etcd: bool = True,
    bug: Plant = "",
) -> None:
    """Run one machine's share of a store until killed. Run it again after each power cut. Needs SHARDLINE_TOKEN."""
    _prepare_environment(bug, out)
    roles = _spread(machines, etcd)
    mine = [name for name in names(etcd) if roles.addresses[name] == machines.split(",")[index]]
    with Supervisor({name: roles.argv(name, disk / name) for name in mine}, out).running():
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        signal.pause()


@app.command()
def conduct(machines: Machines, out: Out, seconds: float = 300, etcd: bool = True, seed: int = 1) -> None:
    """Put separate machines under load while faults come from outside. Those must be over after `seconds`."""
    out.mkdir(parents=True)
    conductor = Conductor(_spread(machines, etcd), seed, out / _RECORD)
    if conductor.start():
        time.sleep(seconds)
        conductor.finish()
    judge([out / _RECORD])


@app.command()
def judge(records: list[Path]) -> None:
    """Check records again."""
    histories = [msgspec.json.Decoder(Entry).decode_lines(path.read_bytes()) for path in records]
    violations, used, seconds = list[Violation](), Counter[str](), Counter[str]()
    for path, history in zip(records, histories, strict=True):
        found, excuses = check_and_count_excuses(history)
        violations += [
            Violation(each.promise, f"{path.parent.name}: {each.detail}") for each in found + idleness(history)
        ]
        used.update(+excuses.used)
        seconds.update(excuses.seconds())
    totals = sum(map(figures, histories[1:]), figures(histories[0]))
    if len(histories) > 1:
        lacking = (name for name, least in check_snapshots.floors(totals).items() if totals[name] < least)
        violations += [Violation("works", f"all stores together: only {totals[name]} {name}") for name in lacking]
    for name, count in sorted(totals.items()):
        print(f"{count:7} {name}")
    for name in sorted(used.keys() | seconds.keys() - {"run"}):
        share = f", which held for {seconds[name] / max(seconds['run'], 1):.0%} of the run" * (name in seconds)
        print(f"{used[name]:7} excused: {name}{share}")
    for promise, details in itertools.groupby(sorted(violations), lambda each: each.promise):
        for violation in itertools.islice(details, 10):
            print(f"VIOLATED {promise}: {violation.detail}")
    commits = sum(totals[f"{sort}saves committed"] for sort in ("", "warm: ", "slips: ", "drills: ", "snapshots: "))
    print(f"{totals['faults']} faults, {commits} commits, {len(violations)} violations")
    raise typer.Exit(bool(violations))


def _spread(machines: str, etcd: bool) -> Roles:
    addresses = machines.split(",")
    places = {name: n for n, name in enumerate(["conductor", *NODES, *HOSTS])}
    places |= {"coordinator-0": 1, "coordinator-1": 2, "etcd-0": 4, "etcd-1": 5, "etcd-2": 6}
    return Roles({name: addresses[places[name]] for name in ["conductor", *names(etcd)]})


def _prepare_environment(bug: str, out: Path, low_limits: bool = False) -> None:
    if bug and low_limits:
        raise typer.BadParameter("Give either --plant or --low-limits.")
    if bug:
        plant(bug, out / "planted")
    elif low_limits:
        copy_with(LOW_LIMITS, out / "planted")
    search_path = [
        out / "planted" if bug or low_limits else "",
        Path(__file__).parent.parent,
        Path(__file__).parent.parent / "support",
        os.environ.get("PYTHONPATH", ""),
    ]
    os.environ["PYTHONPATH"] = os.pathsep.join(map(str, filter(None, search_path)))
    os.environ.update(OPENBLAS_NUM_THREADS="1", PYTHONFAULTHANDLER="1")


app()
