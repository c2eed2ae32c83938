"""Sizes as people write them."""

import re

from shardline.errors import InvalidInputError

_UNITS = {"": 1, "kB": 10**3} | {
    f"{letter}{suffix}": base**power
    for power, letter in enumerate("KMGT", 1)
    for suffix, base in (("B", 1000), ("iB", 1024))
}


def bytes_of(text: str, what: str = "A size") -> int:
    if not (match := re.fullmatch(r"(\d+(?:\.\d+)?) ?(kB|[KMGT]i?B|)", text)):
        raise InvalidInputError(f"{what} is like 500MB or 2GiB, not {text!r}.")
    return int(min(float(match[1]) * _UNITS[match[2]], 1 << 62))
