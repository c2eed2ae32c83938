"""Measures what a pickle would build, before anything is built.

Python hashes tuples, and frees deques and arrays of objects, by recursion in C. So a deep nest crashes the process,
even if it is refused once it exists. A tuple that has one tuple twice, and so on fifty times, takes for ever to hash.
"""

import contextlib
import copyreg
import pickle
import pickletools
from collections import defaultdict

DEPTH_MAX = 2000
"""Python's own pickler gives up well before this, and a stack of 1 MiB has room for several times as much."""
_VISITS_MAX, _VISITS_PER_STEP = 10**9, 100
_FLAT = 0
"""The number of every object that holds no other: a number, a string, a class or a function."""

_LENGTH_BYTES = {
    pickletools.TAKEN_FROM_ARGUMENT1: 1,
    pickletools.TAKEN_FROM_ARGUMENT4: 4,
    pickletools.TAKEN_FROM_ARGUMENT4U: 4,
    pickletools.TAKEN_FROM_ARGUMENT8U: 8,
}
_EFFECTS = {
    "name": "GLOBAL STACK_GLOBAL INST",
    "look up": "EXT1 EXT2 EXT4",
    "frame": "FRAME",
    "change": "APPEND APPENDS SETITEM SETITEMS ADDITEMS BUILD",
    "make": "EMPTY_LIST EMPTY_DICT EMPTY_SET",
    "put": "MEMOIZE PUT BINPUT LONG_BINPUT",
    "get": "GET BINGET LONG_BINGET",
    "mark": "MARK",
    "copy": "DUP",
    "pop": "POP",
    "stop": "STOP",
}


def _describe(opcode: pickletools.OpcodeInfo) -> tuple[str, int, int | None]:
    """Return its effect, the size of its argument, and how many objects it takes, or None for all down to a mark."""
    usual = "drop" if not opcode.stack_after else "make" if opcode.stack_before else "flat"
    effect = next((effect for effect, names in _EFFECTS.items() if opcode.name in names.split()), usual)
    count = None if pickletools.markobject in opcode.stack_before else len(opcode.stack_before) - (effect == "change")
    return effect, opcode.arg.n if opcode.arg else 0, count


_OPCODES = {ord(opcode.code): _describe(opcode) for opcode in pickletools.opcodes}


class Outline:
    """Which object of a pickle holds which. What a call returns is taken to hold all its arguments.

    Making one raises UnpicklingError for a pickle that is dangerous in its shape. One that is only malformed is
    followed up to the place where any unpickler fails, and may be no pickle at all.
    """

    def __init__(self, data: bytes, start: int = 0) -> None:
        self.may_run_code = False
        """Whether it asks for a class or a function. A frame can hide that, from all but an unpickler of files."""
        self._data, self._steps = data, 0
        self._items: list[list[int]] = [[]]
        """By each object's number, the numbers of those that it holds."""
        with contextlib.suppress(LookupError, ValueError):
            self._follow(start)
        self._measure()

    def _follow(self, place: int) -> None:
        data, items = self._data, self._items
        stack, below_marks, memo = list[int](), list[list[int]](), dict[int, int]()
        while True:
            effect, size, count = _OPCODES[data[place]]
            start, place = place + 1, place + 1 + size if size >= 0 else self._end_of_argument(place, size)
            self._steps += 1
            if effect == "flat":
                stack.append(_FLAT)
            elif effect == "put":
                held, index = stack[-1], _index(data[start:place], size) if size else len(memo)
                if index > len(data) + 256:  # The fast unpickler takes memory for all the numbers below it.
                    raise pickle.UnpicklingError("it has an impossible number for an object")
                memo[index] = held
            elif effect == "get":
                stack.append(memo[_index(data[start:place], size)])
            elif effect == "mark":
                below_marks.append(stack)
                stack = []
            elif effect == "copy":
                stack.append(stack[-1])
            elif effect == "frame":
                self.may_run_code |= int.from_bytes(data[start:place], "little") <= len(data)
            elif effect == "stop" or (effect == "look up" and not vars(copyreg)["_inverted_registry"]):
                return
            else:
                if count is None or (effect == "pop" and not stack):
                    taken, stack = stack, below_marks.pop()
                else:
                    taken = [stack.pop() for _ in range(count)]
                if effect == "change":
                    if stack[-1] != _FLAT:
                        items[stack[-1]] += taken
                    elif self.may_run_code:
                        raise pickle.UnpicklingError("it changes a class, a function or a constant")
                elif effect in ("name", "look up") and count is not None:
                    self.may_run_code = True
                    stack.append(_FLAT)
                elif effect in ("make", "name"):
                    self.may_run_code |= effect == "name"
                    stack.append(len(items))
                    items.append(taken)

    def _end_of_argument(self, place: int, size: int) -> int:
        """Numbers and strings are not parsed, since unpicklers differ in which they accept."""
        data, start = self._data, place + 1
        if size != pickletools.UP_TO_NEWLINE:
            end = start + _LENGTH_BYTES[size]
            return end + int.from_bytes(data[start:end], "little")
        end = data.index(b"\n", start) + 1
        if data[place:start] in (pickle.GLOBAL, pickle.INST):
            end = data.index(b"\n", end) + 1
            data[start:end].decode()
        return end

    def _measure(self) -> None:
        """Count from the inside out. What is left at the end leads to a circle."""
        items = self._items
        holders: list[list[int]] = [[] for _ in items]
        for number, held in enumerate(items):
            for each in filter(None, held):
                holders[each].append(number)
        waiting = [len(held) - held.count(_FLAT) for held in items]
        level, depth, order = [number for number, count in enumerate(waiting) if not count], 0, list[int]()
        while level and depth <= DEPTH_MAX:
            order += level
            inner, level, depth = level, [], depth + 1
            for number in inner:
                for holder in holders[number]:
                    waiting[holder] -= 1
                    if not waiting[holder]:
                        level.append(holder)
        circular = [number for number, count in enumerate(waiting) if count]
        if depth + _longest_path_among(circular, holders) > DEPTH_MAX:
            raise pickle.UnpicklingError(f"it nests more than {DEPTH_MAX} objects")
        visits, left = [1] * len(items), _VISITS_MAX + _VISITS_PER_STEP * self._steps
        for number in order + circular:  # A tuple has a higher number than its items, so those are counted first.
            visits[number] += sum(map(visits.__getitem__, items[number]))
            if (left := left - visits[number]) < 0:
                raise pickle.UnpicklingError("it repeats the same objects too often")


def _longest_path_among(circular: list[int], holders: list[list[int]]) -> int:
    """Return a bound. Objects with one holder form trees, and a path can enter each tree only once, at its root.

    It may also begin within one tree, and so take a second branch of that.
    """
    children, roots = defaultdict[int, list[int]](list), list[int]()
    for number in circular:
        (children[holders[number][0]] if len(set(holders[number])) == 1 else roots).append(number)
    length, second_branch = len(circular), 0
    for root in roots:
        level, wide_levels = [root], 0
        while level := [child for each in level for child in children[each]]:
            length -= len(level) - 1
            wide_levels += len(level) > 1
        second_branch = max(second_branch, wide_levels)
    return length + second_branch


def _index(argument: bytes, size: int) -> int:
    """A number in text ends at a zero byte, as it does in C."""
    return int.from_bytes(argument, "little") if size > 0 else int(argument.partition(b"\0")[0])
