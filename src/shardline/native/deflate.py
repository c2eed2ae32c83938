"""Compresses to zlib's format with ISA-L, which is several times as fast as zlib.

The bytes depend on the processor and on addresses, so nothing that gets a digest or is compared may come from here.
"""

import ctypes
from ctypes import c_uint16, c_uint32, c_void_p

import numpy as np

from shardline.native.library import Memory, isal, pointer_to

_ZLIB_WRAPPER = 3
_STATE_BYTES = 1 << 18
"""Three times what ISA-L 2 needs for the rest of an `isal_zstream`."""


class _Stream(ctypes.Structure):
    """How an `isal_zstream` begins."""

    _fields_ = (
        *(("next_in", c_void_p), ("avail_in", c_uint32), ("total_in", c_uint32)),
        *(("next_out", c_void_p), ("avail_out", c_uint32), ("total_out", c_uint32)),
        *(("hufftables", c_void_p), ("level", c_uint32), ("level_buf_size", c_uint32), ("level_buf", c_void_p)),
        *(("end_of_stream", c_uint16), ("flush", c_uint16), ("gzip_flag", c_uint16)),
    )


def deflate(data: Memory) -> bytes:
    size = memoryview(data).nbytes
    room = np.empty(_STATE_BYTES + size + size // 1024 + 1024, np.uint8)
    stream = _Stream.from_buffer(room.data)
    isal().isal_deflate_stateless_init(ctypes.byref(stream))
    stream.next_in, stream.avail_in = pointer_to(data), size
    stream.next_out, stream.avail_out = ctypes.addressof(stream) + _STATE_BYTES, len(room) - _STATE_BYTES
    stream.level, stream.end_of_stream, stream.gzip_flag = 1, 1, _ZLIB_WRAPPER
    if (code := isal().isal_deflate_stateless(ctypes.byref(stream))) or stream.total_in != size:
        raise RuntimeError(f"ISA-L could not compress {size} bytes: code {code}.")
    return room[_STATE_BYTES : _STATE_BYTES + stream.total_out].tobytes()
