"""Which runs a run token opens."""

import hashlib
from fnmatch import fnmatchcase

import msgspec

from shardline.errors import AuthenticationError

MARK_CHARACTERS = 17


class Scope(msgspec.Struct, frozen=True, array_like=True):
    writes: tuple[str, ...] = ()
    reads: tuple[str, ...] = ()
    """Glob patterns for the names of the runs that it may save, and of those that it may only read."""

    def may_write(self, run: str) -> bool:
        return any(fnmatchcase(run, pattern) for pattern in self.writes)

    def may_read(self, run: str) -> bool:
        return any(fnmatchcase(run, pattern) for pattern in self.writes + self.reads)

    def require(self, run: str, writes: bool) -> None:
        if not self.may_read(run):
            patterns = " and ".join(map(repr, self.writes + self.reads))
            raise AuthenticationError(f"This token does not open run {run!r}. It is for {patterns}.")
        if writes and not self.may_write(run):
            raise AuthenticationError(f"This token may only read run {run!r}.")

    def own_launch(self, run: str, name: str) -> str:
        """Return the name under which it joins. As a reader it must not pass for a host of another token's launch."""
        mark = "@" + hashlib.sha256(msgspec.msgpack.encode(self)).hexdigest()[: MARK_CHARACTERS - 1]
        return name if self.may_write(run) or name.endswith(mark) else name + mark
