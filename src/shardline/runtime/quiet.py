"""Keeps a trouble that comes at every step from filling a log."""

import re

from shardline.runtime import clock

QUIET_SECONDS = 300.0


class Quiet:
    def __init__(self) -> None:
        self._until: dict[str, float] = {}
        """By cause. Several threads may log, so it is replaced and never changed."""

    def is_news(self, reason: str) -> bool:
        """Whether to log it. Reasons that differ only in their numbers have the same cause."""
        now, cause = clock.now(), re.sub(r"[\d\W]+", "", reason)
        quiet = {each: until for each, until in self._until.items() if now < until}
        self._until = {cause: now + QUIET_SECONDS} | quiet
        return cause not in quiet
