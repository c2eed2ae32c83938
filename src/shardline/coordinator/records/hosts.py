"""Where the agents of a launch that takes snapshots listen, as the run's record has it."""

import zlib
from collections.abc import Collection, Set
from functools import lru_cache

from shardline.coordinator.records import rules
from shardline.format.records import Launch, Run, Unsaved
from shardline.protocol.coordinator_api import LaunchMember


def recorded(launch: Launch) -> frozenset[str]:
    return _unpack(launch.hosts)


def note(run: Run, token: str, addresses: Set[str], members: Collection[LaunchMember] = ()) -> None:
    """The launches that can have no snapshot any more lose theirs, so the record stays small."""
    for launch in run.launches:
        if launch.token == token:
            launch.hosts = zlib.compress("\n".join(sorted(addresses)).encode()) if addresses else b""
            # For the ranks that this leader has not heard, what an earlier one has recorded still holds.
            is_rest_alike = len(members) == launch.world_size or launch.dies_with_agents
            launch.dies_with_agents = is_rest_alike and all(each.lacks_files for each in members)
            launch.is_unmirrored |= not all(each.mirror for each in members)
        elif not (rules.may_have_staged_work(run, launch) or rules.has_left_unsaved(run, launch)):
            launch.hosts = b""


def note_memory_folder(run: Run, token: str) -> None:
    if launch := rules.find_launch(run, token):
        launch.dies_with_agents = False


def set_drained(run: Run, token: str) -> None:
    if launch := rules.find_launch(run, token):
        launch.is_drained = True


def note_going_on(run: Run, token: str) -> None:
    if launch := rules.find_launch(run, token):
        launch.is_drained, launch.has_ended, launch.unsaved = False, False, None


def set_unsaved(run: Run, token: str, unsaved: Unsaved | None) -> None:
    if launch := rules.find_launch(run, token):
        launch.unsaved = unsaved


@lru_cache(maxsize=64)
def _unpack(packed: bytes) -> frozenset[str]:
    return frozenset(zlib.decompress(packed).decode().split("\n") if packed else ())
