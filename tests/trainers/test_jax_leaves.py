"""What `shardline.jax` does with each kind of leaf. It runs on four devices, without `jax.distributed`."""

import os
import secrets
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import optax
import pytest
from flax import linen, nnx
from flax.training.train_state import TrainState
from harness import COMMITTED, PATIENCE, Cluster
from jax.sharding import Mesh, NamedSharding, PartitionSpec
from open_bugs import beside_a_control, demand

from shardline import InvalidInputError, NotFoundError, PerRank
from shardline.jax import Checkpointer, saving

jax.config.update("jax_num_cpu_devices", 4)


@pytest.fixture
def ckpt(healthy: Cluster) -> Iterator[Checkpointer]:
    with Checkpointer(healthy.store, f"jax-{secrets.token_hex(4)}", timeout=PATIENCE) as opened:
        yield opened


def on_mesh(*spec: object) -> NamedSharding:
    return NamedSharding(Mesh(np.array(jax.devices()).reshape(2, 2), ("x", "y")), PartitionSpec(*spec))


def matrix(*spec: object, start: int = 0) -> jax.Array:
    return jax.device_put(np.arange(start, start + 96, dtype=np.float32).reshape(8, 12), on_mesh(*spec))


def outline(tree: Any) -> Any:
    def struct(leaf: jax.Array) -> jax.ShapeDtypeStruct:
        is_weak = getattr(leaf, "weak_type", False)
        return jax.ShapeDtypeStruct(leaf.shape, leaf.dtype, sharding=leaf.sharding, weak_type=is_weak)

    return jax.tree.map(struct, tree)


def assert_same(tree: Any, expected: Any) -> None:
    def facts(leaf: Any) -> object:
        if not isinstance(leaf, jax.Array):
            return type(leaf), repr(leaf)
        data = jax.random.key_data(leaf) if jnp.issubdtype(leaf.dtype, jax.dtypes.prng_key) else leaf
        return leaf.shape, leaf.dtype, data.weak_type, np.asarray(data).tobytes()

    assert jax.tree.structure(tree) == jax.tree.structure(expected)
    for leaf, other in zip(jax.tree.leaves(tree), jax.tree.leaves(expected), strict=True):
        assert facts(leaf) == facts(other)
        assert not isinstance(leaf, jax.Array) or leaf.sharding.is_equivalent_to(other.sharding, leaf.ndim)


def every_kind(seed: int) -> dict[str, Any]:
    noise = np.random.default_rng(seed).integers(0, 256, (8, 8), np.uint8)
    dtypes = "bfloat16", "float16", "float8_e4m3fn", "float8_e5m2", "uint32", "complex64"
    return {
        "any bits": {name: jax.device_put(np.tile(noise, 4).view(jnp.dtype(name)), on_mesh("x")) for name in dtypes},
        "narrow": [jnp.asarray(noise % 2).astype(name) for name in ("int4", "float4_e2m1fn", "bool")],
        "sharded": [matrix(*spec, start=seed) for spec in [(), ("x",), (None, "y"), ("y", "x"), (("x", "y"),)]],
        "offloaded": jax.device_put(matrix(start=seed), on_mesh("x").with_memory_kind("pinned_host")),
        "weak": jax.device_put(jnp.full((4, 4), seed / 3), on_mesh("x", "y")),
        "odd": (jnp.zeros((0, 3)), jnp.int32(seed), jnp.asarray(seed / 3), jnp.full((2, 3), seed / 3), None),
        "keys": [
            jax.random.key(seed),
            jax.device_put(jax.random.split(jax.random.key(seed, impl="rbg"), 4), on_mesh("y")),
            jax.random.PRNGKey(seed),
        ],
        "python": (seed, 10**30 * seed, seed / 7, str(seed), bytes([seed]), seed == 1),
        "numpy": (noise.astype(np.int64) << 40, np.float64(seed / 7), np.array(seed)),
    }


@pytest.mark.parametrize("overlap", [False, True])
def test_every_kind_of_leaf_comes_back_and_like_is_not_changed(ckpt: Checkpointer, overlap: bool) -> None:
    step, fresh = ckpt.restore(like := every_kind(2))
    assert step is None and fresh is like
    assert ckpt.save(7, every_kind(1), overlap=overlap).wait(PATIENCE) == COMMITTED
    step, restored = ckpt.restore(like)
    assert step == 7
    assert_same(restored, every_kind(1))
    assert_same(like, every_kind(2))


def test_like_may_be_structs_with_other_shardings(ckpt: Checkpointer) -> None:
    arrays = {name: tree for name, tree in every_kind(1).items() if name not in ("python", "numpy")}
    assert ckpt.restore(outline(arrays))[0] is None
    ckpt.commit(1, arrays)
    arrays["sharded"].reverse()
    assert_same(ckpt.restore(outline(arrays))[1], arrays)


def test_like_may_come_from_eval_shape(ckpt: Checkpointer) -> None:
    ckpt.commit(1, matrix("x"))
    _, unplaced = ckpt.restore(jax.eval_shape(lambda: jnp.zeros((8, 12))))
    assert np.array_equal(unplaced + matrix("y"), 2 * matrix())  # This raises if the array is tied to one device.
    with jax.set_mesh(mesh := jax.make_mesh((4,), ("z",))):
        like = jax.eval_shape(lambda: jnp.zeros((8, 12), out_sharding=PartitionSpec("z")))
        _, placed = ckpt.restore(like)
        assert ckpt.save(2, placed, overlap=True).wait(PATIENCE) == COMMITTED
        weak_like = jax.ShapeDtypeStruct(like.shape, like.dtype, sharding=like.sharding, weak_type=True)
        assert_same(ckpt.restore(weak_like)[1], placed)
        ckpt.commit(3, np.asarray(placed))  # NumPy knows no weak types, so `like` decides.
        weak = ckpt.restore(weak_like)[1]
    assert weak.weak_type and weak.sharding.is_equivalent_to(placed.sharding, 2) and np.array_equal(weak, placed)
    assert_same(placed, jax.device_put(matrix(), NamedSharding(mesh, PartitionSpec("z"))))
    with pytest.raises(InvalidInputError, match="set_mesh"):
        ckpt.restore(like)


def test_a_train_states_step_may_be_an_int_on_one_side_and_an_array_on_the_other(ckpt: Checkpointer) -> None:
    tx = optax.adam(1e-3)

    def create(seed: int) -> TrainState:
        params = linen.Dense(3).init(jax.random.key(seed), jnp.ones(2))
        return TrainState.create(apply_fn=None, params=params, tx=tx)

    def train(state: TrainState) -> TrainState:
        return state.apply_gradients(grads=state.params)

    ckpt.commit(1, jitted := jax.jit(train)(create(1)))
    assert_same(ckpt.restore(create(2))[1], jitted.replace(step=1))
    ckpt.commit(2, eager := train(jitted.replace(step=1)))
    assert_same(ckpt.restore(jitted)[1], eager.replace(step=jnp.asarray(2)))
    ckpt.commit(3, {"step": 2.5})
    with pytest.raises(InvalidInputError, match=r"saved as 2\.5"):
        ckpt.restore({"step": jnp.asarray(0)})


def test_an_nnx_model_with_its_optimizer_and_generators_goes_on_with_equal_bits(ckpt: Checkpointer) -> None:
    def create(seed: int) -> Any:
        rngs = nnx.Rngs(seed)
        model = nnx.Sequential(nnx.Linear(4, 4, rngs=rngs), nnx.BatchNorm(4, rngs=rngs), nnx.Dropout(0.3, rngs=rngs))
        return model, nnx.Optimizer(model, optax.adamw(0.1), wrt=nnx.Param)

    @nnx.jit
    def train(model: Any, optimizer: Any) -> Any:
        loss, grads = nnx.value_and_grad(lambda model: (model(jnp.eye(4)) ** 2).sum())(model)
        optimizer.update(model, grads)
        return loss

    train(*(first := create(1)))
    ckpt.commit(1, nnx.state(first))
    nnx.update(second := create(2), ckpt.restore(nnx.state(second))[1])
    third = ckpt.restore(nnx.eval_shape(lambda: create(3)))[1]
    losses = [[float(train(*each)) for _ in range(3)] for each in (first, second, third)]
    assert losses[0] == losses[1] == losses[2]


@pytest.fixture
def late_reads(monkeypatch: pytest.MonkeyPatch) -> Iterator[threading.Event]:
    """Hold the copy thread back until the event is set. It then has no view yet that could keep a buffer alive."""
    go_on, read = threading.Event(), saving._read
    monkeypatch.setattr(saving, "_read", lambda *arguments: go_on.wait(PATIENCE) and read(*arguments))
    yield go_on
    go_on.set()


def addresses(array: jax.Array) -> list[int]:
    return [shard.data.unsafe_buffer_pointer() for shard in array.addressable_shards]


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("verb", ["save", "snapshot"])
def test_the_state_may_be_donated_at_once(
    healthy: Cluster, ckpt: Checkpointer, late_reads: threading.Event, verb: str, overlap: bool
) -> None:
    train = jax.jit(lambda weights: weights + 1, donate_argnums=0)
    weights, seen = train(matrix("x")), np.arange(5)
    before, offloaded = addresses(weights), jax.device_put(matrix(), on_mesh("x").with_memory_kind("pinned_host"))
    if not overlap:
        late_reads.set()
    save = getattr(ckpt, verb)(1, {"weights": weights, "seen": seen, "offloaded": offloaded}, overlap=overlap)
    newer = jax.block_until_ready(train(weights))
    seen += 1
    offloaded.delete()
    assert weights.is_deleted() and addresses(newer) == before  # The step has really overwritten the saved buffers.
    late_reads.set()
    assert save.wait(PATIENCE).status == ("committed" if verb == "save" else "held")
    ckpt.close()  # It commits the snapshot.
    with Checkpointer(healthy.store, ckpt.run, read_only=True) as reader:
        restored = reader.restore({"weights": newer, "seen": seen, "offloaded": matrix()})[1]
    assert_same(restored, {"weights": matrix("x", start=1), "seen": np.arange(5), "offloaded": matrix()})


def test_a_step_that_hangs_fails_the_save_at_the_stall_limit(healthy: Cluster) -> None:
    class Hanging:
        def is_ready(self) -> bool:
            return False

        is_deleted = is_ready

    with pytest.MonkeyPatch.context() as patch, Checkpointer(healthy.store, "jax-hangs", stall_limit=0.2) as ckpt:
        patch.setattr(saving, "local_data", lambda leaf: {leaf.device: Hanging()})
        outcome = ckpt.save(1, {"w": jnp.ones(3)}).wait(PATIENCE)
        assert outcome.status == "failed" and "stall_limit" in outcome.reason


def test_a_commit_waits_for_the_steps_that_are_queued(ckpt: Checkpointer) -> None:
    """JAX returns from a step before it has run. The time until it has must not count toward `stall_limit`."""
    train = jax.jit(lambda weights: jnp.linalg.matrix_power(weights, 1024))
    were_ready, save = [], ckpt.save

    def note_and_save(step: int, state: Any, generation: int) -> Any:
        were_ready.append((state["w"].is_ready(), generation))
        return save(step, state, generation=generation)

    with mock.patch.object(ckpt, "save", note_and_save):
        ckpt.commit(1, {"w": train(jnp.eye(1024))}, generation=2)
    assert were_ready == [(True, 2)]


def test_a_box_that_several_devices_hold_is_given_once(ckpt: Checkpointer) -> None:
    boxes = ckpt.adapt([matrix(), matrix("x")], False).sources.boxes
    assert [[(each.offset, each.replicas) for each in boxes if each.name == name] for name in "01"] == [
        [((0, 0), 1)],
        [((0, 0), 1), ((4, 0), 1)],
    ]


def test_describe_and_the_options_of_a_restore(ckpt: Checkpointer) -> None:
    ckpt.commit(5, {"old": {"w": matrix("x"), "step": jnp.int32(5)}, "key": jax.random.key(1), "note": "hello"})
    described = ckpt.describe()
    assert described and (described.step, described.world_size, list(described.values)) == (5, 1, ["note"])
    assert described.tensors == {"old.w": ((8, 12), np.float32), "old.step": ((), np.int32), "key": ((2,), np.uint32)}

    wider = jax.device_put(np.full((12, 12), -1, jnp.bfloat16), on_mesh("y"))
    like = {"new": {"w": wider, "step": 0}, "added": matrix()}
    with pytest.raises(NotFoundError, match="added"):
        ckpt.restore(like, rename={"old": "new"}, cast=True, resize=["new.w"])
    _, tree = ckpt.restore(like, rename={"old": "new"}, cast=True, resize=["new.w"], missing="skip")
    assert ckpt.last_restore and ckpt.last_restore.missing == ("added",)
    assert_same(
        tree,
        like
        | {"new": {"w": jax.device_put(wider.at[:8].set(matrix().astype(wider.dtype)), wider.sharding), "step": 5}},
    )


def test_a_named_step_and_a_rewind(ckpt: Checkpointer) -> None:
    for step in (1, 2):
        ckpt.commit(step, {"w": matrix(start=step), "loader": PerRank(step)})
    like = {"w": matrix(), "loader": (loader := PerRank(0))}
    assert [ckpt.restore(like, 1)[0], ckpt.restore(like)[0], ckpt.restore(like, 1, rewind=True)[0]] == [1, 2, 1]
    assert_same(ckpt.restore(like), (1, {"w": matrix(start=1), "loader": PerRank(1)}))
    assert loader.value == 0


def deleted() -> jax.Array:
    (array := matrix()).delete()
    return array


@pytest.mark.parametrize(
    ("make", "message"),
    [
        (lambda: {"a.b": 1, "a": {"b": matrix()}}, r"\['a'\]\['b'\] and \['a\.b'\] would both be named 'a\.b'"),
        (lambda: {"w": deleted()}, "'w' has been donated"),
        (lambda: {"w": outline(matrix())}, "'w' is a ShapeDtypeStruct"),
        (lambda: {"f": print}, "'f' cannot be saved"),
    ],
)
def test_what_cannot_be_saved_is_refused_by_name(ckpt: Checkpointer, make: Callable[[], Any], message: str) -> None:
    with pytest.raises(InvalidInputError, match=message):
        ckpt.save(1, make())
    ckpt.commit(2, {"w": matrix()})


def test_what_cannot_be_restored_is_refused_by_name(ckpt: Checkpointer) -> None:
    ckpt.commit(1, {"a": {"b": np.array([1 << 40])}})
    with pytest.raises(InvalidInputError, match="would both be named"):
        ckpt.restore({"a.b": np.array([0]), "a": {"b": np.array([0])}})
    with pytest.raises(InvalidInputError, match="jax_enable_x64"):
        ckpt.restore({"a.b": jax.ShapeDtypeStruct((1,), np.int64)})
    with pytest.raises(InvalidInputError, match="was saved as int64"):
        ckpt.restore({"a.b": jnp.zeros(1)})


def test_it_needs_only_jax() -> None:
    absent = "import sys; sys.modules.update(dict.fromkeys(['torch', 'flax', 'optax', 'orbax']))"
    subprocess.run([sys.executable, "-c", f"{absent}; import shardline.jax"], check=True)


def test_the_loop_in_the_documentation_runs_and_resumes(healthy: Cluster) -> None:
    program = (Path(__file__).parents[2] / "docs" / "jax.md").read_text().split("```python\n")[1].split("```")[0]
    for last in (None, 100):
        printed = subprocess.check_output([sys.executable, "-c", program], env=os.environ | {"STORE": healthy.store})
        assert printed.decode() == f"resuming after step {last}\n"


@pytest.mark.parametrize(("at_first", "later"), [(None, 0.5), ([], [0.5]), ([0.5], [0.5, 0.4]), ({}, {"a": 0.5})])
def test_a_restore_says_what_has_no_place_yet(
    ckpt: Checkpointer, caplog: pytest.LogCaptureFixture, at_first: Any, later: Any
) -> None:
    """A container grows. But None is how a JAX program leaves a part out, so the restore does not ask for that."""
    ckpt.commit(1, {"step": 1, "best": later, "best_step": 1})
    ckpt.restore({"best": later})
    assert caplog.messages == []
    if at_first is not None:
        assert (ckpt.restore({"step": 0, "best": at_first}), caplog.messages) == ((1, {"step": 1, "best": later}), [])
        return
    assert ckpt.restore({"step": 0, "best": at_first}) == (1, {"step": 1, "best": at_first})
    (warning,) = caplog.messages
    assert warning.startswith("'best") and "and 0 more were saved, but" in warning


def test_a_key_gets_another_generator_only_with_cast(ckpt: Checkpointer) -> None:
    ckpt.commit(1, saved := {"key": jax.random.key(1, impl="rbg")})
    like = {"key": jax.random.key(0, impl="unsafe_rbg")}
    with pytest.raises(InvalidInputError, match="saved as key<rbg>"):
        ckpt.restore(like)
    with pytest.raises(InvalidInputError, match="saved as key<rbg>"):
        ckpt.restore({"new": like["key"]}, rename={"key": "new"})
    assert_same(ckpt.restore(like, cast=True)[1], {"key": jax.random.key(1, impl="unsafe_rbg")})
    assert_same(ckpt.restore({"key": jax.random.key(0, impl="rbg")})[1], saved)


@beside_a_control("kind", "arrays", "keys", "root", reason="journal/bugs/jax-drops-some-gained-entries.md")
def test_any_list_gets_the_items_that_it_had_gained(ckpt: Checkpointer, kind: str) -> None:
    def tree(length: int) -> Any:
        items = [jax.random.key(n) if kind == "keys" else jnp.ones(2) for n in range(length)]
        return items if kind == "root" else {"items": items}

    ckpt.commit(1, tree(3))
    demand(len(jax.tree.leaves(ckpt.restore(tree(1))[1])) == 3, "the list has kept the length that `like` has")
