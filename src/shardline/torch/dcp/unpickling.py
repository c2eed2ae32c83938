"""Reads the pickles in a DCP folder, or in a loader's state, without importing or calling whatever they name.

This module has the shape that `torch.load` wants of a `pickle_module`.
"""

import io
import math
import operator
import pickle
import sys
from typing import Any, ClassVar

import numpy as np
import torch

from shardline.format.values import registered_enums

_ALLOWED = {
    "_codecs": "encode",
    "_io": "BytesIO",
    "argparse": "Namespace",
    "builtins": "bool bytearray bytes complex dict float frozenset int list set str tuple",
    "__builtin__": "bool bytearray bytes complex dict float frozenset int list long set tuple unicode",
    "collections": "Counter OrderedDict defaultdict deque",
    "numpy": "dtype",
    "ml_dtypes": "bfloat16 float8_e4m3fn float8_e5m2",
    "pathlib": "PosixPath",
    "types": "SimpleNamespace",
    "torch": "Size device",
    "torch._utils": "_rebuild_parameter _rebuild_tensor_v2 _rebuild_tensor_v3",
    "torch.serialization": "_get_layout",
    "torch.storage": "UntypedStorage",
    "torch.distributed.checkpoint.filesystem": "_StorageInfo",
    "torch.distributed.checkpoint.metadata": "BytesStorageMetadata ChunkStorageMetadata Metadata MetadataIndex "
    "TensorProperties TensorStorageMetadata _MEM_FORMAT_ENCODING",
}
"""By module, the names that DCP's metadata and plain values are made with."""
_HAS_OBJECT, _ALIGNED_STRUCT = 0x01, 0x80
"""These are two of NumPy's flags of a dtype."""
_STEPS: dict[int, Any] = pickle._Unpickler.dispatch
"""What the slow unpickler does for each opcode."""


class _Unknown:
    """Takes the place of any other class or function, and does nothing.

    A trainer's additions to the metadata are then ignored, and a value that holds one is refused as not plain.
    """

    def __init__(self, *_: object, **__: object) -> None:
        pass

    __call__ = __setstate__ = __setitem__ = append = extend = __init__


def _blank_array(kind: type, *_: object) -> Any:
    """A pickle fills this array next. With NumPy's own constructor, it could have any bytes taken for pointers."""
    return np.empty(0, np.int8) if kind.__name__ == "numpy.ndarray" else _Unknown()


def _scalar(dtype: np.dtype[Any], *data: Any) -> Any:
    """NumPy would read a scalar with objects in it from an array that may be empty."""
    if dtype.hasobject:
        raise pickle.UnpicklingError("it has a scalar of NumPy's with objects in it")
    make: Any = np.int8().__reduce__()[0]
    return make(dtype, *data)


def _dtype_with(blank: np.dtype[Any], state: tuple[Any, ...]) -> np.dtype[Any]:
    """Make the dtype that a pickled state describes, with NumPy's constructor. That checks what it is given, whereas
    `__setstate__` would take any flags and sizes."""
    _, order, subarray, names, fields, size, _, flags, *extra = state
    description: Any = blank
    if subarray is not None:
        description = subarray
    elif names is not None:
        formats, offsets = ([fields[name][column] for name in names] for column in (0, 1))
        description = {"names": names, "formats": formats, "offsets": offsets, "itemsize": size}
        description["aligned"] = bool(flags & _ALIGNED_STRUCT)
    elif blank.kind in "mM":
        unit, count, *_ = extra[0][1]
        description = blank if unit == b"generic" else f"{blank.kind}8[{count}{unit.decode()}]"
    dtype: np.dtype[Any] = np.dtype(description)
    dtype = dtype.newbyteorder(">") if order == ">" else dtype
    if dtype.__reduce__()[2][1:6] != state[1:6] or dtype.hasobject != bool(flags & _HAS_OBJECT):
        raise pickle.UnpicklingError(f"it has a dtype like {dtype} that cannot be rebuilt safely")
    return dtype


class Unpickler(pickle._Unpickler):
    """This is Python's slow unpickler, because only that lets us see a state before it is set."""

    stack: list[Any]
    memo: dict[int, Any]
    proto: int

    def load_build(self) -> None:
        target, state = self.stack[-2:]
        if isinstance(target, np.dtype):
            self.stack[-2:] = [dtype := _dtype_with(target, state)]
            if (key := next((key for key in reversed(self.memo) if self.memo[key] is target), None)) is not None:
                self.memo[key] = dtype
            return
        if isinstance(target, np.ndarray):
            shape, dtype, _, items = state[-4:]
            count = math.prod(operator.index(length) for length in shape)  # NumPy's own integers could wrap round
            if target.size or (dtype.hasobject and not (type(items) is list and len(items) == count)):
                raise pickle.UnpicklingError("it fills an array twice, or with the wrong number of objects")
        _STEPS[pickle.BUILD[0]](self)

    dispatch: ClassVar[dict[int, Any]] = {**_STEPS, pickle.BUILD[0]: load_build}

    def find_class(self, module: str, name: str) -> Any:
        if name in _ALLOWED.get(module, "").split():
            return super().find_class(module, name)
        if module in ("numpy._core.multiarray", "numpy.core.multiarray") and name in ("_reconstruct", "scalar"):
            return _scalar if name == "scalar" else _blank_array
        if module == "torch" and isinstance(dtype := vars(torch).get(name), torch.dtype):
            return dtype
        for kind in registered_enums():  # Calling an enum only looks up one of its members.
            if (kind.__module__, kind.__qualname__) == (module, name):
                return kind
        return self.find_other(module, name)

    def find_other(self, module: str, name: str) -> Any:
        return type(f"{module}.{name}", (_Unknown,), {})


class _StateUnpickler(Unpickler):
    """For a state that a trainer has pickled itself, and of which nothing may be dropped."""

    def find_other(self, module: str, name: str) -> Any:
        if (module, name) == ("numpy", "ndarray"):
            return super().find_other(module, name)  # only ever an argument of `_blank_array`
        if (module, name) == ("torch.storage", "_load_from_bytes"):  # PyTorch's own would unpickle anything.
            return lambda data: torch.load(io.BytesIO(data), weights_only=True)
        for each in torch.serialization.get_safe_globals():
            found, full_name = each if isinstance(each, tuple) else (each, f"{each.__module__}.{each.__qualname__}")
            if full_name == f"{module}.{name}":
                return found
        raise pickle.UnpicklingError(
            f"it asks for {module}.{name}. If that belongs there, give it to `torch.serialization.add_safe_globals`"
        )


def load_state(data: bytes) -> Any:
    """Raise UnpicklingError for a name that is neither in the list above nor declared safe by the program."""
    return _StateUnpickler(io.BytesIO(data)).load()


class _NamesDtypeError(Exception):
    """The pickle needs the slow unpickler."""


def load(file: Any, **options: Any) -> Any:
    """DCP's metadata can hold millions of objects and seldom a dtype, so this tries the fast unpickler first."""

    class Fast(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            if module.startswith("numpy"):
                raise _NamesDtypeError
            return slow.find_class(module, name)

    start, slow = file.tell(), Unpickler(file, **options)
    slow.proto = 2  # `find_class` reads this, and it allows the names of Python 2
    try:
        return Fast(file, **options).load()
    except _NamesDtypeError:
        file.seek(start)
        return slow.load()


def load_archive(data: bytes) -> Any:
    """Read what `torch.save` wrote. For TorchScript or a tar file, `torch.load` would go round the list above."""
    if not data.startswith(b"PK\x03\x04"):
        raise ValueError("it is not a zip archive")
    if "constants.pkl" in torch._C.PyTorchFileReader(io.BytesIO(data)).get_all_records():
        raise ValueError("it is a TorchScript program, which is never run")
    return torch.load(io.BytesIO(data), "cpu", pickle_module=sys.modules[__name__], weights_only=False)
