"""A checkpoint that a launch has chosen, and that retention spares while it is read."""

import contextlib
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, NamedTuple, Unpack

import numpy as np

from shardline.errors import NotFoundError
from shardline.format.records import Checkpoint
from shardline.format.tables import pack_layout
from shardline.plan.boxes import VALUE, Tensor
from shardline.plan.layout import Layout
from shardline.protocol import agent_api as api
from shardline.state.names import Listing, is_outline
from shardline.state.older import trees_of_outlines
from shardline.state.saved import Saved
from shardline.state.tree import TREES, RankEntry, Tree, is_hidden, is_tree
from shardline.worker.agent_client import AgentClient
from shardline.worker.filling import Arrays, being_filled
from shardline.worker.fitting import Fitting, RestoreOptions, RestoreReport, numpy_dtype
from shardline.worker.restore import RestoreTarget
from shardline.worker.state import FlatState, PerRank, State, require_saved_keys
from shardline.worker.wholes import WholeArrays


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


class Contents(Listing):
    """A checkpoint's entries, with the options of one restore."""

    def __init__(self, saved: list[Tensor], fitting: Fitting) -> None:
        super().__init__(fitting.renamed(saved))
        self.new_name, self.fits, self.skips_missing = fitting.new_name, fitting.fits, fitting.skips_missing
        self.fitted = fitting.fitted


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
        values = frozenset(name for name in self.values if not is_outline(name))
        return Description(self.step, self.world_size, self.tensors, values)

    def contents(self, **options: Unpack[RestoreOptions]) -> Contents:
        return Contents(self._saved, Fitting(**options))

    def trees(self) -> list[Tree]:
        """Return one tree with the keys of all ranks, or none for a flat state or an older checkpoint."""
        trees = self._trees(self._tree_names)
        return [Tree.joined(trees)] if trees else []

    def saved(self, contents: Contents, held_names: Iterable[str]) -> Saved:
        """Return this rank's own tree, unless the job has another size or the rank holds what only others saved."""
        values: dict[str, Any] = {}
        if own := self._own_entry:
            trees, positions = self._trees(own.trees), np.frombuffer(own.positions, "<i4").tolist()
            values = {name: own.values[positions[number]] for tree in trees for name, number in tree.own.items()}
            saved = Saved(contents, trees, values, is_own=True)
            others = filter(saved.is_of_other_ranks, held_names)
            if not any(name in contents or contents.names_under(f"{name}.") for name in others):
                return saved
        if not (trees := [tree for tree in self._trees(self._tree_names) if tree.is_exact]):
            outlines = [each.name for each in self._saved if each.dtype == VALUE and is_outline(each.name)]
            trees = list(trees_of_outlines(self.read_aside(outlines)))
        return Saved(contents, trees, values, is_own=False)

    def read_aside(self, names: Iterable[str]) -> dict[str, Any]:
        """Return a few plain values by their saved names. This does not count as the first call to `fill`."""
        values = dict.fromkeys(names)
        self._fill_aside(values)
        return values

    def fill(self, state: State, **options: Unpack[RestoreOptions]) -> RestoreReport:
        """Fill the state in place. Hosts share the reading only in the first call, so make that the large one."""
        return self._fill(FlatState(state), **options)

    def fill_from_values_too(
        self, state: State, names: Container[str], **options: Unpack[RestoreOptions]
    ) -> RestoreReport:
        """The arrays with these names were saved as plain values. Nothing is filled unless they fit."""
        wholes = WholeArrays(flat := FlatState(state), names, self._link.protocol.member.rank)
        if wholes.arrays:
            saved_name = self.contents(**options).saved_name
            values = self.read_aside(map(saved_name, wholes.names))
            wholes.fit({name: values[saved_name(name)] for name in wholes.names}, Fitting(**options))
        with self.filling(wholes.arrays):
            self._fill(flat, **options)
            wholes.fill()
        return self.report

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

    def _fill_aside(self, values: dict[str, Any]) -> None:
        if values:
            member = self._link.protocol.member
            self._read(RestoreTarget(values, member.rank, member.world_size, self.world_size), is_aside=True)

    def _trees(self, names: Iterable[str]) -> list[Tree]:
        return list(map(Tree.unpack, self.read_aside(names).values()))

    @cached_property
    def _tree_names(self) -> list[str]:
        return [each.name for each in self.listed if is_tree(each.name) and each.name != TREES]

    @property
    def _own_entry(self) -> RankEntry | None:
        if self.world_size == self._link.protocol.member.world_size and self._tree_names:
            with contextlib.suppress(NotFoundError):  # The rank's state was flat, or the checkpoint is an import.
                self._fill_aside({TREES: (own := PerRank(None))})
                return RankEntry(*own.value)
        return None

    @cached_property
    def _saved(self) -> list[Tensor]:
        return [each for each in self.listed if not is_hidden(each.name)]

    @cached_property
    def listed(self) -> list[Tensor]:
        """All entries, with those that Shardline has saved for itself."""
        return self._link.ask_for(partial(api.AskContents, serial=self._serial), api.Contents, self._timeout).tensors

    def _read(self, target: RestoreTarget, is_aside: bool = False) -> None:
        layout = pack_layout(target.layout)
        read = partial(api.Read, number=self.number, serial=self._serial, layout=layout, timeout=self._timeout)
        for content, window in self._link.ask(partial(read, copied=target.copied, is_aside=is_aside), self._timeout):
            match content:
                case api.RestorePlan():
                    target.begin(content, window)
                case api.BlocksReady():
                    target.copy(content)
                case api.BlocksCopied():
                    target.end(content)
                    break
        target.finish()
