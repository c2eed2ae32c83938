"""Lets a leader cancel the deletions of duplicates that any leader has planned, even if the disk takes no writes."""

import contextlib
from collections.abc import Iterator

from shardline.errors import RefusedError


class DropTicket:
    """It has no lock, since a deletion may hang. Each side writes before it reads, so at least one sees the other."""

    def __init__(self, number: int) -> None:
        self.number = number
        self._is_in_use = False

    @contextlib.contextmanager
    def using(self, number: int) -> Iterator[None]:
        """For the thread that deletes, of which there is one at a time."""
        self._is_in_use = True
        try:
            if number != self.number:
                raise RefusedError("A node keeps its copy of a fragment, since a restart or a drain came in between.")
            yield
        finally:
            self._is_in_use = False

    def cancel(self) -> None:
        self.number += 1
        if self._is_in_use:
            raise RefusedError("The node is in the middle of deleting a duplicate.")
