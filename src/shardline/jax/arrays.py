"""Where the parts of a JAX array are, and how an array is built from restored parts."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import lru_cache
from typing import Any, NamedTuple

import jax
import jax.numpy as jnp
from jax.experimental.layout import Format, Layout
from jax.sharding import NamedSharding, PartitionSpec, SingleDeviceSharding
from numpy.typing import NDArray

from shardline import InvalidInputError

_ARRAYS = jax.Array | jax.ShapeDtypeStruct


class Box(NamedTuple):
    offset: tuple[int, ...]
    shape: tuple[int, ...]


class Holder(NamedTuple):
    """One device of this process that holds a box, and this process's place among all processes that hold it."""

    device: jax.Device
    replica: int
    replicas: int


def is_array(leaf: object) -> bool:
    return isinstance(leaf, _ARRAYS)


def is_key(leaf: Any) -> bool:
    return _is_of_keys(leaf.dtype)


@lru_cache(maxsize=64)
def _is_of_keys(dtype: Any) -> bool:
    return bool(jax.dtypes.issubdtype(dtype, jax.dtypes.prng_key))


def stored_type(leaf: Any) -> tuple[tuple[int, ...], Any]:
    """Return the shape and dtype that the checkpoint has for this array.

    A typed key is stored as its integers. An unreduced array is a sum that is yet to be taken, and is stored as its
    terms along a new first axis, since adding them sooner than the program does would round otherwise.
    """
    stored = _key_data_type(leaf.shape, leaf.dtype) if is_key(leaf) else leaf
    if axes := unreduced_axes(leaf.sharding):
        return (math.prod(leaf.sharding.mesh.shape[each] for each in axes), *stored.shape), stored.dtype
    return stored.shape, stored.dtype


def unreduced_axes(sharding: Any) -> tuple[str, ...]:
    if not (isinstance(sharding, NamedSharding) and sharding.spec.unreduced):
        return ()
    return tuple(each for each in sharding.mesh.axis_names if each in sharding.spec.unreduced)


def layout_of(leaf: Any) -> Layout | None:
    """A struct may leave it open."""
    layout = None if is_key(leaf) else leaf.format.layout
    return layout if isinstance(layout, Layout) else None


def sharding_of(name: str, leaf: Any) -> jax.sharding.Sharding:
    """`jax.eval_shape` gives either no sharding, or one whose mesh has no devices yet."""
    if (sharding := leaf.sharding) is None:
        return jax.sharding.SingleDeviceSharding(jax.local_devices()[0])
    if isinstance(getattr(sharding, "mesh", None), jax.sharding.AbstractMesh):
        if (mesh := jax.sharding.get_mesh()).empty:
            raise InvalidInputError(f"The mesh of {name!r} has no devices. Make this call under `jax.set_mesh`.")
        return sharding.update(mesh=mesh)
    return sharding


@lru_cache(maxsize=1024)  # It visits every device of the job, and a state has only a few dozen different shapes.
def local_boxes(sharding: jax.sharding.Sharding, shape: tuple[int, ...]) -> Mapping[Box, Holder]:
    """Return each box that this process holds once, however many of its devices have a copy."""
    holders, rank = defaultdict(list), jax.process_index()
    for device, index in _as_stored(sharding).devices_indices_map(shape).items():
        holders[_box_at(index, shape)].append(device)
    boxes = {}
    for box, devices in holders.items():
        if local := [device for device in devices if device.process_index == rank]:
            ranks = sorted({device.process_index for device in devices})
            boxes[box] = Holder(local[0], ranks.index(rank), len(ranks))
    return boxes


def local_data(leaf: jax.Array) -> dict[jax.Device, jax.Array]:
    stored = jax.random.key_data(leaf) if is_key(leaf) else leaf
    return {shard.device: shard.data for shard in stored.addressable_shards}


def _as_stored(sharding: Any) -> jax.sharding.Sharding:
    if axes := unreduced_axes(sharding):
        return NamedSharding(sharding.mesh, PartitionSpec(axes, *sharding.spec.partitions))
    return sharding


def assemble(
    like: Any, sharding: jax.sharding.Sharding, part_at: Callable[[Box], NDArray[Any]], was_strong: bool
) -> jax.Array:
    """Return an array of the type that `like` has. Any difference would make `jax.jit` compile the step again.

    But what was saved with a strong type stays strong, since a weak array often turns so in the job's first step.
    """
    (shape, dtype), kind = stored_type(like), sharding.memory_kind
    is_committed = like.committed if isinstance(like, jax.Array) else like.sharding is not None
    if unreduced_axes(sharding):
        places = _as_stored(sharding).addressable_devices_indices_map(shape).items()
        terms = [
            jax.device_put(part_at(_box_at(index, shape))[0], SingleDeviceSharding(device, memory_kind=kind))
            for device, index in places
        ]
        array = jax.make_array_from_single_device_arrays(like.shape, sharding, terms, dtype=dtype)
    elif not sharding.addressable_devices:  # For a replicated array, JAX would call back all the same.
        array = jax.make_array_from_single_device_arrays(shape, sharding, [], dtype=dtype)
    elif len(sharding.device_set) > 1 or not sharding.is_fully_addressable:
        array = jax.make_array_from_callback(shape, sharding, lambda index: part_at(_box_at(index, shape)), dtype)
    else:  # JAX may move an uncommitted array to the devices of any computation that uses it.
        array = jax.device_put(part_at(Box((0,) * len(shape), shape)), sharding if is_committed else None)
    if is_key(like):
        return jax.random.wrap_key_data(array, dtype=like.dtype)
    made = array.format
    wanted = Format(layout_of(like) or made.layout, made.sharding)
    is_weak = like.weak_type and not was_strong
    if made == wanted and not is_weak:
        return array
    with jax.set_mesh(None):  # Under the program's mesh, no computation could have its result on other devices.
        array = _weakly_typed(array) if is_weak else array
        return array if array.format == wanted else jax.device_put(array, wanted)


@jax.jit
@jnp.vectorize
def _weakly_typed(item: jax.Array) -> jax.Array:
    """A weak float32 times a bfloat16 is a bfloat16, so a scale that came back strong would change the losses."""
    return jax.lax.full_like(item.dtype.type(0).item(), item)


@lru_cache(maxsize=64)
def _key_data_type(shape: tuple[int, ...], dtype: Any) -> jax.ShapeDtypeStruct:
    return jax.eval_shape(jax.random.key_data, jax.ShapeDtypeStruct(shape, dtype))


def _box_at(index: tuple[slice, ...], shape: tuple[int, ...]) -> Box:
    sides = [range(*side.indices(length)) for side, length in zip(index, shape, strict=True)]
    return Box(tuple(side.start for side in sides), tuple(map(len, sides)))
