"""What is left of a branch's `rename` for one of its own checkpoints.

The option is written for the parent's step, and stays in the script. A restart must not apply it a second time.
"""

from collections.abc import Collection, Mapping

from shardline.state.names import Listing, beginnings
from shardline.worker.restore.fitting import Rename
from shardline.worker.restore.pinned import Pinned


def left_to_rename(rename: Rename, pinned: Pinned, names: Collection[str]) -> Rename | None:
    """`names` are those of the state's leaves, and of the objects that may want any name below their own.

    A dict shows its new names. Those of a function can be found only among the state's.
    """
    saved = pinned.contents()
    if isinstance(rename, Mapping):
        return {old: new for old, new in rename.items() if not _is_done(old, new, saved, names)}
    renamed = pinned.contents(rename=rename)
    kept = {name for name in names if _has(saved, name)}
    return None if kept and all(name in kept for name in names if _has(renamed, name)) else rename


def _is_done(old: str, new: str, saved: Listing, names: Collection[str]) -> bool:
    def is_wanted(name: str) -> bool:
        return any(f"{each}.".startswith(f"{name}.") or name.startswith(f"{each}.") for each in names)

    if _has(saved, new):
        return not (new in beginnings(old) and _has(saved, old))  # "model.policy" alone makes a "model"
    return is_wanted(old) and not is_wanted(new)  # It has put the parent's entry aside, so this one is the branch's.


def _has(saved: Listing, name: str) -> bool:
    return name in saved or saved.has_under(f"{name}.")
