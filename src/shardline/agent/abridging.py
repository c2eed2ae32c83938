"""Leaves out of a host's status what the leader has heard already. Whenever that is in doubt, the status is whole."""

import msgspec

from shardline.protocol.coordinator_api import HostSave, HostStatus, HostStatusReply, LaunchView


class Abridger:
    def __init__(self) -> None:
        self._session = 0
        self._heard: set[bytes] = set()
        """What the last status would have had if it had been whole. It is empty unless that status was answered."""
        self._sent: set[bytes] = set()

    def abridge(self, status: HostStatus, view: LaunchView | None) -> HostStatus:
        members = msgspec.msgpack.encode((status.members, status.address, status.has_archive))  # a summary has none
        saves = list(map(_gist_of, status.saves))
        heard, self._heard, self._sent = self._heard, set(), {members, *saves}
        is_running = bool(status.members) and all(each.epoch and not each.left for each in status.members)
        if not (is_running and members in heard and view and view.session == self._session and not view.fenced):
            return status
        news = [
            save for save, gist in zip(status.saves, saves, strict=True) if not (gist in heard and _is_kept(save, view))
        ]
        return msgspec.structs.replace(status, members=[], saves=news, abridged_for=view.session)

    def hear(self, reply: HostStatusReply) -> None:
        if not (reply.wants_whole or reply.unknown_layouts):
            self._session, self._heard = reply.session, self._sent


def _gist_of(save: HostSave) -> bytes:
    trace = None if save.report else save.host_trace
    return msgspec.msgpack.encode(
        msgspec.structs.replace(save, seconds_left=0, status=None, fingerprints=None, host_trace=trace)
    )


def _is_kept(save: HostSave, view: LaunchView) -> bool:
    """Whether it is of a whole snapshot at rest, and the leader knows as much of its outcome as this host does."""
    if save.failure or (view.upload and view.upload.attempt == save.attempt) or not (own := save.status):
        return False
    return any(each.attempt == save.attempt and own.outcome in (None, each.outcome) for each in view.snapshots)
