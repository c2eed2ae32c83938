"""The hosts of a launch that takes snapshots, as the run's record has them. A census asks these."""

import zlib
from collections.abc import Iterable, Mapping, Set
from functools import lru_cache
from typing import NamedTuple

import msgspec

from shardline.coordinator.records import rules
from shardline.format.records import Launch, Run, Unsaved
from shardline.plan.partners import choose_partners, crowded_rack


class Host(NamedTuple):
    rank: int
    """Its first."""
    address: str
    """Where its agent listens, if it does."""
    name: str
    rack: str
    folder: int
    """As in `LaunchMember.memory_folder`."""
    agent: str = ""
    """The name of its agent's key. Another process may have that address by now."""


def recorded(launch: Launch) -> tuple[Host, ...]:
    return _unpack(launch.agents)


def domains(launch: Launch) -> Mapping[int, object]:
    """By first rank, what may be lost at one stroke with no loss of a held snapshot. See plan/partners.py."""
    crowded = crowded_rack([each.rack for each in recorded(launch)])
    return {each.rank: each.rank if each.rack in ("", crowded) else each.rack for each in recorded(launch)} or {0: 0}


def with_all_holders_among(launch: Launch, ranks: Set[int]) -> list[int]:
    """The first ranks of the hosts that are among these, as are all the partners that they may have tried."""
    circles = _circles(launch.agents, launch.is_unmirrored) if ranks else ()
    return [circle[0] for circle in circles if all(each in ranks for each in circle)]


def note(run: Run, token: str, hosts: Iterable[Host], is_mirrored: bool) -> None:
    """The launches that can have no snapshot any more lose theirs, so the record stays small."""
    for launch in run.launches:
        if launch.token == token:
            launch.agents = zlib.compress(msgspec.msgpack.encode(sorted(hosts)))
            launch.is_unmirrored |= not is_mirrored
        elif not (rules.may_have_staged_work(run, launch) or rules.has_left_unsaved(run, launch)):
            launch.agents = b""


def set_drained(run: Run, token: str, lost: Unsaved | None) -> None:
    if launch := rules.find_launch(run, token):
        launch.is_drained, launch.unsaved = True, lost


def note_going_on(run: Run, token: str) -> None:
    if launch := rules.find_launch(run, token):
        launch.is_drained, launch.has_ended, launch.unsaved = False, False, None


@lru_cache(maxsize=8)
def _circles(packed: bytes, is_unmirrored: bool) -> list[list[int]]:
    hosts = _unpack(packed)
    partners = [[] for _ in hosts] if is_unmirrored else choose_partners([each.rack for each in hosts])
    return [[host.rank, *(hosts[at].rank for at in its)] for host, its in zip(hosts, partners, strict=True)]


@lru_cache(maxsize=64)
def _unpack(packed: bytes) -> tuple[Host, ...]:
    return msgspec.msgpack.decode(zlib.decompress(packed), type=tuple[Host, ...]) if packed else ()
