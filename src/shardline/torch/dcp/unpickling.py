"""Reads the pickles in a DCP folder without importing or calling whatever they name.

This module has the shape that `torch.load` wants of a `pickle_module`.
"""

import pickle
from typing import Any

import torch

from shardline.format.values import registered_enums

_ALLOWED = {
    "_codecs": "encode",
    "_io": "BytesIO",
    "argparse": "Namespace",
    "builtins": "bool bytearray bytes complex dict float frozenset int list set str tuple",
    "__builtin__": "bool bytearray bytes complex dict float frozenset int list long set tuple unicode",
    "collections": "Counter OrderedDict defaultdict deque",
    "numpy": "dtype ndarray",
    "numpy._core.multiarray": "_reconstruct scalar",
    "numpy.core.multiarray": "_reconstruct scalar",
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


class Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if name in _ALLOWED.get(module, "").split():
            return super().find_class(module, name)
        if module == "torch" and isinstance(dtype := vars(torch).get(name), torch.dtype):
            return dtype
        for kind in registered_enums():  # Calling an enum only looks up one of its members.
            if (kind.__module__, kind.__qualname__) == (module, name):
                return kind
        return type(f"{module}.{name}", (_Unknown,), {})


def load(file: Any, **options: Any) -> Any:
    return Unpickler(file, **options).load()
