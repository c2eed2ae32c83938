"""Safetensors files: the size of a JSON header, that header, and the tensors' bytes end to end.

The library of that name holds a whole file's tensors in memory to write it, so it is used only to test this.
"""

from shardline.admin.transfer.safetensors.reading import listed_shapes, read_piece, read_source
from shardline.admin.transfer.safetensors.writing import (
    are_equal,
    imported_shapes,
    kept_metadata,
    main_dtype,
    write_files,
)

__all__ = [
    "are_equal",
    "imported_shapes",
    "kept_metadata",
    "listed_shapes",
    "main_dtype",
    "read_piece",
    "read_source",
    "write_files",
]
