"""Checks the arguments of `Admin` before anything is sent.

A server hangs up on a message with a field of the wrong type, so the caller would be told that the store is
unavailable. Other slips would pass for something else: bytes for a list of steps, or "no" for True.
"""

import numbers
from collections.abc import Iterable
from typing import NoReturn

from shardline.errors import InvalidInputError
from shardline.protocol.operator_api import Deletion
from shardline.rpc.manifests import Named


def refuse(name: str, wanted: str, value: object) -> NoReturn:
    raise InvalidInputError(f"`{name}` must be {wanted}, and is {value!r}.")


def check_timeout(timeout: object, name: str = "timeout") -> float:
    if not isinstance(timeout, numbers.Real) or not float(timeout) >= 0:
        refuse(name, "a number of seconds", timeout)
    return float(timeout)


def check_flags(**flags: object) -> None:
    for name, value in flags.items():
        if not isinstance(value, bool):
            refuse(name, "True or False", value)


def check_step(step: object) -> int:
    if isinstance(step, bool) or not isinstance(step, numbers.Integral) or not -(1 << 63) <= int(step) < 1 << 63:
        refuse("step", "an integer of 64 bits", step)
    return int(step)


def check_step_if_named(step: object) -> int | None:
    return None if step is None else check_step(step)


def check_step_or_sound(step: object) -> Named:
    return "sound" if isinstance(step, str) and step == "sound" else check_step_if_named(step)


def check_steps(steps: object) -> list[int]:
    if isinstance(steps, str | bytes | bytearray | memoryview) or not isinstance(steps, Iterable):
        refuse("steps", "a list of integers", steps)
    return list(dict.fromkeys(map(check_step, steps)))


def check_consent(consent: object) -> list[Deletion]:
    if isinstance(consent, Iterable):
        deletions = list(consent)
        if all(isinstance(each, Deletion) for each in deletions):
            return deletions
    refuse("consent", "the `deletions` of a plan", consent)
