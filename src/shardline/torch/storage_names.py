"""A pickled tensor holds a whole file of `torch.save`, which names its one storage by an address in memory."""

import pickle
import pickletools
import re
from itertools import pairwise

import torch

_FILE_START = pickle.dumps(torch.serialization.MAGIC_NUMBER, torch.serialization.DEFAULT_PROTOCOL)
_NAME = re.compile(rb"X.\0\0\0[0-9]+", re.DOTALL)
_SAME_NAME = b"X\1\0\0\0" + b"0"


def rename_storages(data: bytes) -> bytearray:
    """Return a pickle of the same value, in which each storage is called "0"."""
    renamed = bytearray()
    end: int | None = 0
    for (opcode, argument, start), (_, _, end) in pairwise(pickletools.genops(data)):
        if isinstance(argument, bytes) and argument.startswith(_FILE_START):
            file = _NAME.sub(_SAME_NAME, argument, count=2)  # Both come before the storage's bytes.
            renamed += pickle.BINBYTES8 + len(file).to_bytes(8, "little") + file
        elif opcode.name != "FRAME":  # Frames are optional, and their lengths would be wrong.
            renamed += data[start:end]
    return renamed + data[end:]
