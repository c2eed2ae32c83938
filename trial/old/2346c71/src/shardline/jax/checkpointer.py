"""The `Checkpointer` for a JAX training loop."""

import logging
import secrets
from itertools import accumulate
from typing import TYPE_CHECKING, Any, TypeVar, Unpack

import jax
import numpy as np
from jax.experimental import multihost_utils

import shardline
from shardline import InvalidInputError, Pinned, RestoreOptions, Save, State, check_restore_options
from shardline.adapter import gains_keys, require_saved_keys
from shardline.jax.arrays import is_array
from shardline.jax.restoring import is_list_of_keyed, read_leaves
from shardline.jax.saving import shards_of

Tree = TypeVar("Tree")

log = logging.getLogger("shardline")


class Checkpointer(shardline.Checkpointer):
    """Saves and restores any pytree of JAX arrays, NumPy arrays and plain values. A rank is a JAX process.

        with Checkpointer(store, "llama-400b") as ckpt:
            last, state = ckpt.restore(state)
            for step in range((last or 0) + 1, end + 1):
                state = train(state)
                ckpt.snapshot(step, state, overlap=True)
            ckpt.commit(end, state)

    The state may be donated to the next step as soon as `save` or `snapshot` has returned, with or without `overlap`.

    The options are those of `shardline.Checkpointer`. Rank and world size come from `jax.distributed`, and without it
    the job is one process. Unless `launch` is given, all ranks must construct this together, for one broadcast.
    """

    def __init__(self, store: str, run: str, **options: Any) -> None:
        if "launch" not in options:
            options["launch"] = _new_launch()
        super().__init__(store, run, rank=jax.process_index(), world_size=jax.process_count(), **options)

    # `rewind` is off for the reasons that `shardline.Checkpointer.restore` gives.
    def restore(  # type: ignore[override]
        self, like: Tree, step: int | None = None, *, rewind: bool = False, **options: Unpack[RestoreOptions]
    ) -> tuple[int | None, Tree]:
        """Return a step and its pytree, or `(None, like)` if the run has no checkpoint. All ranks call this.

        `like` has the wanted structure, with an array or a `jax.ShapeDtypeStruct` that gives each array's shape, dtype
        and sharding. It is not changed. The other arguments are as in `shardline.Checkpointer.restore`.
        """
        check_restore_options(**options)
        leaves, tree = _named_leaves(like), like
        with self.pin(step, rewind=rewind) as pinned:
            if pinned:
                lost = _passed_over(pinned, like, leaves, **options)
                structure = jax.tree.structure(like, is_list_of_keyed)
                tree = jax.tree.unflatten(structure, read_leaves(pinned, leaves, **options))
                if lost:
                    log.warning(
                        "%r and %d more were saved, but `like` has no leaf for them yet.", lost[0], len(lost) - 1
                    )
        self.prepare_adapted(self.adapt(tree, False))
        return pinned.step if pinned else None, tree

    def commit(self, step: int, state: Any) -> None:
        """Wait for the steps that compute the state, and then do as `shardline.Checkpointer.commit` does.

        A loop can end dozens of steps ahead of the devices, and the copy would overrun `stall_limit` behind those.
        """
        leaves = jax.tree.leaves(state)
        jax.block_until_ready([leaf for leaf in leaves if isinstance(leaf, jax.Array) and not leaf.is_deleted()])
        super().commit(step, state)

    def adapt(self, state: Any, overlap: bool) -> State:
        leaves = _named_leaves(state)
        for name, leaf in leaves.items():
            if is_array(leaf):
                leaves[name] = shards_of(name, leaf, overlap)
            elif overlap and isinstance(leaf, np.ndarray):  # A JAX program has no `wait_staged` before it changes one.
                leaves[name] = leaf.copy()
        return leaves

    if TYPE_CHECKING:  # The base class takes only a mapping.

        def prepare(self, state: Any) -> None: ...
        # `overlap` is off for the reasons that `shardline.Checkpointer.save` gives. See also journal/jax.md.
        def save(self, step: int, state: Any, *, overlap: bool = False) -> Save: ...
        def snapshot(self, step: int, state: Any, *, overlap: bool = False) -> Save: ...


def _named_leaves(tree: Any) -> dict[str, Any]:
    leaves, paths = dict[str, Any](), dict[str, Any]()
    for path, leaf in jax.tree.leaves_with_path(tree, is_list_of_keyed):
        if (name := jax.tree_util.keystr(path, simple=True, separator=".")) in leaves:
            first, second = jax.tree_util.keystr(paths[name]), jax.tree_util.keystr(path)
            raise InvalidInputError(f"The leaves {first} and {second} would both be named {name!r}. Rename one.")
        leaves[name], paths[name] = leaf, path
    return leaves


def _passed_over(pinned: Pinned, like: Any, leaves: dict[str, Any], **options: Unpack[RestoreOptions]) -> list[str]:
    """A None, a list, a tuple or an empty dict may have gained leaves in training. Any other subset may be meant.

    Raise for a defaultdict that lacks a saved key, as the other Checkpointers do.
    """
    contents, names = pinned.contents(**options), set[str]()

    def visit(path: Any, node: Any) -> bool:
        if is_list_of_keyed(node):
            return True
        is_sequence = isinstance(node, list) or type(node) is tuple
        if node is None or is_sequence or gains_keys(node) or (isinstance(node, dict) and not node):
            name = jax.tree_util.keystr(path, simple=True, separator=".")
            saved = [each for each in contents.under(name) if not path or f"{each.name}.".startswith(f"{name}.")]
            # What is under a leaf's name is that leaf's, as the keys of a Keyed are.
            saved = [each for each in saved if leaves.keys().isdisjoint(accumulate(each.name.split("."), _joined))]
            if path and gains_keys(node):
                require_saved_keys(name, node, saved)
            names.update(each.name for each in saved)
        return False

    jax.tree.leaves_with_path(like, visit, is_leaf_takes_path=True)
    return sorted(names)


def _joined(prefix: str, key: str) -> str:
    return f"{prefix}.{key}"


def _new_launch() -> str:
    drawn = np.frombuffer(secrets.token_bytes(8), np.uint8)
    return bytes(multihost_utils.broadcast_one_to_all(drawn) if jax.process_count() > 1 else drawn).hex()
