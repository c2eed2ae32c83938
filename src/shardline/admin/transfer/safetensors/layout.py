"""The types and headers of the format, and what a checkpoint keeps of the headers."""

import struct
from typing import Annotated, Any

import msgspec

from shardline.state.tree import SOURCE

WHOLE_NAME, INDEX_NAME = "model.safetensors", "model.safetensors.index.json"
HEADER_SIZE = struct.Struct("<Q")
HEADERS = f"{SOURCE}headers"

PAIRS = "float4_e2m1fn_x2"
"""An item of this type has two values. A header's last dimension counts the values."""
TYPES = {
    PAIRS: ("F4", 1),
    "bool": ("BOOL", 1),
    "bfloat16": ("BF16", 2),
    "complex64": ("C64", 8),
    "float8_e4m3fn": ("F8_E4M3", 1),
    "float8_e4m3fnuz": ("F8_E4M3FNUZ", 1),
    "float8_e5m2": ("F8_E5M2", 1),
    "float8_e5m2fnuz": ("F8_E5M2FNUZ", 1),
    "float8_e8m0fnu": ("F8_E8M0", 1),
    **{f"float{bits}": (f"F{bits}", bits // 8) for bits in (16, 32, 64)},
    **{f"int{bits}": (f"I{bits}", bits // 8) for bits in (8, 16, 32, 64)},
    **{f"uint{bits}": (f"U{bits}", bits // 8) for bits in (8, 16, 32, 64)},
}
"""Our names of types, with theirs and the item's size."""
FLOATS = "bfloat16", "float16", "float32", "float64"
"""An export can convert these. Narrower ones mean nothing without their scales."""


class Entry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class File(msgspec.Struct):
    name: Annotated[str, msgspec.Meta(pattern=r"\A([^/\0]+\.safetensors)?\Z")]
    """It is empty if an export cannot use it."""
    metadata: dict[str, Any]
    tensors: list[str]


class KeptHeaders(msgspec.Struct):
    """What an import keeps of the source's headers and index, so that an export can write them again."""

    files: list[File] = []
    index_name: Annotated[str, msgspec.Meta(pattern=r"\A[^/\0]+\.safetensors\.index\.json\Z")] = INDEX_NAME
    index_metadata: dict[str, Any] = {}
    prefix: str | None = None
    """What the import has put before the source's names. Earlier releases did not record it."""
