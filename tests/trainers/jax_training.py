"""One process of a Flax and Optax job that donates its state at every step. It records what it does for test_jax.py."""

import argparse
import hashlib
import json
import os
import time
from pathlib import Path
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
import optax
import orbax.checkpoint as ocp
from flax import linen
from flax.training.train_state import TrainState
from jax.experimental import multihost_utils
from jax.sharding import Mesh, NamedSharding, PartitionSpec

from shardline import PerRank
from shardline.jax import Checkpointer, saving

SAVED_STEP, LAST_STEP = 3, 6
TABLE_BYTES = 24 << 20
"""The size of a constant that all devices hold. It is too large for a save to compare its copies whole."""


class Net(linen.Module):
    @linen.compact
    def __call__(self, tokens: jax.Array) -> jax.Array:
        x = linen.Embed(96, 48)(tokens)
        for _ in range(2):
            x = x + linen.Dropout(0.1, deterministic=False)(linen.gelu(linen.Dense(48)(x)))
        return linen.Dense(96)(x)


class State(TrainState):
    key: jax.Array
    table: jax.Array


NET = Net()
OPTIMIZER = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(optax.cosine_decay_schedule(1e-2, 10)))


def create(seed: int) -> Any:
    key = jax.random.key(seed)
    params = NET.init(key, jnp.zeros((1, 4), int))["params"]
    table = jnp.arange(seed, seed + TABLE_BYTES // 4).reshape(-1, 32, 32)
    return State.create(apply_fn=None, params=params, tx=OPTIMIZER, key=key, table=table)


def train(state: Any) -> tuple[Any, jax.Array]:
    key, dropout = jax.random.split(state.key)
    rows = ((state.step * 12 + jnp.arange(12)[:, None]) * 7 + jnp.arange(9) * 3) % 96

    def loss_of(params: Any) -> jax.Array:
        logits = NET.apply({"params": params}, rows[:, :-1], rngs={"dropout": dropout})
        return optax.softmax_cross_entropy_with_integer_labels(logits, rows[:, 1:]).mean()

    loss, grads = jax.value_and_grad(loss_of)(state.params)
    return state.apply_gradients(grads=grads).replace(key=key), loss


def digest(state: Any) -> str:
    leaves = jax.tree.leaves(state.replace(key=jax.random.key_data(state.key)))
    whole = multihost_utils.process_allgather(leaves, tiled=True)
    return hashlib.sha256(b"".join(each.tobytes() for each in whole)).hexdigest()


def documented_import() -> Any:
    page = (Path(__file__).parents[2] / "docs" / "jax.md").read_text()
    exec(page.split("## Moving from Orbax")[1].split("```python\n")[1].split("```")[0], names := dict[str, Any]())
    return names["restore_or_import"]


def save_uneven_leaves(ckpt: Checkpointer) -> dict[str, object]:
    """Save an array that only the first process holds, as in a pipeline, and leaves that each has made alone."""
    first_stage = NamedSharding(Mesh(np.array(jax.devices()[:2]), ("x",)), PartitionSpec("x"))

    def tree(value: int, local: int) -> dict[str, Any]:
        stage = jax.make_array_from_callback((4,), first_stage, lambda _: np.full(2, value, np.int32), np.int32)
        whole = first_stage.update(spec=PartitionSpec())
        return {
            "stage": stage,
            "bias": jax.make_array_from_callback((3,), whole, lambda _: np.full(3, value, np.int32), np.int32),
            "local": jax.device_put(local, jax.local_devices()[0]),
            "own": PerRank(value + ckpt.rank),
        }

    with jax.set_mesh(None):
        differing = ckpt.save(1, tree(7, local=ckpt.rank)).wait()
        ckpt.commit(2, tree(7, local=5))
        restored = ckpt.restore(tree(0, local=0))[1]
    assert all(shard.data.tolist() == [7] * 3 for shard in restored["bias"].addressable_shards)
    stage = [item for shard in restored["stage"].addressable_shards for item in shard.data.tolist()]
    return {
        "differing": [differing.status, "'local'" in differing.reason],
        "restored": [stage, int(restored["local"]), restored["own"].value],
    }


def main(store: str, mode: str, folder: Path, orbax: Path, seed: int, mesh: Mesh) -> None:
    def record(**facts: object) -> None:
        with (folder / f"{jax.process_index()}.jsonl").open("a") as file:
            print(json.dumps(facts), file=file)

    def counting_read(data: Any, transfers: Any, deadline: float) -> bool:
        transfers = list(transfers)
        sizes.extend(each.size for each in transfers)
        return read(data, transfers, deadline)

    read, saving._read, sizes = saving._read, counting_read, []
    if jax.process_index() == 1:  # This one has its device cut out its part of a replica, as on an accelerator.
        saving.is_in_host_memory = lambda data: bool(data.sharding.memory_kind != "device")

    specs = PartitionSpec(), PartitionSpec("model"), PartitionSpec("data", "model"), PartitionSpec()
    shardings = jax.tree.map(lambda leaf: NamedSharding(mesh, specs[leaf.ndim]), jax.eval_shape(lambda: create(seed)))
    initialize = jax.jit(lambda: create(seed), out_shardings=shardings)
    step_once = jax.jit(train, donate_argnums=0, out_shardings=(shardings, NamedSharding(mesh, PartitionSpec())))

    if mode == "orbax":
        state = initialize()
        with ocp.CheckpointManager(orbax) as manager:
            for step in range(1, LAST_STEP + 1):
                state, loss = step_once(state)
                record(step=step, loss=float(loss), digest=digest(state))
                if step == SAVED_STEP:
                    manager.save(step, args=ocp.args.StandardSave(state))
        return

    with jax.set_mesh(mesh), Checkpointer(store, "run", host=f"host-{jax.process_index()}", timeout=120) as ckpt:
        if mode == "uneven":
            record(**save_uneven_leaves(ckpt))
            return
        like = initialize.eval_shape()
        last, state = documented_import()(ckpt, like, orbax) if mode == "import" else ckpt.restore(like)
        state = initialize() if last is None else state
        record(step=last or 0, digest=digest(state))
        snapshot = None
        for step in range((last or 0) + 1, LAST_STEP + 1):
            state, loss = step_once(state)  # The snapshot of the step before may still be copying.
            record(step=step, loss=float(loss), digest=digest(state))
            if mode == "snapshot":
                if snapshot:
                    record(snapshot=snapshot.step, status=snapshot.wait().status)
                if step > SAVED_STEP:
                    time.sleep(600)  # The test kills the job here.
                snapshot = ckpt.snapshot(step, state, overlap=True)
            elif mode == "save" and step == SAVED_STEP:
                ckpt.commit(step, state)
                record(bytes_read=sum(sizes))
            elif mode == "save" and step == LAST_STEP - 1:
                while not (folder / "go-on").exists():
                    time.sleep(0.05)
                ckpt.save(step, state)
                record(saving=step)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    for name, kind in {"store": str, "mode": str, "folder": Path, "orbax": Path, "address": str}.items():
        parser.add_argument(name, type=kind)
    for name in "seed", "rank", "processes", "data", "model":
        parser.add_argument(name, type=int)
    args = parser.parse_args()
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    jax.config.update("jax_platforms", "cpu")
    jax.config.update("jax_num_cpu_devices", args.data * args.model // args.processes)
    jax.distributed.initialize(args.address, args.processes, args.rank, coordinator_bind_address=args.address)
    devices = np.array(jax.devices()).reshape(args.data, args.model)
    main(args.store, args.mode, args.folder, args.orbax, args.seed, Mesh(devices, ("data", "model")))
