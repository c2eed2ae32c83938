"""Reads the pickles in a DCP folder, or in a loader's state, without importing or calling whatever they name.

This module has the shape that `torch.load` wants of a `pickle_module`.
"""

import io
import pickle
import sys
from typing import Any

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
    "numpy._core.multiarray": "scalar",
    "numpy.core.multiarray": "scalar",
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


class Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if name in _ALLOWED.get(module, "").split():
            return super().find_class(module, name)
        if module in ("numpy._core.multiarray", "numpy.core.multiarray") and name == "_reconstruct":
            return _blank_array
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


def load(file: Any, **options: Any) -> Any:
    return Unpickler(file, **options).load()


def load_archive(data: bytes) -> Any:
    """Read what `torch.save` wrote. For TorchScript or a tar file, `torch.load` would go round the list above."""
    if not data.startswith(b"PK\x03\x04"):
        raise ValueError("it is not a zip archive")
    if "constants.pkl" in torch._C.PyTorchFileReader(io.BytesIO(data)).get_all_records():
        raise ValueError("it is a TorchScript program, which is never run")
    return torch.load(io.BytesIO(data), "cpu", pickle_module=sys.modules[__name__], weights_only=False)
