"""What is left of a branch's `rename` for one of its own checkpoints.

The option is written for the parent's step, and stays in the script. A restart must not apply it a second time.
"""

from collections.abc import Callable, Iterable, Mapping

from shardline.state.names import Listing, beginnings
from shardline.worker.restore.fitting import Rename
from shardline.worker.restore.pinned import Pinned


def left_to_rename(rename: Rename, pinned: Pinned, array_names: Callable[[], Iterable[str]]) -> Rename | None:
    """A dict shows its new names. Those of a function can be found only among the names of the state's arrays."""
    saved, names = pinned.contents(), list(array_names())
    if isinstance(rename, Mapping):
        wanted = {prefix for name in names for prefix in beginnings(name)}
        left = {old: new for old, new in rename.items() if not _is_done(old, new, saved)}
        return {old: new for old, new in left.items() if new in wanted or old not in wanted}  # or it would drop work
    renamed = pinned.contents(rename=rename)
    is_done = any(name in saved for name in names) and all(name in saved for name in names if name in renamed)
    return None if is_done else rename


def _is_done(old: str, new: str, saved: Listing) -> bool:
    def has(name: str) -> bool:
        return name in saved or bool(saved.names_under(f"{name}."))

    return has(new) and not (new in beginnings(old) and has(old))  # "model.policy" alone makes a "model"
