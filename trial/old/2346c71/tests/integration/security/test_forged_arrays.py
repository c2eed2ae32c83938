"""A pickle chooses the state of the dtypes that it makes."""

import io
import pickle
import subprocess
import sys
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import torch

from shardline.torch.dcp.unpickling import load, load_archive, load_state


class Call:
    def __init__(self, *reduced: Any) -> None:
        self.reduced = reduced

    def __reduce__(self) -> tuple[Any, ...]:
        return self.reduced


def through_load(value: Any) -> Any:
    return load(io.BytesIO(pickle.dumps(value)))


def through_state(value: Any) -> Any:
    return load_state(pickle.dumps(value))


def through_archive(value: Any) -> Any:
    torch.save(value, file := io.BytesIO())
    return load_archive(file.getvalue())


BLANK = np.empty(0).__reduce__()[:2]
FORGED = {
    "objects that deny it": Call(np.dtype, ("O8", False, True), (3, "|", None, None, None, -1, -1, 0)),
    "numbers that claim to be objects": Call(np.dtype, ("i8", False, True), (3, "<", None, None, None, -1, -1, 63)),
    "a field that hides an object": Call(
        np.dtype, ("V8", False, True), (3, "|", None, ("a",), {"a": (np.dtype("O"), 0)}, 8, 1, 16)
    ),
    "a string of another size": Call(np.dtype, ("S4", False, True), (3, "|", None, None, None, 4096, 1, 0)),
}
ROADS = pytest.mark.parametrize("through", [through_load, through_state, through_archive])


@ROADS
@pytest.mark.parametrize("name", FORGED)
def test_a_pickle_cannot_forge_a_dtype(through: Any, name: str) -> None:
    """An array of such a dtype would take its bytes for pointers. None is made here, since reading it would crash."""
    with pytest.raises(pickle.UnpicklingError):
        through(FORGED[name])


@ROADS
@pytest.mark.parametrize("shape", [(4096,), (np.uint8(16), np.uint8(16))])
def test_a_pickle_cannot_give_an_array_too_few_objects(through: Any, shape: tuple[Any, ...]) -> None:
    with pytest.raises(pickle.UnpicklingError):
        through(Call(*BLANK, (1, shape, np.dtype("O"), False, [])))


@ROADS
def test_a_pickle_cannot_read_a_scalar_from_an_empty_array(through: Any) -> None:
    dtype = np.dtype([("a", "O", (100000,))])
    with pytest.raises(pickle.UnpicklingError):
        through(Call(np.int8().__reduce__()[0], (dtype, Call(*BLANK, (1, (0,), dtype, False, [])))))


_NESTS_DEEPLY = r"""
import threading
from shardline.torch.dcp.unpickling import load_state
threading.stack_size(1 << 20)
threading.Thread(target=load_state, args=[b"\x80\x02})" + b"\x85" * 10**6 + b"K\x01s."]).start()
"""


def test_a_deeply_nested_pickle_does_not_crash_the_process(tmp_path: Path) -> None:
    assert subprocess.run([sys.executable, "-c", _NESTS_DEEPLY], cwd=tmp_path, check=False).returncode == 0


@ROADS
def test_honest_arrays_come_back_as_they_were(through: Any) -> None:
    kinds: list[Any] = ["?", "u1", "<i8", ">f4", "c16", "S3", "U5", ">U2", "V3", "O", "M8[10ms]", "m8", ">m8[D]"]
    kinds += [[("a", "u1"), ("b", ">f8", (2, 3))], np.dtype([("a", "u1"), ("b", "O")], align=True)]
    arrays = [np.ones((2, 3), kind) for kind in [*kinds, ml_dtypes.bfloat16] for _ in range(2)]
    values: list[Any] = [*arrays, np.float32(2), np.str_(""), np.array([""]), np.zeros(0)]
    for found, saved in zip(through(values), values, strict=True):
        assert repr(found) == repr(saved) and found.dtype == saved.dtype


@ROADS
def test_a_dtype_keeps_its_titles(through: Any) -> None:
    saved = np.ones(2, [(("A title", "a"), "u1"), ("b", ">f8"), (("Another", "c"), "O")])
    assert (found := through(saved)).dtype == saved.dtype and repr(found) == repr(saved)
