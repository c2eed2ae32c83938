"""The copy of the state that `dcp.async_save` takes before it returns.

DCP's stager takes `new_empty` of a tensor that wraps others, and copies the attributes. If that gives a plain tensor,
as for torchao's float8 weights, nobody ever writes its memory. So the stager gets such a tensor's items in its place.
"""

import contextlib
import copy
from functools import cached_property
from typing import TYPE_CHECKING, Any

import torch

from shardline import InvalidInputError
from shardline.adapter import ReusedMemory, copy_bytes
from shardline.torch import kinds
from shardline.torch.insides import default_stager, needing, private, private_class
from shardline.torch.protocols import says_where_it_lies
from shardline.torch.tensors import PLAIN_TYPES, bytes_of, data_of

if TYPE_CHECKING:
    from torch.distributed.checkpoint._state_dict_stager import StateDictStager
else:
    StateDictStager = private_class("torch.distributed.checkpoint._state_dict_stager", "StateDictStager")


def staged(state: dict[str, Any]) -> Any:
    if stager := default_stager():
        with contextlib.closing(stager):
            mend(stager, _CopierWithKeptMemory)
            return stager.stage(state)
    walk = private("torch.distributed._state_dict_utils", "_iterate_state_dict")
    with torch.no_grad():
        return walk(state, *[lambda tensor, *_: _on_host(tensor)] * 3, type_check=False)


def mend(stager: object, kind: "type[_Copier] | None" = None) -> None:
    """This changes nothing for the tensors that the stager copies correctly by itself."""
    if type(copier := getattr(stager, "_state_dict_stager", None)) is StateDictStager:
        copier.__class__ = kind or _Copier


class _Copier(StateDictStager):
    def deepcopy_with_tensor_offload(self, x: Any, *arguments: Any, **options: Any) -> Any:
        copy_of: Any = super().deepcopy_with_tensor_offload
        is_subclass = isinstance(x, torch.Tensor) and type(x) not in PLAIN_TYPES
        is_wrapper = is_subclass and not isinstance(x, kinds.DTensor | kinds.ShardedTensor) and not x.data_ptr()
        if is_wrapper and not says_where_it_lies(x):
            return copy_of(_items_of(x), *arguments, **options)
        made = copy_of(x, *arguments, **options)
        if is_wrapper and type(made) is not type(x):
            raise InvalidInputError(f"`async_save` cannot copy a {type(x).__name__}. Use `dcp.save`.")
        return made


class _CopierWithKeptMemory(_Copier):
    @cached_property
    def _memory(self) -> ReusedMemory:
        return ReusedMemory()

    def _stage_untyped_storage(self, storage: Any, *_: Any, **__: Any) -> Any:
        staged = torch.from_numpy(self._memory.take(size := storage.nbytes())).untyped_storage()
        if not (size and storage.device.type == "cpu" and storage.data_ptr()):
            return staged.copy_(storage)
        copy_bytes(storage.data_ptr(), staged.data_ptr(), size)
        return staged

    def close(self) -> None:
        vars(self).pop("_memory", None)
        super().close()  # type: ignore[no-untyped-call]


def _items_of(tensor: torch.Tensor) -> torch.Tensor:
    """Return a plain tensor with the bytes that `dcp.save` would take, and refuse what that refuses."""
    data_of(f"a tensor of shape {tuple(tensor.shape)}", tensor)
    items = view = bytes_of(tensor)
    if type(view) is not torch.Tensor:
        (items := torch.empty(view.shape, dtype=torch.uint8, device="cpu")).copy_(view)
    return items.view(tensor.dtype).squeeze(-1)


def _on_host(tensor: Any) -> Any:
    """For the releases that have no stager worth using. That of 2.6 does not even copy what is on the host."""
    if says_where_it_lies(tensor) and not isinstance(tensor, kinds.ShardedTensor):
        raise needing((2, 9), "`async_save` of a tensor that lists its own shards")
    if isinstance(tensor, kinds.DTensor):
        return kinds.DTensor(_on_host(tensor._local_tensor), tensor._spec, requires_grad=False)
    if isinstance(tensor, kinds.ShardedTensor):
        return copy.deepcopy(tensor) if (moved := tensor.cpu()) is tensor else moved
    return (tensor.detach() if type(tensor) in PLAIN_TYPES else _items_of(tensor)).to("cpu", copy=True)
