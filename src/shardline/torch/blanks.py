"""Makes the tensors that a checkpoint has and a fresh state lacks, such as an optimizer's moments.

The tree has a note on each tensor's device, memory layout and sharding. A job may resume on another layout, and the
tensors that it does have then show what has become of each saved sharding.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping
from functools import cached_property
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh

from shardline import InvalidInputError
from shardline.adapter import PLACED, Contents, Note, Tensor
from shardline.torch import kinds
from shardline.torch.insides import accelerator_type, strided_shard
from shardline.torch.low_bit import is_low_bit
from shardline.torch.protocols import says_where_it_lies
from shardline.torch.tensors import PLAIN_TYPES, dtype_named, parts_of

TENSOR, LOW_BIT = "tensor", "low-bit"
Order = tuple[int, ...] | None
"""A tensor's dimensions from the outermost in memory to the innermost, or None for C order."""


class TensorNote(NamedTuple):
    kind: str = TENSOR
    is_parameter: bool = False
    requires_grad: bool = False
    order: Order = None
    device: str = "cpu"
    mesh: tuple[tuple[int, ...], tuple[str, ...] | None, bool] | None = None
    """Its shape, the names of its dimensions, and whether it has all ranks."""
    placements: tuple[tuple[int, int] | None, ...] = ()
    """The dimension and split factor of each that shards."""

    @property
    def home(self) -> object:
        return self.device, self.mesh, self.placements

    @property
    def split(self) -> list[object]:
        """What decides each rank's box. A dimension of one rank does not, and nor does a mesh that only replicates."""
        axes = [axis for axis in zip(self.mesh[0] if self.mesh else (), self.placements, strict=True) if axis[0] > 1]
        return [(size, each and each[0]) for size, each in axes] if any(each for _, each in axes) else []


def note_of(tensor: torch.Tensor) -> Note:
    if is_low_bit(tensor):
        return (LOW_BIT,)
    if (
        type(tensor) not in (*PLAIN_TYPES, kinds.DTensor)
        or type(parts_of(tensor)[-1]) not in PLAIN_TYPES
        or says_where_it_lies(tensor)
    ):
        return (PLACED,)
    return tuple(_note_of(tensor))


def order_of(tensor: torch.Tensor) -> Order:
    return (
        None if tensor.is_contiguous() else tuple(sorted(range(tensor.ndim), key=lambda axis: -tensor.stride()[axis]))
    )


def device_named(kind: str) -> str:
    """A host without that accelerator gets the tensor in its own memory."""
    return kind if kind != "cpu" and kind == accelerator_type() else "cpu"


def zeros(shape: Any, dtype: torch.dtype, order: Order, device: Any) -> torch.Tensor:
    """A resized restore leaves new rows as they are, so they must not be left empty."""
    return torch.empty_permuted(shape, order or tuple(range(len(shape))), dtype=dtype, device=device).zero_()


class Blanks:
    def __init__(self, held: Mapping[str, torch.Tensor], contents: Contents, notes: Mapping[str, Note]) -> None:
        self._held, self._contents, self._notes = held, contents, notes
        self._new_meshes: dict[object, DeviceMesh] = {}

    def note(self, name: str) -> TensorNote | None:
        return TensorNote(*note) if (note := self._notes.get(name)) and note[0] == TENSOR else None

    def make(self, saved: Tensor, parameter: torch.Tensor | None = None, parameter_name: str = "") -> torch.Tensor:
        """An entry of an optimizer's state comes with its parameter."""
        dtype, note = dtype_named(saved.dtype, saved.name), self.note(saved.name)
        was, its_note = self._contents.get(parameter_name), self.note(parameter_name)
        if parameter is not None and not saved.name.endswith(".step"):
            its_note = its_note or _note_of(parameter)
            # With no note, as from DCP, an entry of the parameter's shape is sharded as that is.
            if saved.shape == (was.shape if was else parameter.shape) and (not note or note.home == its_note.home):
                order = note.order if note and note.order != its_note.order else order_of(parts_of(parameter)[-1])
                return _as_noted(_like(parameter, dtype, order), note)
            if note and saved.shape and not (note.mesh or its_note.mesh) and isinstance(parameter, kinds.DTensor):
                return _as_noted(_on_mesh(saved, note, parameter.device_mesh), note)  # The job had no DTensors.
        note = note or TensorNote()
        twin = self._twin_of(saved, note) if saved.shape else None
        if twin is not None and (note.mesh or not isinstance(twin, kinds.DTensor) or self._names_a_parameter(saved)):
            return _as_noted(_like(twin, dtype, note.order), note)
        if note.mesh and (mesh := self._mesh_for(saved.name, note)):
            return _as_noted(_on_mesh(saved, note, mesh), note)
        return _as_noted(zeros(saved.shape, dtype, note.order, device_named(note.device)), note)

    def are_split_as_saved(self, tensors: Mapping[str, torch.Tensor]) -> bool:
        """Only those count that are plain or DTensors, both now and in the checkpoint.

        Beside any that is split, one that is whole now shows nothing.
        """
        kinds_seen = {
            (self._notes.get(name), getattr(tensor, "_spec", None)): (name, tensor)
            for name, tensor in tensors.items()
            if type(tensor) in (*PLAIN_TYPES, kinds.DTensor) and not says_where_it_lies(tensor)
        }
        pairs = ((self.note(name), tensor) for name, tensor in kinds_seen.values())
        splits = [(note.split, _note_of(tensor).split) for note, tensor in pairs if note]
        return all(was == now for was, now in [each for each in splits if each[1]] or splits)

    def _twin_of(self, saved: Tensor, note: TensorNote) -> torch.Tensor | None:
        """Tensors that were saved alike may lie differently now, as when only some layers have become parallel.

        What a program keeps for each of them has its key in its name, or else is numbered in the same order.
        """
        twin = self._twins.get(kind := (saved.shape, note.home))
        if twin is None or _note_of(twin).home == note.home:
            return twin
        parts = saved.name.split(".")
        keys = (
            tuple(parts[at : at + size]) for size in range(len(parts), 0, -1) for at in range(len(parts) - size + 1)
        )
        found = (self._twins_by_key.get((kind, key)) for key in (*keys, self._positions.get(saved.name)))
        return next((each for each in found if each is not None), twin)

    @cached_property
    def _kinds(self) -> dict[str, object]:
        """The shape and home of each saved tensor. Those with equal notes are in the order that the state had."""
        rows = ((name, self.note(name), self._contents.get(name)) for name in self._notes)
        return {name: (saved.shape, note.home) for name, note, saved in rows if note and saved}

    @cached_property
    def _positions(self) -> dict[str, int]:
        """Each saved tensor's place among those of its kind whose names differ only in numbers."""
        positions, counts = {}, Counter[object]()
        for name in sorted(self._kinds, key=lambda name: [int(each) for each in re.findall(r"\d+", name)]):
            positions[name] = counts[series := (self._kinds[name], re.sub(r"\d+", "", name))]
            counts[series] += 1
        return positions

    @cached_property
    def _twins_by_key(self) -> dict[object, torch.Tensor]:
        """The held tensors of each kind, by their place among those and by each end of their names."""
        twins, counts = dict[object, torch.Tensor](), Counter[object]()
        for name, kind in self._kinds.items():
            tensor, saved, parts = self._held.get(name), self._contents.get(name), tuple(name.split("."))
            if tensor is not None and saved and saved.shape == tensor.shape and note_of(tensor)[0] == TENSOR:
                ends = (parts[at:] for at in range(len(parts)) if not "".join(parts[at:]).isdigit())
                for key in *ends, counts[kind]:
                    twins.setdefault((kind, key), tensor)
                counts[kind] += 1
        return twins

    @cached_property
    def _twins(self) -> dict[object, torch.Tensor]:
        """A held tensor for each shape and home that one was saved with, and for each mesh."""
        twins: dict[object, torch.Tensor] = {}
        for name, tensor in self._held.items():
            if (note := self.note(name)) and (saved := self._contents.get(name)) and saved.shape == tensor.shape:
                for key in (saved.shape, note.home), note.mesh:
                    if note_of(tensor)[0] == TENSOR and (key not in twins or _note_of(tensor).home == note.home):
                        twins[key] = tensor
        return twins

    def _names_a_parameter(self, saved: Tensor) -> bool:
        """An equal shape may be chance. What a program keeps for each parameter is under its key or its number."""
        has_number = any(map(str.isdigit, saved.name.split(".")))
        return has_number or any(key in saved.name for key in self._keys_by_shape[saved.shape])

    @cached_property
    def _keys_by_shape(self) -> defaultdict[tuple[int, ...], set[str]]:
        keys = defaultdict[tuple[int, ...], set[str]](set)
        for name, tensor in self._held.items():
            if isinstance(tensor, kinds.DTensor):
                keys[tuple(tensor.shape)].add(name.rpartition(".")[2])
        return keys

    def _mesh_for(self, name: str, note: TensorNote) -> DeviceMesh | None:
        """Return None if what was on the saved mesh is no longer sharded."""
        if (twin := self._twins.get(note.mesh)) is not None:
            return getattr(twin, "device_mesh", None)
        if not (note.mesh and dist.is_initialized()):
            return None
        shape, names, has_all_ranks = note.mesh
        for tensor in self._held.values():
            if isinstance(tensor, kinds.DTensor) and (tensor.device_mesh.shape, tensor.device_mesh.mesh_dim_names) == (
                shape,
                names,
            ):
                return tensor.device_mesh
        shape = (dist.get_world_size(),) if len(shape) == 1 else shape
        if not has_all_ranks or torch.Size(shape).numel() != dist.get_world_size():
            raise InvalidInputError(
                f"The state has no place for {name!r}, and no tensor that shows what has become of its mesh "
                f"{names or shape}. Restore it together with the model."
            )
        if note.mesh not in self._new_meshes:
            self._new_meshes[note.mesh] = init_device_mesh(device_named(note.device), shape, mesh_dim_names=names)
        return self._new_meshes[note.mesh]


def _note_of(tensor: torch.Tensor) -> TensorNote:
    local, is_parameter = parts_of(tensor)[-1], isinstance(tensor, torch.nn.Parameter)
    note = TensorNote(TENSOR, is_parameter, tensor.requires_grad, order_of(local), local.device.type)
    if not isinstance(tensor, kinds.DTensor):
        return note
    mesh = tensor.device_mesh
    return note._replace(
        mesh=(tuple(mesh.shape), mesh.mesh_dim_names, dist.is_initialized() and mesh.size() == dist.get_world_size()),
        placements=tuple(
            (each.dim, int(getattr(each, "split_factor", 1))) if hasattr(each, "dim") else None
            for each in tensor.placements
        ),
    )


def _on_mesh(saved: Tensor, note: TensorNote, mesh: DeviceMesh) -> torch.Tensor:
    """On a mesh with other dimensions, each rank gets the whole. A DTensor computes alike with any placements."""
    from torch.distributed import tensor as distributed  # The program may not have imported it.

    placements: list[Any] = [distributed.Replicate()] * mesh.ndim
    if note.mesh and (len(note.mesh[0]), note.mesh[1]) == (mesh.ndim, mesh.mesh_dim_names):
        for number, (dim, factor) in ((number, each) for number, each in enumerate(note.placements) if each):
            is_strided = factor > 1 and note.mesh[0] == mesh.shape
            placements[number] = strided_shard(dim, factor) if is_strided else distributed.Shard(dim)
    dtype = dtype_named(saved.dtype, saved.name)
    made = distributed.zeros(saved.shape, dtype=dtype, device_mesh=mesh, placements=placements)
    return _with_local(made, zeros(made._local_tensor.shape, dtype, note.order, device_named(note.device)))


def _like(twin: torch.Tensor, dtype: torch.dtype, order: Order) -> torch.Tensor:
    if order == order_of(local := parts_of(twin)[-1]):
        return torch.zeros_like(twin, dtype=dtype)
    made = zeros(local.shape, dtype, order, local.device)
    return _with_local(twin, made) if isinstance(twin, kinds.DTensor) else made


def _with_local(like: kinds.DTensor, local: torch.Tensor) -> kinds.DTensor:
    strides = zeros(like.shape, local.dtype, order_of(local), "meta").stride()
    meta = like._spec.tensor_meta and like._spec.tensor_meta._replace(stride=strides, dtype=local.dtype)
    return kinds.DTensor(local, like._spec.shallow_copy_with_tensor_meta(meta), requires_grad=False)


def _as_noted(tensor: torch.Tensor, note: TensorNote | None) -> torch.Tensor:
    if note and note.is_parameter:
        return torch.nn.Parameter(tensor, note.requires_grad)
    return tensor.requires_grad_() if note and note.requires_grad else tensor
