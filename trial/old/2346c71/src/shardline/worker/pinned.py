"""A checkpoint that a launch has chosen, and that retention spares while it is read."""

import contextlib
import logging
from bisect import bisect_left
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import takewhile
from typing import Any, NamedTuple, Unpack

from msgspec.structs import replace

from shardline.errors import InvalidInputError
from shardline.format.records import Checkpoint
from shardline.format.tables import pack_layout
from shardline.plan.boxes import EMPTY_LIST, PER_RANK, VALUE, Tensor
from shardline.plan.layout import Layout
from shardline.protocol import agent_api as api
from shardline.worker.agent_client import AgentClient
from shardline.worker.filling import Arrays, being_filled
from shardline.worker.fitting import Fitting, RestoreOptions, RestoreReport, numpy_dtype
from shardline.worker.restore import RestoreTarget
from shardline.worker.state import FlatState, State, gains_keys, is_outline, outline_key, require_saved_keys
from shardline.worker.wholes import WholeArrays

log = logging.getLogger("shardline")


class SavedTensor(NamedTuple):
    shape: tuple[int, ...]
    dtype: Any
    """A NumPy dtype, with bfloat16 and float8 among them. It is only a name if NumPy cannot know the type."""


@dataclass(frozen=True)
class Description:
    """What a checkpoint holds."""

    step: int
    world_size: int
    tensors: Mapping[str, SavedTensor]
    values: frozenset[str]
    """The names of the plain values."""


class Contents:
    """A checkpoint's tensors and plain values, under the names that they have after any `rename`."""

    def __init__(self, saved: list[Tensor], fitting: Fitting) -> None:
        self.new_name, self.fits, self.skips_missing = fitting.new_name, fitting.fits, fitting.skips_missing
        self.fitted = fitting.fitted
        self._saved = fitting.renamed(saved)
        self._names = sorted(self._saved)

    def saved_name(self, name: str) -> str:
        return self._saved[name].name

    def get(self, name: str) -> Tensor | None:
        return replace(self._saved[name], name=name) if name in self._saved else None

    def under(self, prefix: str) -> list[Tensor]:
        """Those whose names begin so, in order of name."""
        later = (self._names[position] for position in range(bisect_left(self._names, prefix), len(self._names)))
        return [
            replace(self._saved[name], name=name) for name in takewhile(lambda name: name.startswith(prefix), later)
        ]


class Pinned:
    """What `Checkpointer.pin` gives. It can be read until that `with` block ends."""

    def __init__(
        self, checkpoint: Checkpoint, number: int, link: AgentClient, timeout: float, expect: Callable[[Layout], None]
    ) -> None:
        """`expect` is told the layout of each state that is about to be filled."""
        self.step, self.world_size, self.committed_at = checkpoint.step, checkpoint.world_size, checkpoint.committed_at
        self.report = RestoreReport(self.step)
        """What the last `fill` has passed over."""
        self._serial = checkpoint.serial
        self.number = number
        """Which of the launch's restores this is. It is the same on all ranks."""
        self._link = link
        self._timeout = timeout
        self._expect = expect

    @cached_property
    def tensors(self) -> Mapping[str, SavedTensor]:
        arrays = (each for each in self._saved if each.is_array and not is_outline(each.name))
        return {each.name: SavedTensor(each.shape, numpy_dtype(each.dtype)) for each in arrays}

    @cached_property
    def values(self) -> frozenset[str]:
        return frozenset(each.name for each in self._saved if not each.is_array)

    def describe(self) -> Description:
        mark = f".{outline_key([])}"  # A save puts it among some Keyed values, and it is none of the program's keys.
        values = frozenset(name for name in self.values if not name.endswith(mark))
        values -= {each.name for each in self._saved if each.dtype == PER_RANK and is_outline(each.name)}
        return Description(self.step, self.world_size, self.tensors, values)

    def contents(self, **options: Unpack[RestoreOptions]) -> Contents:
        return Contents(self._saved, Fitting(**options))

    def fill(self, state: State, **options: Unpack[RestoreOptions]) -> RestoreReport:
        """Fill the state in place. Hosts share the reading only in the first call, so make that the large one."""
        return self._fill(FlatState(state), **options)

    def fill_from_values_too(self, state: State, **options: Unpack[RestoreOptions]) -> None:
        """Also fill arrays that were saved as plain values. Only a state that does not fit needs the list of those."""
        try:
            self.fill(state, **options)
        except InvalidInputError:
            flat, fitting = FlatState(state), Fitting(**options)
            values = {name for name, saved in fitting.renamed(self._saved).items() if saved.dtype == VALUE}
            if not (wholes := WholeArrays(flat, values, self._link.protocol.member.rank)).arrays:
                raise
            with self.filling(wholes.arrays):
                self._fill(flat, **options)
                wholes.fill(fitting)

    def _fill(self, flat: FlatState, **options: Unpack[RestoreOptions]) -> RestoreReport:
        fitting, saved = Fitting(**options), None
        for name, mapping in flat.growing.items():
            under = self.contents(**options).under(f"{name}.")  # A sibling with a dot in its key may be among these.
            require_saved_keys(name, mapping, [each for each in under if flat.passes_over(each.name)])
        missing, unexpected = list[str](), list[str]()
        if fitting.needs_contents:
            missing, unexpected = fitting.compare(flat, saved := fitting.renamed(self._saved))
        member = self._link.protocol.member
        with self.filling(flat.arrays):
            target = RestoreTarget(flat, member.rank, member.world_size, self.world_size, saved)
            self._expect(target.layout)
            self._read(target)
        self.report = RestoreReport(self.step, tuple(missing), tuple(unexpected))
        return self.report

    @contextlib.contextmanager
    def filling(self, arrays: Arrays = ()) -> Iterator[None]:
        """Until the block ends, no Checkpointer of the process can save these arrays, or any that `fill` gets in it.

        It is for an adapter that has more to put in place after `fill`.
        """
        is_outermost = self not in being_filled
        try:
            being_filled.setdefault(self, []).extend(arrays)
            yield
        finally:
            if is_outermost:
                being_filled.pop(self, None)

    def passed_over(self, state: State, **options: Unpack[RestoreOptions]) -> list[str]:
        """Return what was saved in the state's lists and empty dicts, and has no place in them now."""
        flat = FlatState(state)
        prefixes = [f"{name}." for name in flat.short] + [""] * gains_keys(state)
        empty = [slot.name for slot in flat.slots if slot.kind == EMPTY_LIST]
        if not (prefixes or empty):
            return []
        contents = self.contents(**options)
        within = {each.name for prefix in prefixes for each in contents.under(prefix)}
        arrays = {name for name in empty if (saved := contents.get(name)) and saved.is_array}
        return sorted(arrays | set(filter(flat.passes_over, within)))

    @cached_property
    def _saved(self) -> list[Tensor]:
        return self._link.ask_for(partial(api.AskContents, serial=self._serial), api.Contents, self._timeout).tensors

    def _read(self, target: RestoreTarget) -> None:
        layout = pack_layout(target.layout)
        read = partial(api.Read, number=self.number, serial=self._serial, layout=layout, timeout=self._timeout)
        for content, window in self._link.ask(partial(read, copied=target.copied), self._timeout):
            match content:
                case api.RestorePlan():
                    target.begin(content, window)
                case api.BlocksReady():
                    target.copy(content)
                case api.BlocksCopied():
                    target.end(content)
                    break
        target.finish()


def warn_of_passed_over(names: list[str]) -> None:
    """This is no error, since a restore may ask for any subset, as a stage of a pipeline does."""
    if names:
        log.warning(
            "%r and %d more were saved, but their object, list or dict has no place for them on this rank. "
            "Unless another rank holds them, they have not been restored.",
            names[0],
            len(names) - 1,
        )
