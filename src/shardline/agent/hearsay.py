"""What an agent believes of a leader that it knows only from an invitation.

Whoever can read the run can invite, and so can a job on a copy of it. Such a leader may fetch the host's parts, since
it could read their commit too. Nothing that it says drops a part or reaches a worker.
"""

from typing import Protocol

from msgspec.structs import replace

from shardline.format.records import Attempt
from shardline.protocol.coordinator_api import LaunchView


class Credentials(Protocol):
    """Those of the leader that a launch follows in a folder or a bucket."""

    store_id: str

    @property
    def is_proven(self) -> bool:
        """Whether the storage has named it."""

    def dismiss(self) -> None:
        """Leave an unproven one."""


def has_ended(said: LaunchView | None, attempt: Attempt) -> bool:
    """Whether that leader is done with the attempt. The host keeps its part, and tells only the next leader of it."""
    if said is None:
        return False
    return bool(said.fenced and not said.adopted) or any(each.attempt == attempt for each in said.outcomes)


def only_fetches(said: LaunchView, known: LaunchView | None, found_roster: int | None) -> LaunchView:
    """Return the view that is `known`, with only that of the leader's which has parts sealed, copied or uploaded."""
    known = known or LaunchView(0, 0, True, "", None, said.nodes, [], 0, [], False, roster=found_roster)
    statuses = {each.attempt: replace(each, outcome=None) for each in said.snapshots}
    statuses |= {each.attempt: each for each in known.snapshots if each.outcome}
    return replace(
        known,
        session=said.session,
        version=said.version,
        summons=said.summons,
        snapshots=sorted(statuses.values(), key=lambda each: each.sequence),
        mirroring=said.mirroring,
        upload=said.upload,
        fallbacks=said.fallbacks,
        tallied=said.tallied,
        wants_fingerprints=said.wants_fingerprints,
        is_urgent=said.is_urgent,
        is_being_read=said.is_being_read,
    )
