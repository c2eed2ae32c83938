"""The `Checkpointer` for a JAX training loop."""

import secrets
import struct
from collections.abc import Iterator
from functools import partial
from typing import TYPE_CHECKING, Any, Literal, TypeVar, Unpack

import jax
import numpy as np
from jax.experimental import multihost_utils

import shardline
from shardline import RestoreOptions, Save, State
from shardline.adapter import StoreAddress, warn_of_passed_over, without_collections
from shardline.jax.restoring import read_leaves
from shardline.jax.saving import Locator
from shardline.jax.tree import Grown, StoredTree, named_leaves

Tree = TypeVar("Tree")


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

    def __init__(self, store: StoreAddress, run: str, **options: Any) -> None:
        self._stored_tree, self._locator = StoredTree(), Locator()
        if "launch" not in options:
            options["launch"] = _from_rank_0(secrets.token_bytes(8)).hex()
        super().__init__(store, run, rank=jax.process_index(), world_size=jax.process_count(), **options)

    # `rewind` is off for the reasons that `shardline.Checkpointer.restore` gives.
    def restore(  # type: ignore[override]
        self,
        like: Tree,
        step: int | Literal["held", "sound"] | None = None,
        *,
        rewind: bool = False,
        **options: Unpack[RestoreOptions],
    ) -> tuple[int | None, Tree]:
        """Return a step and its pytree, or `(None, like)` if the run has no checkpoint. All ranks call this.

        `like` has the wanted structure, with an array or a `jax.ShapeDtypeStruct` that gives each array's shape, dtype
        and sharding. It is not changed. The other arguments are as in `shardline.Checkpointer.restore`.
        """
        leaves, _ = named_leaves(tree := like)  # This refuses names that clash, even while there is nothing to restore.

        def read(pinned: shardline.Pinned, applying: RestoreOptions) -> None:
            nonlocal tree
            lost = (grown := Grown(pinned, like, applying)).lost()
            tree = jax.tree.unflatten(grown.structure, read_leaves(pinned, grown, **applying))
            warn_of_passed_over(lost)

        def read_at_once(pinned: shardline.Pinned, applying: RestoreOptions) -> None:
            without_collections(partial(read, pinned, applying))

        restored = self.restore_with_options(read_at_once, lambda _: leaves, options, step, rewind=rewind)
        self.prepare_adapted(without_collections(partial(self.adapt, tree, False)))
        return restored, tree

    def commit(self, step: int, state: Any, *, generation: int = 0) -> None:
        """Wait for the steps that compute the state, and then do as `shardline.Checkpointer.commit` does.

        A loop can end dozens of steps ahead of the devices, and the copy would overrun `stall_limit` behind those.
        """
        leaves = jax.tree.leaves(state)
        jax.block_until_ready([leaf for leaf in leaves if isinstance(leaf, jax.Array) and not leaf.is_deleted()])
        super().commit(step, state, generation=generation)

    def adapt(self, state: Any, overlap: bool) -> State:
        leaves, structure = named_leaves(state)
        return self._locator.locate(leaves | self._stored_tree.entries(state, leaves, structure), overlap)

    def choice_of_rank_0(self, own: tuple[int, int]) -> tuple[int, int] | None:
        step, number = struct.unpack("2q", _from_rank_0(struct.pack("2q", *own)))
        return step, number

    if TYPE_CHECKING:  # The base class takes only a mapping.

        def follow(  # type: ignore[override]
            self, state: Tree, every: int = 1, *, held: bool = False, **options: Unpack[RestoreOptions]
        ) -> Iterator[tuple[int, Tree]]:
            """It yields what `restore` returns: each step with its pytree."""

        def prepare(self, state: Any) -> None: ...
        # `overlap` is off for the reasons that `shardline.Checkpointer.save` gives. See also journal/jax.md.
        def save(self, step: int, state: Any, *, overlap: bool = False, generation: int = 0) -> Save: ...
        def snapshot(self, step: int, state: Any, *, overlap: bool = False, generation: int = 0) -> Save: ...


def _from_rank_0(data: bytes) -> bytes:
    own = np.frombuffer(data, np.uint8)
    return bytes(multihost_utils.broadcast_one_to_all(own) if jax.process_count() > 1 else own)
