"""The floating-point formats, and the meter of measure.c.

The formats are spelt out here, since ml_dtypes would hold an agent up for most of a second as it loads.
"""

import ctypes
from ctypes import c_int64, c_void_p
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardline.native.library import kernels

FOUND = np.dtype([("nans", np.int64), ("infinities", np.int64), ("largest", "g"), ("sum", "g")], align=True)
"""The last two are of the squares of the finite magnitudes."""


class _Format(NamedTuple):
    """As in measure.c."""

    bytes: int
    parts: int = 1
    is_swapped: bool = False
    has_nibbles: bool = False
    mask: int = 0
    mantissa_bits: int = 0
    bias: int = 0
    largest: int = 0
    infinity: int = -1
    nan: int = -1


def _format(exponent_bits: int, mantissa_bits: int, suffix: str = "", bias: int = 0) -> _Format:
    """The suffix is as in the dtype's name. In the formats of less than a byte, every value is finite."""
    bits = exponent_bits + mantissa_bits
    mask, infinity = (1 << bits) - 1, ((1 << exponent_bits) - 1) << mantissa_bits
    bias = bias or (1 << exponent_bits - 1) - (suffix != "fnuz")
    finite = _Format(-(-bits // 8), mask=mask, mantissa_bits=mantissa_bits, bias=bias, largest=mask)
    if not suffix:
        return finite._replace(largest=infinity - 1, infinity=infinity)
    return finite._replace(nan=0x80) if suffix == "fnuz" else finite._replace(largest=mask - (bits >= 7))


def _formats() -> dict[str, _Format]:
    numpys = {"g": _Format(np.dtype("g").itemsize), "d": _format(11, 52), "f": _format(8, 23), "e": _format(5, 10)}
    numpys |= {code.upper(): each._replace(parts=2) for code, each in numpys.items() if code != "e"}
    return {
        **{str(np.dtype(code)): each for code, each in numpys.items()},
        **{str(np.dtype(code).newbyteorder()): each._replace(is_swapped=True) for code, each in numpys.items()},
        "bfloat16": _format(8, 7),
        "complex32": _format(5, 10)._replace(parts=2),
        "bcomplex32": _format(8, 7)._replace(parts=2),
        "float8_e3m4": _format(3, 4),
        "float8_e4m3": _format(4, 3),
        "float8_e5m2": _format(5, 2),
        "float8_e4m3fn": _format(4, 3, "fn"),
        "float8_e4m3fnuz": _format(4, 3, "fnuz"),
        "float8_e4m3b11fnuz": _format(4, 3, "fnuz", bias=11),
        "float8_e5m2fnuz": _format(5, 2, "fnuz"),
        "float8_e5m3fnu": _format(5, 3, "fnu"),
        "float8_e8m0fnu": _format(8, 0, "fnu"),
        "float6_e2m3fn": _format(2, 3, "fn"),
        "float6_e3m2fn": _format(3, 2, "fn"),
        "float4_e2m1fn": _format(2, 1, "fn"),
        "float4_e2m1fn_x2": _format(2, 1, "fn")._replace(has_nibbles=True),
    }


FORMAT_NUMBERS = {name: number for number, name in enumerate(_formats())}
"""By the names of the floating-point dtypes."""
_TABLE = np.array(list(_formats().values()), np.int64)
ITEM_BYTES: NDArray[np.int64] = _TABLE[:, 0] * _TABLE[:, 1]
"""By the formats' numbers."""


class Meter(ctypes.Structure):
    """Measures some bytes as they pass. `runs` has a row of (start, stop, format's number) for each run of items."""

    _fields_ = (
        *((name, c_int64) for name in ("position", "run", "runs_count")),
        *((name, c_void_p) for name in ("runs_at", "formats_at", "found_at")),
        ("exponent", c_int64),
        ("cut_item", ctypes.c_uint8 * 32),
    )

    def __init__(self, runs: NDArray[np.int64]) -> None:
        self._runs, self.found = np.array(runs, np.int64, order="C"), np.zeros(len(runs), FOUND)
        super().__init__(0, 0, len(runs), self._runs.ctypes.data, _TABLE.ctypes.data, self.found.ctypes.data, 127)

    def take(self, data: bytes) -> None:
        kernels.measure(ctypes.byref(self), data, c_int64(len(data)))
