"""Sizes as people write them."""

import re

from shardline.errors import InvalidInputError

_SIZE = re.compile(r"(\d+(?:\.\d+)?) ?(?:([KMGT])(i?))?B?", re.IGNORECASE | re.ASCII)


def bytes_of(text: str, what: str = "A size") -> int:
    """`64G` is 64 GB, as in Kubernetes. Slurm means 7% more by it, so a budget that is copied from there still fits."""
    if not (match := _SIZE.fullmatch(text)):
        raise InvalidInputError(f"{what} is like 500MB or 2GiB, not {text!r}.")
    number, letter, is_binary = match.groups()
    unit = (1024 if is_binary else 1000) ** ("KMGT".index(letter.upper()) + 1) if letter else 1
    return int(min(float(number) * unit, 1 << 62))
