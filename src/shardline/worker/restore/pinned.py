"""A checkpoint or a held snapshot that a launch has chosen, and that the store keeps while it is read."""

import contextlib
import copy
import logging
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property, partial
from itertools import chain
from typing import Any, NamedTuple, Unpack

import numpy as np

from shardline.errors import NotFoundError, RefusedError, UnavailableError
from shardline.format.figures import Figures, FiguresByName
from shardline.format.records import Pin
from shardline.format.tables import pack_layout, tensors_in
from shardline.plan.boxes import PER_RANK, VALUE, Tensor
from shardline.protocol import agent_api as api
from shardline.rpc.host_channel import SharedMemory
from shardline.state.differing import DifferingValues, Reader
from shardline.state.names import Listing, Page, is_outline
from shardline.state.older import trees_of_outlines
from shardline.state.own_copies import OwnCopies
from shardline.state.saved import Saved
from shardline.state.tree import HIDDEN_PREFIX, TREES, RankEntry, Tree, is_hidden
from shardline.worker.collecting import without_collections
from shardline.worker.link.agent_client import AgentClient
from shardline.worker.restore.blocks import RestoreTarget
from shardline.worker.restore.filling import Arrays, being_filled
from shardline.worker.restore.fitting import Fitting, RestoreOptions, RestoreReport, numpy_dtype
from shardline.worker.restore.wholes import WholeArrays
from shardline.worker.state import FlatState, PerRank, State, require_saved_keys

log = logging.getLogger("shardline")


class FallBackError(UnavailableError):
    """The snapshot that was being read is gone. Every rank of the launch gets this error, with the same new pin."""

    def __init__(self, lost_step: int | None, pin: Pin) -> None:
        which = "that the ranks were given" if lost_step is None else f"of step {lost_step}"
        super().__init__(f"The snapshot {which} was lost or taken back while it was being read. Restore again.")
        self.pin = pin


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
    is_sound: bool = field(default=True, compare=False)
    """False if its commit has found a NaN in a tensor that `may_be_nan` did not name."""
    figures: Mapping[str, Figures] = field(default_factory=dict, compare=False, repr=False)
    """Of each floating-point tensor. There are none for a snapshot that is only held, or a step from before 0.2.0."""


class Contents(Listing):
    """A checkpoint's entries, with the options of one restore."""

    def use(self, fitting: Fitting) -> None:
        self.new_name, self.fits, self.skips_missing = fitting.new_name, fitting.fits, fitting.skips_missing
        self.fitted = fitting.fitted


class Pinned:
    """What `Checkpointer.pin` gives. It can be read until that `with` block ends."""

    def __init__(self, pin: Pin, link: AgentClient, timeout: float) -> None:
        self.number = pin.number
        """Which of the launch's restores this is. It is the same on all ranks."""
        self.is_of_parent = False
        """Whether it is the step from which a branch starts."""
        self.reader = Reader(link.protocol.member.rank, link.protocol.member.world_size, ())
        self._link = link
        self._has_filled_an_array = False
        self._skipped_array: str | None = None
        self._timeout = timeout
        self._filled: dict[str, tuple[int, ...]] = {}
        self._overwritten: dict[str, tuple[int, ...]] = {}
        """The saved shapes of what was filled with options: at all, and from snapshots that were then lost."""
        self.pin: Pin
        self._take(pin)

    @property
    def committed_at(self) -> float:
        """In seconds since 1970, or 0 for a snapshot that is not known to be committed."""
        return self.pin.checkpoint.committed_at if self.pin.checkpoint else 0

    @property
    def is_sound(self) -> bool:
        return not (self.pin.checkpoint and self.pin.checkpoint.nans)

    @cached_property
    def tensors(self) -> Mapping[str, SavedTensor]:
        arrays = (each for each in self._saved if each.is_array and not is_outline(each.name))
        return {each.name: SavedTensor(each.shape, numpy_dtype(each.dtype)) for each in arrays}

    @cached_property
    def values(self) -> frozenset[str]:
        return frozenset(each.name for each in self._saved if not each.is_array)

    def describe(self) -> Description:
        values = frozenset(name for name in self.values if not is_outline(name))
        tensors, packed = self.tensors, b""
        if self.pin.checkpoint:
            ask = partial(api.AskFigures, serial=self.pin.checkpoint.serial)
            packed = self._link.ask_for(ask, api.PackedFigures, self._timeout).figures
        figures = FiguresByName(self.listed, packed)
        return Description(self.listed_step, self.world_size, tensors, values, self.is_sound, figures)

    def contents(self, **options: Unpack[RestoreOptions]) -> Contents:
        if options.get("rename") is not None:
            contents = Contents.of(Fitting(**options).renamed(self._saved), may_be_renamed=True)
        else:
            contents = copy.copy(self._contents)
        contents.use(Fitting(**options))
        return contents

    def trees(self) -> list[Tree]:
        """Return one tree with the keys of all ranks, or none for a flat state or an older checkpoint."""
        trees = self.trees_of_all_ranks.values()
        return [Tree.joined(trees)] if trees else []

    def saved(self, contents: Contents, held_names: Iterable[str]) -> Saved:
        """Return this rank's own tree, unless the job has another size or the rank holds what only others saved."""
        return without_collections(partial(self._read_saved, contents, held_names))

    def _read_saved(self, contents: Contents, held_names: Iterable[str]) -> Saved:
        values: dict[str, Any] = {}
        if self.world_size == self.reader.world_size and self._all.has_under(f"{TREES}-") and (own := self._entry):
            trees, positions = self._trees(own.trees), np.frombuffer(own.positions, "<i4").tolist()
            values = {name: own.values[positions[number]] for tree in trees for name, number in tree.own.items()}
            saved = Saved(contents, trees, values, is_own=True, own_boxes=own.boxes)
            others = (name for name in held_names if name not in self.reader.aside and saved.is_of_other_ranks(name))
            if not any(name in contents or contents.has_under(f"{name}.") for name in others):
                return saved
        if not (trees := [tree for tree in self.trees_of_all_ranks.values() if tree.is_exact]):
            outlines = [each.name for each in self._saved if each.dtype == VALUE and is_outline(each.name)]
            trees = list(trees_of_outlines(self.read_aside(outlines)))
        return Saved(contents, trees, values, is_own=False)

    def saved_by_one_rank(self, contents: Contents) -> Saved:
        """It is the rank whose copies this one gets if any will do."""
        parts = self._entry.trees if self._entry else ()
        return Saved(contents, [self.trees_of_all_ranks[each] for each in parts], {}, is_own=False)

    @cached_property
    def trees_of_all_ranks(self) -> dict[str, Tree]:
        """Their parts, by name."""
        return dict(zip(names := self._all.names_under(f"{TREES}-"), self._trees(names), strict=True))

    @property
    def has_own_copies(self) -> bool:
        """Whether PyTorch's Checkpointer has saved each rank's copy of the plain values. This lists no names."""
        return self.world_size > 1 and self._entry is not None and isinstance(self._entry.values, list)

    def own_copies(self) -> OwnCopies:
        return self._own_copies

    @cached_property
    def _own_copies(self) -> OwnCopies:
        read_entries = partial(self._read_entries, of_all_ranks=True) if TREES in self._all else list
        return OwnCopies(self.trees_of_all_ranks, read_entries)

    def read_aside(self, names: Iterable[str]) -> dict[str, Any]:
        """Return a few plain values by their saved names. This does not count as the first call to `fill`."""
        values = dict.fromkeys(names)
        self._fill_aside(values)
        return values

    def hidden_values(self, prefix: str) -> list[Any]:
        """Return those that Shardline has saved for itself under names that begin so."""
        return list(self.read_aside(self._all.names_under(prefix)).values())

    def fill(self, state: State, **options: Unpack[RestoreOptions]) -> RestoreReport:
        """Fill the state in place. Hosts share the reading only in the first call, so make that the large one."""
        return self.fill_flat(without_collections(partial(FlatState, state)), **options)

    def fill_flat(self, flat: FlatState, **options: Unpack[RestoreOptions]) -> RestoreReport:
        """The same, for a caller that has flattened the state already. It uses `flat` up."""
        slots = [each for each in flat.slots if each.kind != PER_RANK and not each.is_keyed]
        own = self._own_values(flat, [each.name for each in slots], options) if slots and self.has_own_copies else {}
        with self.filling():
            self._fill(flat, **options)
            for slot in (each for each in slots if each.name in own):
                slot.parent[slot.key] = own[slot.name]
        return self.report

    def _own_values(self, flat: FlatState, names: list[str], options: RestoreOptions) -> dict[str, Any]:
        saved = self.saved(contents := self.contents(**options), (box.name for box in flat.boxes))
        differing = DifferingValues(saved, flat.names, lambda: flat.boxes, self.reader, self.own_copies)
        differing.values = [each.name for each in filter(None, map(contents.get, names)) if not each.is_array]
        differing.settle()
        return {name: copy.deepcopy(saved.own_values[name]) for name in saved.own_values.keys() & differing.values}

    def fill_from_any_copy(
        self, state: State, values: Mapping[str, Any], **options: Unpack[RestoreOptions]
    ) -> RestoreReport:
        """Do as `fill` does, for a caller that chooses among the ranks' copies of plain values by itself.

        `values` has those that go into the state's arrays. Nothing is filled unless they fit.
        """
        wholes = WholeArrays(flat := without_collections(partial(FlatState, state)), values, self.reader.rank)
        if wholes.arrays:
            wholes.fit({name: values[name] for name in wholes.names}, Fitting(**options))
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
        first = flat.boxes[0].name if flat.boxes else None
        if fitting.needs_contents:
            asked = map(self._contents.get, [*(box.name for box in flat.boxes), *(slot.name for slot in flat.slots)])
            saved = fitting.renamed(self._saved if fitting.needs_all_names else filter(None, asked))
            missing, unexpected = fitting.compare(flat, saved)
            self._require_nothing_left_over(flat, saved, missing)
        self._has_filled_an_array |= bool(flat.boxes)
        self._skipped_array = self._skipped_array or (None if flat.boxes else first)
        member = self._link.protocol.member
        with self.filling(flat.arrays):
            sizes = member.rank, member.world_size, self.world_size
            self._read(without_collections(partial(RestoreTarget, flat, *sizes, saved)))
        self.report = RestoreReport(self.step, tuple(missing), tuple(unexpected))
        return self.report

    def require_some_array(self) -> None:
        """A job that had skipped all its tensors would train on from random weights, as if it had resumed."""
        if self._skipped_array and not self._has_filled_an_array:
            raise NotFoundError(
                f"Step {self.step} has none of the tensors that this rank asks for, such as {self._skipped_array!r}. "
                "Check the state's names and `rename`. If all of them are new, leave them out of the restore."
            )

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
        return without_collections(partial(Tree.unpack_all, self.read_aside(names).values()))

    @cached_property
    def _entry(self) -> RankEntry | None:
        """That of the rank with this number, or on another world size rank 0's."""
        with contextlib.suppress(NotFoundError):  # The rank's state was flat, or the checkpoint is an import.
            entry: RankEntry = self._read_entries(of_all_ranks=False)
            return entry
        return None

    def _read_entries(self, of_all_ranks: bool) -> Any:
        """Those of all ranks come in order, without the ranks whose state was flat."""
        state = {TREES: PerRank(None, merge=list, always_merge=of_all_ranks)}
        size, of_rank = self.world_size, None if self.world_size == self.reader.world_size else 0
        target = RestoreTarget(state, self.reader.rank, size, size, unpack=RankEntry.unpack, of_rank=of_rank)
        self._read(target, is_aside=True)
        return state[TREES].value

    @cached_property
    def _saved(self) -> list[Tensor]:
        return [each for each in self.listed if not (each.name.startswith(HIDDEN_PREFIX) and is_hidden(each.name))]

    @cached_property
    def _contents(self) -> Contents:
        pages = self._pages.pages

        def read_page(number: int) -> Page:
            entries = _by_name(pages[number])
            hidden = [name for name in entries if name.startswith(HIDDEN_PREFIX) and is_hidden(name)]
            return {name: entries[name] for name in entries.keys() - hidden} if hidden else entries

        return Contents(self._pages.first_names, read_page, may_be_renamed=False)

    @cached_property
    def _all(self) -> Listing:
        """It has the hidden entries too."""
        pages = self._pages.pages
        return Listing(self._pages.first_names, lambda number: _by_name(pages[number]), may_be_renamed=False)

    @cached_property
    def listed(self) -> list[Tensor]:
        """All entries in order of name, with those that Shardline has saved for itself."""
        return without_collections(partial(list, chain.from_iterable(map(tensors_in, self._pages.pages))))

    @cached_property
    def _pages(self) -> api.Contents:
        ask = partial(api.AskContents, serial=self.serial, number=self.number, round=self.pin.round)
        return next(each for each, _ in self._ask(ask) if isinstance(each, api.Contents))

    def settle(self) -> None:
        """Tell the store that this rank has its bytes, and wait until it is certain that all ranks get this step."""
        if self.pin.is_tentative:
            ask = partial(api.Settle, number=self.number, round=self.pin.round)
            self.pin = next(each for each, _ in self._ask(ask) if isinstance(each, api.Resolved)).pin

    def fall_back(self, pin: Pin) -> None:
        """Forget all that is known of the lost snapshot, and stand for what the ranks read in its place."""
        for name in (name for name, each in vars(Pinned).items() if isinstance(each, cached_property)):
            vars(self).pop(name, None)
        self._overwritten |= self._filled
        self._take(pin)

    def _take(self, pin: Pin) -> None:
        source = pin.source
        assert source
        self.pin = pin
        self.listed_step: int = source.step
        self.step: int = pin.checkpoint.saved_step if pin.checkpoint else source.step
        """What a job resumes from. It differs only for a kept step that has made way for a new save."""
        self.world_size: int = source.world_size
        self.serial = source.serial
        self.report = RestoreReport(self.step)
        """What the last `fill` has passed over."""

    def _ask(self, make: Callable[[int], api.Ask]) -> Iterator[tuple[api.Content, SharedMemory | None]]:
        for content, memory in self._link.ask(make, self._timeout):
            if isinstance(content, api.Resolved):
                if content.pin.warning not in ("", self.pin.warning):
                    log.warning("%s", content.pin.warning)
                if content.pin.round != self.pin.round:
                    raise FallBackError(self.step, content.pin)
            yield content, memory

    def _require_nothing_left_over(self, flat: FlatState, saved: Mapping[str, Tensor], missing: list[str]) -> None:
        """After a fall back, an array that this step fills less of would keep bytes of the lost snapshot."""
        shapes = {box.name: saved[box.name].shape for box in flat.boxes if box.name in saved}
        for name in (*missing, *shapes):
            if self._overwritten.get(name, shapes.get(name)) != shapes.get(name):
                raise RefusedError(
                    f"{name!r} was filled from a snapshot that was then lost, and step {self.step} cannot replace all "
                    "of it. Make the state anew, and restore again."
                )
        self._filled |= shapes

    def _read(self, target: RestoreTarget, is_aside: bool = False) -> None:
        layout, target.answers_ahead = pack_layout(target.layout), self._link.answers_ahead
        read = partial(api.Read, number=self.number, serial=self.serial, layout=layout, timeout=self._timeout)
        for content, memory in self._ask(partial(read, copied=target.copied, is_aside=is_aside, round=self.pin.round)):
            match content:
                case api.RestorePlan():
                    target.begin(content, memory)
                case api.BlocksReady():
                    target.copy(content, memory)
                case api.BlocksCopied():
                    target.end(content)
                    break
        if not is_aside:  # What follows may use collectives, which a rank that has fallen back must not join.
            self.settle()
        target.finish()


def _by_name(page: bytes) -> Page:
    return {each.name: each for each in tensors_in(page)}
