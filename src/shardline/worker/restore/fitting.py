"""Fits a checkpoint to a state that differs from the saved one in its names, dtypes or padding."""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, TypedDict, Unpack

import numpy as np

from shardline.errors import InvalidInputError, NotFoundError
from shardline.plan.boxes import Tensor
from shardline.plan.patterns import Patterns
from shardline.plan.restore.mismatches import refuse_mismatches, why_unfit
from shardline.state.names import beginnings, renamed
from shardline.worker.devices import DeviceArray
from shardline.worker.state import Array, Box, FlatState

Rename = Mapping[str, str] | Callable[[str], str]
_WHOLE_NUMBERS = "bool", "int", "uint"


class RestoreOptions(TypedDict, total=False):
    """How a restore treats a state that differs from the checkpoint. By default it converts and skips nothing."""

    # These five let a job resume after its model has changed, or with `unexpected` tell it what it leaves out. The four
    # that skip, convert, rename or cut are off because they would hide a wrong state, and `unexpected` is off because a
    # rank may want only a part. Turn one on for the restart that follows such a change, or `unexpected` where each rank
    # should take every name. Their gain was not measured. See journal/changed-states.md.
    missing: Literal["raise", "skip"]
    """What to do about names that the state has and the checkpoint lacks. A skipped entry keeps its value."""
    unexpected: Literal["ignore", "report", "raise"]
    """What to do about names that the checkpoint has and this rank's state lacks."""
    cast: bool
    """Convert between floating-point dtypes, and to any other dtype that can hold every value of the saved one."""
    rename: Rename | None
    """Gives the name in the state for a saved name. A key of a mapping also stands for the names below it."""
    resize: Collection[str]
    """Glob patterns for tensors whose global shape may differ. The part that both shapes cover is filled."""


@dataclass(frozen=True)
class RestoreReport:
    """The names that one rank's restore has passed over."""

    step: int
    missing: tuple[str, ...] = ()
    unexpected: tuple[str, ...] = ()


class Conversion(NamedTuple):
    """Carries the saved items from `buffer`, which the restore fills, into the first corner of `target`."""

    buffer: Array
    target: Array | DeviceArray
    dtype: str

    def run(self) -> None:
        corner = tuple(map(slice, self.buffer.shape))
        is_raw = self.buffer.dtype == f"V{self.buffer.itemsize}"
        items = self.buffer if is_raw else _cast(self.buffer, numpy_dtype(self.dtype))
        if isinstance(self.target, np.ndarray):
            self.target[corner] = items.view(self.target.dtype)
        else:
            self.target.write(corner, items[..., None].view(np.uint8))


class Fitting:
    """Applies the options of one restore."""

    def __init__(self, **options: Unpack[RestoreOptions]) -> None:
        if unknown := options.keys() - RestoreOptions.__optional_keys__:
            raise TypeError(f"A restore has no option {min(unknown)!r}.")
        self._missing = _choice("missing", options.get("missing", "raise"), "raise", "skip")
        self.skips_missing = self._missing == "skip"
        self._unexpected = _choice("unexpected", options.get("unexpected", "ignore"), "ignore", "report", "raise")
        self._may_cast = bool(_choice("cast", options.get("cast", False), False, True))
        patterns = options.get("resize", ())
        # The options are read more than once, and the first reading would use a generator up.
        self._resize = Patterns("resize", patterns if isinstance(patterns, Collection) else repr(patterns))
        self._rename = options.get("rename") or None
        if not (self._rename is None or callable(self._rename) or isinstance(self._rename, Mapping)):
            raise InvalidInputError(f"`rename` must be a dict or a function, and is {self._rename!r}.")

    @property
    def needs_contents(self) -> bool:
        """Without options the agent compares the names, so a large job's workers need not all list the checkpoint."""
        return bool(self._missing == "skip" or self._may_cast or self._resize or self.needs_all_names)

    @property
    def needs_all_names(self) -> bool:
        return bool(self._rename or self._unexpected != "ignore")

    def new_name(self, saved: str) -> str:
        if not callable(rename := self._rename or {}):
            return renamed(rename, saved)
        if not isinstance(new := rename(saved), str):
            raise InvalidInputError(f"`rename` must give a name, and gives {new!r} for {saved!r}.")
        return new

    def renamed(self, saved: Iterable[Tensor]) -> dict[str, Tensor]:
        """Return the saved tensors by their names in the state. A renamed one hides any that had its new name."""
        by_name = {each.name: each for each in saved}
        if self._rename is None:
            return by_name
        if isinstance(self._rename, Mapping):
            prefixes = {prefix for name in by_name for prefix in beginnings(name)}
            if unused := [key for key in self._rename if key not in prefixes]:
                raise NotFoundError(f"`rename` maps saved names to new ones, and nothing was saved as {unused[0]!r}.")
        moved: dict[str, Tensor] = {}
        for name, tensor in list(by_name.items()):
            if (new := self.new_name(name)) != name and moved.setdefault(new, by_name.pop(name)) is not tensor:
                raise InvalidInputError(f"`rename` gives both {moved[new].name!r} and {name!r} the name {new!r}.")
        return by_name | moved

    def compare(self, flat: FlatState, saved: Mapping[str, Tensor]) -> tuple[list[str], list[str]]:
        """Raise for all that cannot be restored. Return the missing and unexpected names, and drop the missing ones."""
        wanted = {box.name: Tensor(box.name, box.dtype, box.global_shape) for box in flat.boxes}
        wanted |= {slot.name: Tensor(slot.name, slot.kind, ()) for slot in flat.slots}
        missing = sorted(wanted.keys() - saved.keys())
        unasked = saved.keys() - wanted.keys() if self._unexpected != "ignore" else set()
        unexpected = sorted(filter(flat.passes_over, unasked))
        pairs = ((wanted[name], saved[name]) for name in sorted(wanted.keys() & saved.keys()))
        refuse_mismatches(
            missing if self._missing == "raise" else [],
            [reason for ours, theirs in pairs if not self.fits(ours, theirs) and (reason := why_unfit(ours, theirs))],
            unexpected if self._unexpected == "raise" else [],
        )
        flat.arrays = [array for box, array in zip(flat.boxes, flat.arrays, strict=True) if box.name in saved]
        flat.boxes = [box for box in flat.boxes if box.name in saved]
        flat.slots = [slot for slot in flat.slots if slot.name in saved]
        return missing, unexpected

    def fits(self, wanted: Tensor, saved: Tensor) -> bool:
        if not (wanted.is_array and saved.is_array):
            return wanted.dtype == saved.dtype
        may_resize = len(wanted.shape) == len(saved.shape) and wanted.name in self._resize
        is_dtype_fit = wanted.dtype == saved.dtype or (self._may_cast and _can_cast(saved.dtype, wanted.dtype))
        return is_dtype_fit and (wanted.shape == saved.shape or may_resize)

    def fitted(self, name: str, saved: Array, held: Array) -> Array:
        """For an array that was saved as a plain value, return what a restore would make of the one that is held."""
        wanted, was = (Tensor(name, str(each.dtype), each.shape) for each in (held, saved))
        if not self.fits(wanted, was):
            raise InvalidInputError(why_unfit(wanted, was))
        corner: Any = (*map(slice, map(min, held.shape, saved.shape)), ...)
        result = held.copy()
        result[corner] = _cast(saved[corner], held.dtype)
        return result


def check_restore_options(**options: Unpack[RestoreOptions]) -> None:
    """Raise for a slip at a job's first start, when there is nothing to restore yet, and not at its first failure."""
    Fitting(**options)


def as_saved(box: Box, array: Array | DeviceArray, saved: Tensor) -> tuple[Box, Array | DeviceArray, Conversion | None]:
    """Return the box to read in place of this one, the array to read it into, and what remains to be done then."""
    if (box.dtype, box.global_shape) == (saved.dtype, saved.shape):
        return box, array, None
    sides = zip(box.offset, box.shape, saved.shape, strict=True)
    shape = tuple(max(0, min(size, whole - start)) for start, size, whole in sides)
    read = box._replace(dtype=saved.dtype, global_shape=saved.shape, shape=shape)
    if box.dtype == saved.dtype and isinstance(array, np.ndarray):
        return read, array[tuple(map(slice, shape))], None
    buffer = np.empty(shape, f"V{box.itemsize}" if box.dtype == saved.dtype else numpy_dtype(saved.dtype))
    return (
        read._replace(itemsize=buffer.itemsize),
        buffer,
        Conversion(buffer, array, box.dtype) if buffer.size else None,
    )


def numpy_dtype(name: str) -> Any:
    """Return the dtype of that name, or the name itself if only the library that saved it knows it."""
    if name not in np.sctypeDict:
        import ml_dtypes  # noqa: F401 (It teaches NumPy bfloat16 and float8, but takes most of a second to load.)

    try:
        return np.dtype(name)
    except (TypeError, ValueError, SyntaxError):
        return name


def _can_cast(saved: str, wanted: str) -> bool:
    """Rounding a float is what the caller asked for. Cutting a counter short, or a float to an integer, is not."""
    source, target = numpy_dtype(saved), numpy_dtype(wanted)
    if isinstance(source, str) or isinstance(target, str):
        return False
    if source.kind in "mM" or target.kind in "mM" or source.names or target.names:
        return bool(np.can_cast(source, target, "equiv"))  # NumPy calls it safe to cast seconds to nanoseconds.
    saved, wanted = source.name, target.name  # These do not depend on the order of bytes.
    if saved.startswith(_WHOLE_NUMBERS) and any(each in wanted for each in ("int", "float", "complex")):
        import ml_dtypes

        # NumPy calls it safe to cast int64 to float64, and uint8 to float8, though both round. The largest integer
        # needs every bit, so a dtype that has it, the smallest and zero has all between.
        info: Any = ml_dtypes.iinfo("uint8" if saved == "bool" else saved)  # type: ignore[no-untyped-call]
        edges = [info.min, 0, 1 if saved == "bool" else info.max]
        with np.errstate(all="ignore"):
            return bool(
                np.can_cast(source, target, "unsafe") and np.array(edges, source).astype(target).tolist() == edges
            )
    return ("float" in saved and "float" in wanted) or bool(np.can_cast(source, target, "safe"))


def _cast(source: Array, dtype: np.dtype[Any]) -> Array:
    """In a format with no infinity, a value that is too large becomes the largest one, as in PyTorch, and not NaN."""
    items = source.astype(dtype)
    if dtype.itemsize == 1 and dtype.name.startswith("float"):
        is_odd = np.isnan(items) != np.isnan(source)  # Some of these formats have no sign, no zero or no NaN.
        if is_odd.any():
            import ml_dtypes

            info: Any = ml_dtypes.finfo(dtype)  # type: ignore[no-untyped-call]
            were = source[is_odd].astype(np.float64)
            items[is_odd] = largest = np.copysign(float(info.max), were).astype(dtype)
            if (lost := were[np.isnan(largest) | ~(abs(were) > float(info.max))]).size:
                raise InvalidInputError(
                    f"`cast` cannot convert the saved value {lost[0]}, since {dtype} has none like it."
                )
    return items


def _choice(option: str, value: object, *allowed: object) -> object:
    if value not in allowed:
        raise InvalidInputError(f"`{option}` must be one of {', '.join(map(repr, allowed))}, and is {value!r}.")
    return value
