"""Where an array lay at its save, for a leaf that `like` has yet to grow: its devices, memory and layout."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import jax
from jax.experimental.layout import Format, Layout
from jax.sharding import Mesh, NamedSharding, PartitionSpec, SingleDeviceSharding

from shardline.jax.arrays import layout_of

Meshes = Mapping[tuple[str, ...], list[Mesh]]
"""A state's, by the names of their axes, and then in the order of their devices."""


class Place(NamedTuple):
    """It is stored as a tuple. Earlier releases stored the first two fields."""

    axes: tuple[str, ...]
    """Those of its mesh, or none for an array on one device."""
    partitions: tuple[Any, ...]
    number: int | None = None
    """Which of the state's meshes with those axes, or which of the process's devices. None is any device."""
    memory_kind: str | None = None
    layout: tuple[Any, ...] | None = None
    reduced: tuple[str, ...] = ()
    unreduced: tuple[str, ...] = ()

    @classmethod
    def of(cls, leaf: Any, meshes: Meshes) -> "Place":
        sharding, layout = leaf.sharding, layout_of(leaf)
        form = sharding.memory_kind, layout and (layout.major_to_minor, layout.tiling)
        if isinstance(sharding, NamedSharding):
            axes, spec = sharding.mesh.axis_names, sharding.spec
            marks = tuple(sorted(spec.reduced)), tuple(sorted(spec.unreduced))
            return cls(axes, spec.partitions, meshes[axes].index(sharding.mesh), *form, *marks)
        if not getattr(leaf, "committed", True):
            return cls((), ())
        (device,), local = sharding.device_set, jax.local_devices()
        return cls((), (), local.index(device) if device in local else 0, *form)

    def struct(self, shape: tuple[int, ...], dtype: str, is_weak: bool, meshes: Meshes) -> jax.ShapeDtypeStruct:
        """A job with fewer meshes or devices than the saved one counts round them again."""
        if self.axes:
            choices = meshes[self.axes]
            spec = PartitionSpec(*self.partitions, reduced=set(self.reduced), unreduced=set(self.unreduced))
            sharding = NamedSharding(choices[(self.number or 0) % len(choices)], spec, memory_kind=self.memory_kind)
        elif self.number is not None:
            device = jax.local_devices()[self.number % jax.local_device_count()]
            sharding = SingleDeviceSharding(device, memory_kind=self.memory_kind)
        else:
            return jax.ShapeDtypeStruct(shape, dtype, weak_type=is_weak)
        form = Format(Layout(*self.layout), sharding) if self.layout else sharding
        return jax.ShapeDtypeStruct(shape[bool(self.unreduced) :], dtype, sharding=form, weak_type=is_weak)


def meshes_of(arrays: Iterable[Any]) -> Meshes:
    found = {each.sharding.mesh for each in arrays if isinstance(each.sharding, NamedSharding)}
    meshes = defaultdict[tuple[str, ...], list[Mesh]](list)
    for mesh in sorted(found, key=lambda each: each.device_ids.ravel().tolist() if isinstance(each, Mesh) else []):
        meshes[mesh.axis_names].append(mesh)
    return dict(meshes)
