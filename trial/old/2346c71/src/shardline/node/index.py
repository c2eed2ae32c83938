"""What a node knows of the saves on its disk, and how it tells the leader a page at a time.

The index lives in memory only, and all of it comes from listing folders. Every change to it gets the next number, so a
leader need only say up to which number it has heard. No call does work for every save: a fixed number of folders are
checked for changes from outside, in turn, and the changed ones are listed for a fixed time.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from shardline.format.records import SaveId
from shardline.node.filesystem import SHORTAGES, FileSystem, skipping_damage
from shardline.protocol.listing import as_damaged
from shardline.protocol.node_api import Cursor, Page, SaveListing
from shardline.runtime import clock

PAGE_SAVES = 64
"""The most changes in a page, and how many folders are checked for each page."""
_PAGE_BYTES = 1 << 20
_LISTING_SECONDS = 0.2
"""For each page. The leader takes a node that is silent for 3 s to be down."""
_AUDIT_SECONDS = 10.0
"""This often, one save is listed although its folder looks unchanged. That finds files which have been cut short."""


class _Change(NamedTuple):
    number: int
    holding: bytes | None
    """None if the save's folder has gone."""


class SaveIndex:
    def __init__(self, root: Path, files: FileSystem, list_save: Callable[[SaveId], bytes], page_saves: int) -> None:
        self._root = root
        self._files = files
        self._list_save = list_save
        self._page_saves = page_saves
        self._lock = clock.lock()
        self._id = clock.new_id()
        self._changes: dict[SaveId, _Change] = {}
        """The last change of each save, in order of number."""
        self._last_number = self._last_forgotten = 0
        self._gone: dict[SaveId, int] = {}
        self._stale: set[SaveId] = set()
        self._run_times: dict[str, int | None] = {}
        self._save_times: dict[SaveId, int] = {}
        """When each folder had last changed before it was listed."""
        self._to_check: list[SaveId] = []
        self._to_audit: list[SaveId] = []
        self._audited_at = clock.now()

    def mark_changed(self, save: SaveId) -> None:
        """This does not block. A folder's mtime is too coarse to show the node's own changes."""
        self._stale.add(save)

    def has(self, save: SaveId) -> bool:
        """Whether the save had a folder when it was last listed."""
        return save in self._save_times

    def page(self, cursor: Cursor | None, uploading: Collection[SaveId], wanted: Collection[SaveId]) -> Page:
        """Return the changes after the cursor. `PollNode` says what the arguments mean."""
        with self._lock:
            self._find_changes(wanted)
            is_listed = self._list_changed(uploading, wanted)
            if not (cursor and cursor.index_id == self._id and max(cursor.heard, cursor.began) >= self._last_forgotten):
                cursor = Cursor(self._id, self._last_number, 0)
            self._forget_gone(cursor.heard)
            news = list(takewhile(lambda each: each[1].number > cursor.heard, reversed(self._changes.items())))
            holdings = {save: self._holding(save) for save in (*uploading, *wanted)}
            heard, room = cursor.heard, _PAGE_BYTES
            for save, change in news[::-1][: self._page_saves]:
                if room > 0:
                    holdings[save], heard, room = change.holding, change.number, room - len(change.holding or b"")
            return Page(
                [SaveListing(*each) for each in holdings.items()],
                Cursor(self._id, cursor.began, heard),
                is_first=cursor.heard == 0,
                is_last=is_listed and (not news or heard == news[0][1].number),
            )

    def _find_changes(self, wanted: Collection[SaveId]) -> None:
        if clock.now() - self._audited_at > _AUDIT_SECONDS:
            self._audited_at, self._run_times = clock.now(), dict.fromkeys(self._run_times, -1)
            self._to_audit = self._to_audit or list(self._save_times)
            self._stale.update(_take(self._to_audit, 1))
        changed = {}
        for run in sorted({*self._run_times, *self._files.entries(self._root)}):
            with skipping_damage():  # the run's saves are still checked in their turn
                if (time := self._changed_at(run)) != self._run_times.get(run):
                    changed[run] = time, saves_of(self._files, self._root, run)
        if changed:
            known = {save for save in self._save_times if save.run in changed}
            self._stale.update(known ^ {save for _, saves in changed.values() for save in saves})
        for run, (time, _) in changed.items():
            self._run_times[run] = time
            if time is None:
                del self._run_times[run]
        self._to_check = self._to_check or list(self._save_times)
        for save in (*wanted, *_take(self._to_check, self._page_saves)):
            with contextlib.suppress(OSError):  # listing it will then deal with that
                if self._changed_at(f"{save.run}/{save.serial}") == self._save_times.get(save):
                    continue
            self._stale.add(save)

    def _list_changed(self, uploading: Collection[SaveId], wanted: Collection[SaveId]) -> bool:
        """Return whether there was time for all."""
        stop, stale = clock.now() + _LISTING_SECONDS, self._stale.copy()
        for save in filter(stale.__contains__, wanted):
            self._list(save)
        for save in uploading:  # it stays stale, but a drain must know that it is here
            with skipping_damage():
                if self._holding(save) is None and self._changed_at(f"{save.run}/{save.serial}") is not None:
                    self._record(save, b"")
                    self._stale.add(save)
        for number, save in enumerate(newest_first(stale - {*uploading, *wanted})):
            if number and clock.now() > stop:
                return False
            self._list(save)
        return True

    def _list(self, save: SaveId) -> None:
        self._stale.discard(save)  # first, so that a change during the listing marks it again
        try:
            if (time := self._changed_at(f"{save.run}/{save.serial}")) is None:
                self._save_times.pop(save, None)
                self._record(save, None)
            else:
                self._record(save, self._list_save(save))
                self._save_times[save] = time
        except OSError as error:
            if error.errno in SHORTAGES:
                self._stale.add(save)
                raise
            # The folder's own blocks are damaged. No time matches this one, so it is tried again in its turn.
            self._record(save, as_damaged(self._holding(save) or b""))
            self._save_times[save] = -1

    def _record(self, save: SaveId, holding: bytes | None) -> None:
        if holding != self._holding(save):
            self._last_number += 1
            self._changes.pop(save, None)
            self._changes[save] = _Change(self._last_number, holding)
            self._gone.pop(save, None)
            if holding is None:
                self._gone[save] = self._last_number

    def _forget_gone(self, heard: int) -> None:
        """Forget the deletions that the caller has heard of. A leader that has not must then list everything again."""
        for save, number in list(takewhile(lambda each: each[1] <= heard, self._gone.items())):
            del self._gone[save], self._changes[save]
            self._last_forgotten = number

    def _holding(self, save: SaveId) -> bytes | None:
        return self._changes[save].holding if save in self._changes else None

    def _changed_at(self, name: str) -> int | None:
        try:
            return self._files.changed_at(f"{self._root}/{name}")
        except (FileNotFoundError, NotADirectoryError):
            return None


def saves_of(files: FileSystem, root: Path, run: str) -> list[SaveId]:
    saves = []
    for serial in files.entries(root / run):
        with contextlib.suppress(ValueError):
            saves.append(SaveId(run, int(serial)))
    return saves


def newest_first(saves: Iterable[SaveId]) -> list[SaveId]:
    """Each run's newest, then each run's second, and so on."""
    counts, ranks = Counter[str](), {}
    for save in sorted(saves, key=lambda save: (-save.serial, save.run)):
        counts[save.run] += 1
        ranks[save] = counts[save.run]
    return sorted(ranks, key=ranks.__getitem__)


def _take(saves: list[SaveId], count: int) -> list[SaveId]:
    return [saves.pop() for _ in range(min(count, len(saves)))]
