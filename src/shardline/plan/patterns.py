"""Options that name tensors by glob patterns."""

import fnmatch
import re
from collections.abc import Iterable

from shardline.errors import InvalidInputError


class Patterns:
    def __init__(self, option: str, patterns: Iterable[str]) -> None:
        # A bare string would pass for a list of its characters, and a "*" among those names every tensor.
        is_list = isinstance(patterns, Iterable) and not isinstance(patterns, str | bytes)
        listed = list(patterns) if is_list else []
        if not is_list or not all(isinstance(each, str) for each in listed):
            raise InvalidInputError(
                f"`{option}` must be a list of glob patterns, such as ['*.running_mean'], and is {patterns!r}."
            )
        self._names = set(listed)
        self._globs = [re.compile(fnmatch.translate(each)) for each in self._names]

    @property
    def listed(self) -> tuple[str, ...]:
        return tuple(sorted(self._names))

    def __bool__(self) -> bool:
        return bool(self._names)

    def __contains__(self, name: object) -> bool:
        """A pattern also matches the name that equals it, even if it has brackets."""
        return name in self._names or any(glob.match(str(name)) for glob in self._globs)
