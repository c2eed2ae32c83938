"""What an adapter's worker spends on a checkpoint's names and trees, before it knows what to read.

    python -m benchmarks.scale.trees --writers 16384 --names 660000

The agent's answers are made beforehand, so reading the trees' bytes is left out. Each writer has a dict of weights,
and a dict for each parameter of which it holds optimizer state.
"""

import time
from types import SimpleNamespace
from typing import Any

import msgspec
import typer

from benchmarks.scale.models import Kind, Model
from shardline.format.tables import unpack_layout
from shardline.plan.boxes import VALUE, Tensor
from shardline.protocol import agent_api
from shardline.state.tree import PLACED, Branch, RankEntry, Tree
from shardline.worker.restore.pinned import Pinned


def trees_of(names: list[str]) -> dict[str, bytes]:
    pairs = [name.split(".", 1) for name in names if "." in name]
    weights, stepped = (tuple(name for state, name in pairs if state == each) for each in ("model", "master"))
    states = "master", "exp_avg", "exp_avg_sq"
    keys = {"": ("model", "optimizer"), "model.": weights, "optimizer.": stepped}
    keys |= {f"optimizer.{name}.": states for name in stepped}
    tree = Tree({prefix: Branch({}, own) for prefix, own in keys.items()})
    tree.notes = dict.fromkeys(tree.leaves(), (PLACED,))
    return {name: data for part in tree.parts() for name, data in part.entries().items()}


def main(writers: int = 16_384, names: int = 660_000) -> None:
    model, trees = Model(Kind.MOE, names, writers), dict[str, bytes]()
    for rank in range(writers):
        trees |= (own := trees_of([each.name for each in unpack_layout(model.state_of(rank, writers).layout).tensors]))
    leaves = {name for data in trees.values() for name in Tree.unpack(data).notes}
    tensors = [
        Tensor(name, *((VALUE, ()) if name in trees else ("float32", (2048, 7168))))
        for name in sorted({*leaves, *trees})
    ]
    listing = msgspec.msgpack.encode(agent_api.Contents(tensors))
    print(f"{len(leaves):,} names, and {len(trees):,} trees of {sum(map(len, trees.values())) / 1e6:.0f} MB")
    del leaves, tensors
    for label, entry in ("the same ranks", RankEntry(tuple(own))), ("another count of ranks", None):

        class Answered(Pinned):
            _entry = entry

            def _ask(self, _: object) -> Any:
                yield msgspec.msgpack.decode(listing, type=agent_api.Contents), None

            def read_aside(self, names: Any) -> dict[str, Any]:
                return {name: trees[name] for name in names}

        nothing: Any = SimpleNamespace(number=0, round=0, source=SimpleNamespace(step=1, world_size=writers, serial=1))
        link: Any = SimpleNamespace(protocol=SimpleNamespace(member=SimpleNamespace(rank=0, world_size=writers)))
        pinned, began = Answered(nothing, link, 0), time.process_time()
        pinned.contents()  # the PyTorch adapter asks twice
        contents, listed = pinned.contents(), time.process_time()
        pinned.saved(contents, [])
        print(f"On {label}: {listed - began:.2f} CPU s for the names, {time.process_time() - listed:.2f} for the trees")
        del pinned, contents


if __name__ == "__main__":
    typer.run(main)
