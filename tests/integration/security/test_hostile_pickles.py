"""Pickles that name only what is allowed, and would still crash the process or change it."""

import argparse
import enum
import io
import pickle
import subprocess
import sys
import zipfile
from collections import OrderedDict, defaultdict, deque
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp

from integration.security.test_forged_arrays import ROADS, Call
from shardline import InvalidInputError
from shardline.torch.dcp import unpickling
from shardline.torch.dcp.folders import read_folder

DEEP = 200_000
CRASHING = {
    "nested tuples": b"})" + b"\x85" * DEEP + b"K\x01s",
    "nested deques": b"ccollections\ndeque\nq\x00" + b"h\x00" * DEEP + b"N" + b"\x85\x85R" * DEEP,
    "tuples that double": b"})" + b"q\x00h\x00\x86" * 60 + b"K\x01s",
    "tuples that double over a circle": b"]q\x01h\x01a" + b"q\x00h\x00\x86" * 60,
    "an allocator": b"ctorch.storage\nUntypedStorage\nK\x10\x85}X\x09\x00\x00\x00allocatorJAAAAs\x92",
}
_READS_ALL = """
import pickle, sys, threading, io, pathlib
from shardline.torch.dcp.unpickling import load, load_archive, load_state

def read_all():
    for path in sorted(pathlib.Path().iterdir()):
        read = {".load": lambda data: load(io.BytesIO(data)), ".zip": load_archive}.get(path.suffix, load_state)
        print(path, end=" ", flush=True)
        try:
            read(path.read_bytes())
        except pickle.UnpicklingError:
            print("refused")

threading.stack_size(1 << 20)
threading.Thread(target=read_all).start()
"""


def archive_with(pickled: bytes) -> bytes:
    torch.save(torch.zeros(4), sound := io.BytesIO())
    with zipfile.ZipFile(sound) as source, zipfile.ZipFile(forged := io.BytesIO(), "w") as target:
        for name in source.namelist():
            target.writestr(name, pickled if name.endswith("data.pkl") else source.read(name))
    return forged.getvalue()


def test_no_pickle_crashes_or_hangs_the_process_on_any_road(tmp_path: Path) -> None:
    for name, body in CRASHING.items():
        pickled = b"\x80\x02" + body + b"."
        inner = pickle.dumps(Call(torch.storage._load_from_bytes, (pickled,)))
        for suffix, data in {"load": pickled, "state": pickled, "zip": archive_with(pickled), "inner": inner}.items():
            (tmp_path / f"{name}.{suffix}").write_bytes(data)
    done = subprocess.run([sys.executable, "-c", _READS_ALL], cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert (done.returncode, done.stdout.count("refused")) == (0, 4 * len(CRASHING)), done.stdout + done.stderr


def import_with_chunk(folder: Path, pickled: bytes) -> None:
    dcp.save({"weight": torch.zeros(4)}, checkpoint_id=folder, no_dist=True)
    metadata = pickle.loads((folder / ".metadata").read_bytes())
    (place,) = metadata.storage_data.values()
    place.length = (folder / place.relative_path).write_bytes(archive_with(pickled))
    (folder / ".metadata").write_bytes(pickle.dumps(metadata))
    (incoming,) = read_folder(folder)
    list(incoming[1]())


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_a_tensor_of_an_imported_folder_is_measured_too(tmp_path: Path) -> None:
    with pytest.raises(InvalidInputError, match="nests"):
        import_with_chunk(tmp_path, b"\x80\x02)" + b"\x85" * 3000 + b".")


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_a_tensor_of_an_imported_folder_calls_none_of_numpys_constructors(tmp_path: Path) -> None:
    """Megatron declares them safe as it is imported."""
    forged = pickle.dumps(Call(np.ndarray, ((0,), "O")), protocol=2)
    with torch.serialization.safe_globals([np.ndarray]), pytest.raises(InvalidInputError, match="of NumPy's"):
        import_with_chunk(tmp_path, forged)


def test_a_storage_calls_none_of_numpys_constructors() -> None:
    torch.save(Call(np.ndarray, ((0,), "O")), file := io.BytesIO())
    with torch.serialization.safe_globals([np.ndarray]), pytest.raises(pickle.UnpicklingError):
        unpickling.load_state(pickle.dumps(Call(torch.storage._load_from_bytes, (file.getvalue(),))))


def test_a_pickle_changes_no_class(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(argparse.Namespace, "x", 0, raising=False)
    with pytest.raises(pickle.UnpicklingError):
        unpickling.load(io.BytesIO(b"\x80\x02cargparse\nNamespace\nN}U\x01xK\x01s\x86b."))
    assert vars(argparse.Namespace)["x"] == 0


class Colour(enum.Enum):
    RED = 1


def test_a_pickle_changes_no_member_of_an_enum() -> None:
    with torch.serialization.safe_globals([Colour]), pytest.raises(pickle.UnpicklingError):
        unpickling.load_state(pickle.dumps(Call(Colour, (1,), {"_value_": 2})))
    assert Colour.RED.value == 1


@ROADS
def test_a_pickle_cannot_make_an_object_share_its_attributes(through: Any) -> None:
    with pytest.raises(pickle.UnpicklingError):
        through(Call(argparse.Namespace, (), (None, {"__dict__": {}})))


def test_a_pickle_cannot_choose_the_method_that_fills_an_object() -> None:
    with pytest.raises(pickle.UnpicklingError, match="method"):
        unpickling.load_state(b"\x80\x02cargparse\nNamespace\n)R}U\x06appendc__builtin__\nint\nsbK\x01a.")


@pytest.mark.parametrize("protocol", range(2, pickle.HIGHEST_PROTOCOL + 1))
def test_sound_states_come_back(protocol: int) -> None:
    shared, circle, deep = list(range(10_000)), list[Any](), list[Any]()
    circle.append((circle, 1))
    for _ in range(200):
        deep = [deep]
    plain = [{1}, frozenset("a"), b"", bytearray(b"x"), 1j, 2**70, deque([()], 3), defaultdict(list), OrderedDict(a=1)]
    plain += [argparse.Namespace(append=True), [shared] * 1000, deep]
    found = unpickling.load_state(pickle.dumps([plain, circle, torch.arange(3)], protocol))
    assert found[0] == plain and found[1][0][0] is found[1] and found[2].tolist() == [0, 1, 2]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Nothing bounds the memory that a pickle asks for."
)
def test_a_small_pickle_cannot_ask_for_much_memory() -> None:
    with pytest.raises(pickle.UnpicklingError):
        unpickling.load_state(pickle.dumps(Call(bytes, (1 << 30,))))  # These pages are never touched.
