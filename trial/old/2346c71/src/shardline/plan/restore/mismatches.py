"""Compares the names that a state asks for with those that a checkpoint has, and reports every difference at once."""

from collections.abc import Sequence

from shardline.errors import InvalidInputError, NotFoundError
from shardline.plan.boxes import EMPTY_LIST, VALUE, Tensor

_NAMES_SHOWN = 100


def why_unfit(wanted: Tensor, saved: Tensor) -> str:
    """Return why `saved` cannot be restored as `wanted`, or "" if it can."""
    is_empty_list = wanted.dtype == EMPTY_LIST and saved.is_array  # The rank holds no part of this tensor.
    if wanted == saved or is_empty_list or {wanted.dtype, saved.dtype} == {VALUE, EMPTY_LIST}:
        return ""
    return f"{wanted.name!r} was saved as {saved.describe()}, and cannot be restored as {wanted.describe()}."


def refuse_mismatches(missing: Sequence[str], unfit: Sequence[str], unexpected: Sequence[str] = ()) -> None:
    """Raise one error for all of them, if there are any. `unfit` has the sentences from `why_unfit`."""
    sentences = [f"The checkpoint has no tensor or value named {_listed(missing)}."] if missing else []
    sentences += [f"The state has no place for {_listed(unexpected)}."] if unexpected else []
    sentences += unfit[:_NAMES_SHOWN]
    sentences += [f"{len(unfit) - _NAMES_SHOWN} more do not fit."] if len(unfit) > _NAMES_SHOWN else []
    if sentences:
        raise (NotFoundError if missing else InvalidInputError)(" ".join(sentences))


def _listed(names: Sequence[str]) -> str:
    more = f" and {len(names) - _NAMES_SHOWN} more" if len(names) > _NAMES_SHOWN else ""
    return ", ".join(map(repr, names[:_NAMES_SHOWN])) + more
