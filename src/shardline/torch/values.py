"""Converts values that contain PyTorch objects, such as a generator's state, to plain values and back."""

import copy
import io
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from shardline import InvalidInputError, Keyed, PerRank, Shard, register_type
from shardline.adapter import Filled, Unreadable, pack_value
from shardline.torch import kinds
from shardline.torch.blanks import Order, device_named, order_of, zeros
from shardline.torch.devices import Downloads
from shardline.torch.tensors import bytes_of, data_of, dtype_named, is_on_host, name_of, require_dense

TAG = "\0shardline.torch"
"""The first item of each tuple that encodes a PyTorch object or a buffer."""
NO_KEY = object()
_WHOLES = "tuple or a PerRank or Keyed"

# `to_plain` cannot see into a registered type, such as a Namespace. Tensors are not registered, since the core's
# Checkpointer would then take a model's weights for plain values.
register_type(torch.dtype, "torch.dtype", name_of, lambda name: dtype_named(name, "A dtype"))
register_type(torch.device, "torch.device", str, torch.device)
register_type(torch.Size, "torch.Size", tuple, torch.Size)
register_type(type(torch.__version__), "torch.TorchVersion", str, type(torch.__version__))


def to_plain(name: str, value: Any, *, is_for_any_reader: bool = False, downloads: Downloads | None = None) -> Any:
    """Encode the PyTorch objects in a value. An unknown type is left as it is, and the save then refuses it.

    With `is_for_any_reader`, the registered types stay as they are, since the core's Checkpointer decodes only those.
    With `downloads`, this waits for no device, and the result has its bytes only once those have arrived.
    """
    match value:
        case torch.Size() | torch.dtype() | torch.device() if is_for_any_reader:
            return value
        case kinds.DTensor() | kinds.ShardedTensor():
            raise InvalidInputError(f"{name!r} holds a sharded tensor in a {_WHOLES}. Use a list or a dict.")
        case Shard() | PerRank() | Keyed():
            kind = type(value).__name__
            raise InvalidInputError(f"{name!r} holds a {kind} in a {_WHOLES}. Use a list or a dict.")
        case torch.nn.Parameter() if type(value) is torch.nn.Parameter:
            return TAG, "parameter", to_plain(name, value.data, downloads=downloads), value.requires_grad
        case torch.Tensor() if type(value) is torch.Tensor and value.requires_grad:
            return TAG, "requires_grad", to_plain(name, value.detach(), downloads=downloads)
        case torch.Tensor() if type(value) is torch.Tensor:
            require_dense(name, value)
            home = () if value.is_cpu and value.is_contiguous() else (order_of(value), value.device.type)
            if downloads:
                downloads.of_program.wait_before_reading(value)
            is_later = downloads and value.numel() and not is_on_host(value)
            data = Unreadable(downloads.queue(bytes_of(value))) if downloads and is_later else _bytes_in(value)
            return TAG, "tensor", name_of(value.dtype), tuple(value.shape), data, *home
        case torch.Size():
            return TAG, "size", *value
        case torch.dtype():
            return TAG, "dtype", name_of(value)
        case torch.device():
            return TAG, "device", str(value)
        case io.BytesIO() if type(value) is io.BytesIO:
            return TAG, "buffer", value.getvalue()

    def convert(key: object, item: Any) -> Any:
        is_hashed = key is NO_KEY or type(value) in (set, frozenset)
        return to_plain(name, item, is_for_any_reader=is_for_any_reader, downloads=None if is_hashed else downloads)

    return map_items(value, convert)


def from_plain(name: str, value: Any, old: Any = None, filled: Filled | None = None) -> Any:
    """Tensors and arrays go into those that `old` has in the same places, if they fit, and are otherwise new.

    One whose memory is `filled` already is never written. Unless it has the right bytes, a new one takes its place.
    """
    if filled is None and old is not None:
        filled = Filled(())
    if isinstance(value, tuple) and value and isinstance(value[0], str) and value[0] == TAG:
        match value[1:]:
            case "tensor", dtype, shape, data, *home:
                return _tensor(name, dtype_named(dtype, name), shape, data, old, filled, *home)
            case "parameter", data, requires_grad:
                tensor = from_plain(name, data, old, filled)
                return tensor if tensor is old else torch.nn.Parameter(tensor, requires_grad)
            case "requires_grad", data:
                tensor = from_plain(name, data, old, filled)
                return tensor if tensor is old else tensor.requires_grad_()
            case "size", *lengths:
                return torch.Size(lengths)
            case "dtype", dtype:
                return dtype_named(dtype, name)
            case "device", device:
                return torch.device(device)
            case "buffer", data:
                return io.BytesIO(data)
    are_alike = type(value) is type(old) is np.ndarray and (value.shape, value.dtype) == (old.shape, old.dtype)
    if are_alike and filled and old.flags.writeable and filled.claim(old):
        old[...] = value
        return old
    olds = old if isinstance(old, dict) else dict(enumerate(old)) if isinstance(old, list | tuple | deque) else {}
    return map_items(value, lambda key, item: from_plain(name, item, olds.get(key), filled))


def is_equal(left: object, right: object) -> bool:
    """Whether two plain values would be saved as the same bytes."""
    return pack_value(to_plain("", left)) == pack_value(to_plain("", right))


def _tensor(
    name: str,
    dtype: torch.dtype,
    shape: tuple[int, ...],
    data: bytes,
    old: object,
    filled: Filled | None,
    order: Order = None,
    device: str = "cpu",
) -> torch.Tensor:
    if not (filled and isinstance(old, torch.Tensor) and (old.dtype, old.shape) == (dtype, shape)):
        tensor = zeros(shape, dtype, order, device_named(device))
    elif old.is_meta or old.is_conj() or old.is_neg() or old.layout != torch.strided or not old.is_leaf:
        tensor = torch.empty(shape, dtype=dtype, device="cpu" if old.is_meta else old.device)
    elif filled.claim(data_of(name, old)):
        tensor = old
    elif _bytes_in(old) == data:
        return old
    else:
        tensor = torch.empty(shape, dtype=dtype, device=old.device)
    if data:
        bytes_of(tensor).copy_(torch.frombuffer(bytearray(data), dtype=torch.uint8).view(*shape, -1))
    return tensor


def _bytes_in(tensor: torch.Tensor) -> bytes:
    """It goes through a copy, since a tensor that NumPy has seen can never grow again."""
    host = torch.empty((*tensor.shape, tensor.itemsize), dtype=torch.uint8, device="cpu")
    host.copy_(bytes_of(tensor))
    return host.numpy().tobytes()


def map_items(value: Any, change: Callable[[Any, Any], Any]) -> Any:
    """Return a container of the same type. `change` gets each item with its key, and each key with `NO_KEY`."""
    kind = type(value)
    if kind in (dict, OrderedDict, Counter, defaultdict):
        (changed := copy.copy(value)).clear()  # which keeps a default factory, and attributes
        for key, item in value.items():
            changed[change(NO_KEY, key)] = change(key, item)
        return changed
    if kind in (list, tuple, set, frozenset, deque):
        items = [change(position, item) for position, item in enumerate(value)]
        return deque(items, value.maxlen) if kind is deque else kind(items)
    return value
