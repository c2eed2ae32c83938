"""A JAX leaf comes back with all that its template or its save says: its devices, memory, layout and marks."""

import secrets

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from harness import PATIENCE
from jax.experimental.layout import Format, Layout
from jax.sharding import AxisType, Mesh, NamedSharding
from jax.sharding import PartitionSpec as P

from shardline.jax import Checkpointer
from trainers import test_jax_leaves  # noqa: F401 (It sets the number of devices.)

WHOLE = np.arange(64, dtype=np.float32).reshape(8, 8)


@pytest.fixture
def ckpt(healthy):
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as opened:
        yield opened


def explicit(data, model):
    return jax.make_mesh((data, model), ("data", "model"), (AxisType.Explicit,) * 2, devices=jax.devices()[:4])


def placed():
    first, second = (NamedSharding(Mesh(each, ("x",)), P("x")) for each in (jax.devices()[:2], jax.devices()[2:4]))
    alone = jax.sharding.SingleDeviceSharding(jax.devices()[3])
    places = first, second, alone, Format(Layout((1, 0)), second), alone.with_memory_kind("pinned_host")
    marked = NamedSharding(explicit(2, 2), P("model", reduced={"data"}))
    weak = jnp.full((8, 8), 0.5)
    return [
        *(jax.device_put(WHOLE, each) for each in (*places, first.with_memory_kind("pinned_host"))),
        jax.device_put(weak, first.with_memory_kind("pinned_host")),
        jax.sharding.reshard(jax.device_put(WHOLE, marked.update(spec=P("model"))), marked),
        jnp.asarray(WHOLE),
    ]


def facts(leaves):
    return [(each.format, each.committed, jax.typeof(each), np.asarray(each).tolist()) for each in leaves]


@pytest.mark.parametrize("template", ["arrays", "structs", "none"])
def test_a_leaf_comes_back_where_and_as_it_lay(ckpt, template):
    leaves = placed()
    state = {"history": leaves, "meshes": [leaves[0], leaves[1], leaves[-2]]}
    ckpt.commit(1, state)
    structs = [
        jax.ShapeDtypeStruct(each.shape, each.dtype, sharding=each.format, weak_type=each.weak_type)
        for each in leaves[:-1]
    ]
    like = state | {"history": {"arrays": leaves, "structs": structs, "none": []}[template]}
    assert facts(ckpt.restore(like)[1]["history"]) == facts(leaves)


def test_a_weak_scalar_of_one_device_comes_back_under_a_mesh(ckpt):
    like = {"count": jnp.asarray(0)}
    ckpt.commit(1, saved := {"count": jnp.asarray(3)})
    with jax.set_mesh(explicit(2, 2)):
        restored = ckpt.restore(like)[1]
    assert facts(restored.values()) == facts(saved.values())


def unreduced(mesh):
    with jax.set_mesh(mesh):
        left, right = jax.device_put(WHOLE, P("model", "data")), jax.device_put(WHOLE, P("data"))
        return jnp.einsum("ij,jk->ik", left, right, out_sharding=P("model", None, unreduced={"data"}))


@pytest.mark.parametrize("overlap", [False, True])
def test_each_device_gets_its_own_term_of_an_unreduced_array_back(ckpt, overlap):
    gradient = unreduced(explicit(2, 2))
    assert ckpt.save(1, {"g": gradient, "past": [gradient]}, overlap=overlap).wait(PATIENCE).status == "committed"
    for restored in jax.tree.leaves(ckpt.restore({"g": gradient, "past": []})[1]):
        assert jax.typeof(restored) == jax.typeof(gradient)
        terms = ([(at.device, at.data.tolist()) for at in each.addressable_shards] for each in (restored, gradient))
        assert next(terms) == next(terms)


@pytest.mark.parametrize(("saved", "wanted"), [((2, 2), (4, 1)), ((4, 1), (2, 2))])
def test_an_unreduced_array_keeps_its_sum_on_another_mesh(ckpt, saved, wanted):
    ckpt.commit(1, {"g": unreduced(explicit(*saved))})
    restored = ckpt.restore({"g": unreduced(mesh := explicit(*wanted))})[1]["g"]
    assert np.array_equal(jax.sharding.reshard(restored, NamedSharding(mesh, P())), WHOLE @ WHOLE)
