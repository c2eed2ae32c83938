"""The budget of a drive's writes. A day's worth may be spent at once, and it comes back evenly.

What is owed is kept in a file beside the folder, or each restart of a job would begin with a fresh day.
"""

import contextlib
import os
from pathlib import Path

from shardline.agent.save.folder import HostFolder
from shardline.runtime import clock

WRITES_A_DAY = 1.0
"""How often the drive may be filled in a day. Most are rated for at least this. See journal/parts-on-the-disk.md."""
SUFFIX = ".writes"
_DAY_SECONDS = 86_400.0
_STORED_SECONDS_MIN = _DAY_SECONDS / 100
"""Less is not worth a file that would stay behind."""


class Wear:
    def __init__(self, folder: HostFolder | None) -> None:
        self.writes_a_day = WRITES_A_DAY
        self._path = folder.path.with_name(folder.path.name + SUFFIX) if folder else None
        self._paid_at = clock.now()

    @property
    def is_spent(self) -> bool:
        return not self.writes_a_day or self._seconds_owed() >= _DAY_SECONDS

    def add(self, size: int, drive_bytes: int) -> None:
        """What cannot wait, as on notice, is written though the budget is spent. It is owed all the same."""
        seconds = _DAY_SECONDS * size / (self.writes_a_day * drive_bytes) if self.writes_a_day and drive_bytes else 0
        self._paid_at = clock.now() + self._seconds_owed() + seconds

    def load(self) -> None:
        """This and `store` wait for the disk. No wrong clock makes the debt larger than it was when it was stored."""
        with contextlib.suppress(OSError, ValueError):
            if self._path and self._path.lstat().st_uid == os.geteuid():
                paid_at, *owed_then = map(int, self._path.read_text().split())
                owed = min(by_the_date := paid_at - clock.calendar_time(), *owed_then, 2 * _DAY_SECONDS)
                self._paid_at = max(self._paid_at, clock.now() + owed)
                if owed < by_the_date:  # Otherwise each later agent would owe as much again.
                    self.store()

    def store(self) -> None:
        with contextlib.suppress(OSError):
            if self._path and (owed := self._seconds_owed()) >= _STORED_SECONDS_MIN:
                self._path.unlink(missing_ok=True)
                with open(os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
                    file.write(f"{int(clock.calendar_time() + owed)} {int(owed)}")

    def _seconds_owed(self) -> float:
        return max(self._paid_at - clock.now(), 0)


def remove_if_paid(path: Path) -> None:
    """Such a file then tells no agent anything, whichever has written it."""
    with contextlib.suppress(OSError, ValueError):
        is_ours = path.lstat().st_uid == os.geteuid() and path.is_file()
        if is_ours and int(path.read_text().partition(" ")[0]) < clock.calendar_time():
            path.unlink()
