"""Checks the numbers that a program passes."""

import numbers

from shardline.errors import (
    InvalidInputError,
)

INT64 = range(-(1 << 63), 1 << 63)


def check_integer(name: str, value: object, allowed: range) -> int:
    if not isinstance(value, numbers.Integral) or int(value) not in allowed:
        raise InvalidInputError(f"`{name}` must be an integer from {allowed[0]} to {allowed[-1]}, and is {value!r}.")
    return int(value)


def check_if_named(name: str, value: object, allowed: range) -> int | None:
    return None if value is None else check_integer(name, value, allowed)


def check_seconds(name: str, value: object) -> float:
    if not isinstance(value, numbers.Real) or not float(value) > 0:
        raise InvalidInputError(f"`{name}` must be a positive number of seconds, and is {value!r}.")
    return min(float(value), 1e9)
