"""Tells a program that is crashing from one that is ending, so that `close` knows whether to wait for its last save."""

import atexit
import contextlib
import dis
import logging
import math
import os
import sys
import threading
from collections.abc import Iterator
from typing import Any

_FIRST_SEEN = "_shardline_first_seen"
"""Set on the exception itself. Holding on to the exception would keep its frames alive, and all of their tensors."""
_LEAVES_UNCAUGHT = "RAISE", "RERAISE", "RETURN"
"""A `return` in the block comes after the end of the handling. One that comes first shows that it is no such block."""

_failed_at_exit: list[int] = []
_has_had_its_turn = False
"""Whether `atexit` has called `_exit_with_an_error`."""


def exception_on_its_way() -> BaseException | None:
    """Return the exception that may yet end the program or, under `atexit`, the one that has ended the main thread."""
    if (error := sys.exception()) is not None:
        return None if _is_caught_for_good(error) else error
    return None if threading.main_thread().is_alive() else _uncaught()


def note_exceptions_in_progress(now: float) -> None:
    """A save is beginning. If that is in an `except` or a `finally`, note that the exception came first."""
    for error in _with_contexts(sys.exception() or _uncaught()):
        vars(error).setdefault(_FIRST_SEEN, now)


def is_crash(error: BaseException | None, last_save_began: float) -> bool:
    """Any exception is a crash, except `sys.exit(0)` and one after which the program began a save."""
    if error is None or (isinstance(error, SystemExit) and error.code in (None, 0)):
        return False
    return bool(vars(error).get(_FIRST_SEEN, math.inf) > last_save_began)


def note_failed_close(error: BaseException) -> None:
    """If the error leaves an exit function uncaught, Python only gives it to `unraisablehook`, and exits with 0."""
    if threading.main_thread().is_alive():
        return
    earlier = sys.unraisablehook

    def hook(unraisable: Any) -> None:
        if any(each is error for each in _with_contexts(unraisable.exc_value)):
            _failed_at_exit.append(os.getpid())
        earlier(unraisable)
        if _has_had_its_turn:  # The program registered its function before it imported the library.
            _exit_with_an_error()

    sys.unraisablehook = hook


@atexit.register
def _exit_with_an_error() -> None:
    """This runs after all that the program has registered since it imported the library."""
    global _has_had_its_turn
    _has_had_its_turn = True
    if os.getpid() in _failed_at_exit:
        logging.shutdown()
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(Exception):
                stream.flush()
        os._exit(1)


def _is_caught_for_good(error: BaseException) -> bool:
    """Whether the block that handles the exception has no `raise` ahead of it, as a `finally` or a `with` always has.

    A block that cannot end but by `sys.exit(1)` has not caught it for good either.
    Python says only that an exception is being handled, so this follows the block's instructions to its end.
    """
    if (traceback := error.__traceback__) is None:
        return False
    frame = traceback.tb_frame
    instructions = list(dis.get_instructions(frame.f_code))
    positions = {each.offset: position for position, each in enumerate(instructions)}
    ahead, seen = [sum(offset <= frame.f_lasti for offset in positions)], set[int]()
    can_end_well = False
    while ahead:
        if (position := ahead.pop()) in seen:
            continue
        seen.add(position)
        if position == len(instructions) or (each := instructions[position]).opname.startswith(_LEAVES_UNCAUGHT):
            return False
        if _exits_with_an_error(instructions[position : position + 4]):
            continue
        can_end_well |= each.opname == "POP_EXCEPT"
        if each.opcode in dis.hasjrel:
            ahead.append(positions[each.argval])
        if each.opname != "POP_EXCEPT" and not each.opname.startswith(("JUMP_FORWARD", "JUMP_BACKWARD")):
            ahead.append(position + 1)
    return can_end_well


def _exits_with_an_error(instructions: list[dis.Instruction]) -> bool:
    """Whether these call a function named `exit` with 1. Another code may ask for a requeue."""
    match [each for each in instructions if each.opname != "PUSH_NULL"]:
        case [function, code, call, *_] if function.argval in ("exit", "_exit") and "CALL" in call.opname:
            is_named = function.opname in ("LOAD_ATTR", "LOAD_METHOD", "LOAD_GLOBAL", "LOAD_NAME")
            return is_named and code.opname in ("LOAD_CONST", "LOAD_SMALL_INT") and code.argval == 1
    return False


def _with_contexts(error: BaseException | None) -> Iterator[BaseException]:
    seen = set()
    while error is not None and id(error) not in seen:
        seen.add(id(error))
        yield error
        error = error.__context__


def _uncaught() -> BaseException | None:
    return getattr(sys, "last_value", None)
