"""Safetensors files: the size of a JSON header, that header, and the tensors' bytes end to end.

The library of that name holds a whole file's tensors in memory to write it, so it is used only to test this.
"""

from shardline.admin.transfer.safetensors.reading import read_piece, read_source
from shardline.admin.transfer.safetensors.writing import kept_metadata, write_files

__all__ = ["kept_metadata", "read_piece", "read_source", "write_files"]
