"""A plain value that differed between ranks goes to its own rank, or is refused."""

import copy
from collections.abc import Callable, Collection, Container, Iterable
from functools import cached_property
from typing import Any, NamedTuple, NoReturn

from shardline.errors import InvalidInputError
from shardline.format.values import Unreadable, pack_value, unpack_value
from shardline.plan.boxes import Tensor
from shardline.state.boxes import HeldBox, are_among
from shardline.state.comparing import digest_of_packed
from shardline.state.names import beginnings, gains_keys, items_of
from shardline.state.own_copies import OwnCopies
from shardline.state.saved import Saved


class Reader(NamedTuple):
    """What a restore needs to know of its Checkpointer."""

    rank: int
    world_size: int
    may_differ: Container[str]
    aside: Container[str] = ()
    """The tensors that an adapter reads in other boxes than the rank holds, which so say nothing of its place."""
    own: Container[str] = ()
    """The values of which an adapter knows that the copy of the rank with this number is the right one."""

    def takes_any_copy(self, name: str) -> bool:
        return any(each in self.may_differ or each in self.own for each in beginnings(name))


def refuse_differing(problem: str, name: str) -> NoReturn:
    raise InvalidInputError(
        f"{problem} Give the Checkpointer `may_differ=[{name!r}]` if a rank may get the value of the rank with its "
        "number, or any rank's on another world size. Otherwise restore the state that each rank saved, or leave this "
        "out. To carry it over to another layout, save it in `Keyed`, or in `PerRank` with a `merge`."
    )


class DifferingValues:
    """The walk of a restore notes what the state asks for, and `settle` then says which copy of each it gets."""

    def __init__(
        self,
        saved: Saved,
        asked: Collection[str],
        boxes: Callable[[], Iterable[HeldBox]],
        reader: Reader,
        copies: Callable[[], OwnCopies],
    ) -> None:
        """`asked` gets all names that the rank reads, and `boxes` then gives what it reads of the tensors.

        A rank in its place never needs the `copies` of the others.
        """
        self._saved, self._asked, self._boxes, self._reader, self._copies = saved, asked, boxes, reader, copies
        self.values: list[str] = []
        self.branches: dict[str, Any] = {}
        """By name, what the state has in each branch that gets its keys from the checkpoint."""

    def settle(self) -> None:
        """Put the rank's values among its own ones, or raise."""
        names = [name for name in self.values if not self._choose(name)]
        names += filter(self._has_unclear_form, (*self.values, *self.branches))
        if names := sorted({each for each in names if not self._will_any_do(each)}):
            others = f" So were {len(names) - 1} more, up to {names[-1]!r}." if names[1:] else ""
            refuse_differing(
                f"{names[0]!r} was saved with different values by different ranks. The world size or rank "
                f"{self._reader.rank}'s share of the tensors is not as it was, so none is known to be its own.{others}",
                names[0],
            )
        for value in map(self._saved.own_values.get, self.values):
            if type(value) is Unreadable:
                unpack_value(pack_value(value))  # This raises, and names the type.

    def _will_any_do(self, name: str) -> bool:
        return self._reader.takes_any_copy(name)

    def _choose(self, name: str) -> bool:
        """Return False if there are several values that could be the rank's."""
        own, versions = self._saved.own_values, self._candidates(name)
        if versions and not (name in own and self._is_among(own[name], versions)):
            own[name] = copy.deepcopy(versions[0])
        return not versions[1:] or len(self._distinct(versions)) == 1

    def _candidates(self, name: str) -> list[Any]:
        return self._versions(name)

    def _versions(self, name: str, beside: Iterable[str] = ()) -> list[Any]:
        """Return the value of a rank that is in its place, or else those of the ranks that saved all in `beside`."""
        if name in self._saved.own_values and self._is_in_place:
            return [self._saved.own_values[name]]
        saved_name = self._saved.listing.saved_name
        return self._copies().versions(saved_name(name), map(saved_name, beside))

    def _has_unclear_form(self, name: str) -> bool:
        """Whether the ranks saved different keys of plain values here, and the state does not say which it wants."""
        if self._is_in_place and (name in self._saved.leaves or self._saved.branches(f"{name}.")):
            return False
        forms = [{f"{key}" for key in form.keys} for form in self._of_all_ranks.branches(f"{name}.")]
        if forms and name in self._saved.listing:  # It was a leaf on other ranks.
            return not self._has_an_array(name)
        if not (forms and name in self.branches and (keys := set.union(*forms) - set.intersection(*forms))):
            return False
        if any(self._has_an_array(f"{name}.{key}") for key in keys):  # They are layers, which each rank asks for.
            return False
        entries = [(key, each) for key in keys for each in self._entries_in(f"{name}.{key}")]
        return not self._names_its_keys(name, keys, entries)

    def _names_its_keys(self, name: str, keys: set[str], entries: list[tuple[str, Tensor]]) -> bool:
        """`keys` are those that only some ranks saved, and `entries` has the leaves under each."""
        given = {key for key, each in entries if each.name in self._asked}
        held = keys & {f"{key}" for key, _ in items_of(self.branches[name] or ())}
        return not gains_keys(self.branches[name]) and bool(held) and given == held & {key for key, _ in entries}

    def _has_an_array(self, name: str) -> bool:
        listing = self._saved.listing
        return bool((entry := listing.get(name)) and entry.is_array) or listing.has_array_under(f"{name}.")

    def _entries_in(self, name: str) -> list[Tensor]:
        return list(filter(None, (self._saved.listing.get(name), *self._saved.listing.under(f"{name}."))))

    @cached_property
    def _is_in_place(self) -> bool:
        """Whether the world size is the same, and the rank asks for its own share of the tensors and groups.

        A part of that share will do, unless a rank with another share had that part too.
        """
        if not (self._saved.is_own and self._has_its_boxes()):
            return False
        asked, saved = self._share_in(self._asked), self._share_in(self._saved.own_leaves)
        if not all(name in self._reader.aside or self._is_own_leaf(name) for name in asked - saved):
            return False
        if saved <= asked:
            return True
        asked, saved = ({*map(self._saved.listing.saved_name, each)} for each in (asked & saved, saved))
        return all(share == saved for share in self._copies().shares_of(saved) if asked <= share)

    def _has_its_boxes(self) -> bool:
        """A tensor that is new, or has been resized, shows nothing. Nor does a whole one beside any that is split."""
        if (marks := self._saved.own_boxes) is None:
            return True
        pairs = (
            (box, self._saved.listing.get(box.name)) for box in self._boxes() if box.name not in self._reader.aside
        )
        boxes = [box for box, was in pairs if was and was.is_array and was.shape == box.global_shape]
        return are_among([box for box in boxes if all(box.shape) and box.shape != box.global_shape] or boxes, marks)

    def _is_own_leaf(self, name: str) -> bool:
        """Some leaves are stored in parts, whose names begin with theirs."""
        return not self._saved.leaves.isdisjoint(beginnings(name))

    def _share_in(self, names: Iterable[str]) -> set[str]:
        found = filter(None, map(self._saved.listing.get, names))
        return {each.name for each in found if self._is_of_share(each)}

    def _is_of_share(self, entry: Tensor) -> bool:
        return entry.is_array

    @cached_property
    def _of_all_ranks(self) -> Saved:
        if not self._saved.is_own:
            return self._saved
        return Saved(self._saved.listing, list(self._copies().trees.values()), {}, is_own=False)

    def _is_among(self, value: Any, values: list[Any]) -> bool:
        return value is values[0] or self._distinct([value]) <= self._distinct(values)

    def _distinct(self, values: Iterable[Any]) -> set[bytes]:
        return {digest_of_packed(pack_value(each)) for each in values}
