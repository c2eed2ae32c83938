"""What an adapter's worker spends on a checkpoint's names and trees, before it knows what to read.

    python -m benchmarks.scale.trees --writers 16384 --names 660000

The agent's answers are made beforehand, so reading the trees' bytes is left out. Each writer has a dict of weights,
and a dict for each parameter of which it holds optimizer state. The walk is that of one rank's state, in two objects.
"""

import gc
import time
from types import SimpleNamespace
from typing import Any

import msgspec
import numpy as np
import typer

from benchmarks.scale.models import Kind, Model
from shardline import Shard
from shardline.format.manifest import build_index
from shardline.format.tables import unpack_layout
from shardline.plan.boxes import VALUE, Tensor
from shardline.plan.save import Chunks
from shardline.plan.tensors import Tensors
from shardline.protocol import agent_api
from shardline.state.rebuilding import Later, Mode
from shardline.state.tree import PLACED, Branch, RankEntry, Tree
from shardline.worker.restore.pinned import Pinned
from shardline.worker.restore.template import Template

_STATES = "master", "exp_avg", "exp_avg_sq"


def keys_of(model: Model, rank: int, ranks: int) -> list[tuple[str, ...]]:
    """Return the rank's weights, and those of which it has optimizer state."""
    names = [each.name for each in unpack_layout(model.state_of(rank, ranks).layout).tensors]
    pairs = [name.split(".", 1) for name in names if "." in name]
    return [tuple(name for state, name in pairs if state == each) for each in ("model", "master")]


def trees_of(weights: tuple[str, ...], stepped: tuple[str, ...]) -> dict[str, bytes]:
    keys = {"": ("model", "optimizer"), "model.": weights, "optimizer.": stepped}
    keys |= {f"optimizer.{name}.": _STATES for name in stepped}
    tree = Tree({prefix: Branch({}, own) for prefix, own in keys.items()})
    tree.notes = dict.fromkeys(tree.leaves(), (PLACED,))
    return {name: data for part in tree.parts() for name, data in part.entries().items()}


def listing_of(trees: dict[str, bytes]) -> bytes:
    leaves = {name for data in trees.values() for name in Tree.unpack(data).notes}
    print(f"{len(leaves):,} names, and {len(trees):,} trees of {sum(map(len, trees.values())) / 1e6:.0f} MB")
    tensors = [
        Tensor(name, *((VALUE, ()) if name in trees else ("float32", (1,)))) for name in sorted({*leaves, *trees})
    ]
    none, corners = np.zeros(0, np.int64), np.zeros((0, 1), np.int64)
    index = build_index(Tensors.of(tensors), Chunks(none, corners, corners, none, none))
    return msgspec.msgpack.encode(agent_api.Contents(index.root.first_names, index.pages))


class InObjects(Template):
    """An object must get just what was saved, which asks more of the trees than a program's own dict does."""

    def entry(self, name: str, held: Any, mode: Mode) -> Later:
        return super().entry(name, held, Mode.NEW)


def main(writers: int = 16_384, names: int = 660_000) -> None:
    model, trees = Model(Kind.MOE, names, writers), dict[str, bytes]()
    for rank in range(writers):
        trees |= (own := trees_of(*keys_of(model, rank, writers)))
    listing, shard = listing_of(trees), Shard(np.zeros(1, np.float32), (1,), (0,))
    for label, ranks in ("the same ranks", writers), ("another count of ranks", writers * 3 // 4):

        class Answered(Pinned):
            _entry = RankEntry(tuple(own))

            def _ask(self, _: object) -> Any:
                yield msgspec.msgpack.decode(listing, type=agent_api.Contents), None

            def read_aside(self, names: Any) -> dict[str, Any]:
                return {name: trees[name] for name in names}

        weights, stepped = keys_of(model, ranks - 1, ranks)
        state = {
            "model": dict.fromkeys(weights, shard),
            "optimizer": {x: dict.fromkeys(_STATES, shard) for x in stepped},
        }
        source = SimpleNamespace(step=1, world_size=writers, serial=1)
        nothing: Any = SimpleNamespace(number=0, round=0, source=source, checkpoint=None)
        link: Any = SimpleNamespace(protocol=SimpleNamespace(member=SimpleNamespace(rank=ranks - 1, world_size=ranks)))
        gc.collect()
        pinned, times = Answered(nothing, link, 0), [time.process_time()]
        contents = pinned.contents()
        assert all(f"model.{name}" in contents for name in weights)
        times.append(time.process_time())
        template = InObjects(pinned, {}, [f"model.{name}" for name in weights])
        times.append(time.process_time())
        template.plan(state)
        assert len(template.flat) == len(weights) + len(_STATES) * len(stepped)
        spent = np.diff([*times, time.process_time()])
        print(
            f"On {label}: {spent[0]:.2f} CPU s for the names, {spent[1]:.2f} for the trees, {spent[2]:.2f} for the walk"
        )
        del pinned, contents, template


if __name__ == "__main__":
    typer.run(main)
