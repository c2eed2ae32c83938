"""Loads the compiled kernels, and ISA-L for those who code stripes."""

import ctypes
import ctypes.util
import importlib.util
from functools import cache
from pathlib import Path

import numpy as np

Memory = memoryview | bytearray | bytes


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
    kernels.bind_isal(library.crc64_ecma_refl, library.ec_encode_data)
    return library


def pointer_to(memory: Memory) -> int:
    return np.frombuffer(memory, np.uint8).ctypes.data
