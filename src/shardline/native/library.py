"""Loads the compiled kernels, and ISA-L for the processes that need erasure coding or CRCs."""

import ctypes
import ctypes.util
import importlib.util
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

Memory = memoryview | bytearray | bytes


class OnArrival(NamedTuple):
    """A C function that checks `size` bytes as they arrive. It gets its context, and how many are still to come."""

    function: Any
    context: ctypes.Array[ctypes.c_char]
    size: int
    owner: object
    """It keeps alive what the context points to."""

    def __call__(self, arrived: int) -> None:
        self.function(self.context, ctypes.c_int64(max(self.size - arrived, 0)))


def _origin(module: str) -> Path:
    spec = importlib.util.find_spec(module)
    if spec is None or spec.origin is None:
        raise ImportError(f"{module} is missing. Install Shardline with pip, which also compiles its C code.")
    return Path(spec.origin)


kernels = ctypes.CDLL(str(_origin("shardline.native._kernels")))


@cache
def isal() -> ctypes.CDLL:
    bundled = next(_origin("pyeclib").parent.parent.glob("pyeclib.libs/libisal*"), None)
    path = bundled or ctypes.util.find_library("isal")
    if path is None:
        raise ImportError("ISA-L is missing. Install pyeclib's wheel, or the system's libisal.")
    library = ctypes.CDLL(str(path))
    kernels.checksum_bytes.argtypes = [ctypes.c_uint64, ctypes.c_void_p, ctypes.c_uint64]
    kernels.checksum_bytes.restype = ctypes.c_uint64
    checksum = library.crc64_ecma_refl_by16_10 if kernels.has_wide_multiply() else library.crc64_ecma_refl
    kernels.bind_isal(checksum, library.ec_encode_data)
    return library


def crc64(memory: Memory, seed: int = 0) -> int:
    isal()
    return int(kernels.checksum_bytes(seed, pointer_to(memory), len(memory)))


def crc32c(data: bytes, seed: int = 0) -> int:
    """The checksum of etcd's log."""
    return ~int(isal().crc32_iscsi(data, len(data), ctypes.c_uint32(~seed))) & 0xFFFFFFFF


def pointer_to(memory: Memory) -> int:
    return np.frombuffer(memory, np.uint8).ctypes.data
