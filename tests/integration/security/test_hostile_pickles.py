"""Pickles that name only what is allowed, and would still crash the process or change it."""

import argparse
import codecs
import enum
import io
import pickle
import random
import subprocess
import sys
import zipfile
from collections import Counter, OrderedDict, defaultdict, deque
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp

from integration.security.test_forged_arrays import ROADS, Call
from shardline import InvalidInputError
from shardline.admin.transfer.source import Source
from shardline.torch.dcp import allowance, unpickling
from shardline.torch.dcp.folders import read_folder

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")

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
    dcp.save({"weight": torch.zeros(4)}, checkpoint_id=folder)
    metadata = pickle.loads((folder / ".metadata").read_bytes())
    (place,) = metadata.storage_data.values()
    place.length = (folder / place.relative_path).write_bytes(archive_with(pickled))
    (folder / ".metadata").write_bytes(pickle.dumps(metadata))
    (incoming,) = read_folder(Source(folder))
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


def test_a_small_pickle_cannot_ask_for_much_memory() -> None:
    with pytest.raises(pickle.UnpicklingError):
        unpickling.load_state(pickle.dumps(Call(bytes, (1 << 30,))))  # These pages are never touched.


def doubled(make: Any, seed: Any, times: int) -> Any:
    for _ in range(times):
        seed = make(seed)
    return seed


def older_form(value: Any) -> bytes:
    torch.save(value, file := io.BytesIO(), _use_new_zipfile_serialization=False)
    return file.getvalue()


def compressed(value: Any) -> bytes:
    torch.save(value, sound := io.BytesIO())
    with zipfile.ZipFile(sound) as source, zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as target:
        for name in source.namelist():
            target.writestr(name, source.read(name))
    return file.getvalue()


MANY, LOAD_STORAGE = 1 << 24, torch.storage._load_from_bytes
ITEMS, REBUILD = [None] * 4096, torch._utils._rebuild_tensor_v2
STORAGE = torch.zeros(1 << 14)._typed_storage()
HUNGRY: dict[str, Any] = {
    "a length": lambda: Call(bytearray, (np.int64(MANY),)),
    "a codec": lambda: doubled(lambda inner: Call(codecs.encode, (inner, "hex")), b"x", 24),
    "a repr": lambda: Call(str, (doubled(lambda inner: [inner, inner], "x" * 4096, 12),)),
    "paths": lambda: doubled(lambda inner: Call(type(Path()), (inner, inner)), "x" * 64, 18),
    "copies": lambda: [Call(list, (ITEMS,)) for _ in range(1024)],
    "a stride of 0": lambda: Call(deque, (torch.zeros(1).expand(1 << 16),)),
    "a scalar": lambda: Call(np.int8().__reduce__()[0], (np.dtype(f"V{MANY}"),)),
    "a grown storage": lambda: Call(REBUILD, (STORAGE, 0, (MANY,), (1,), False, OrderedDict())),
    "a shared storage": lambda: [Call(REBUILD, (STORAGE, 0, (1,), (1,), False, None)) for _ in range(1024)],
    "a long storage": lambda: Call(LOAD_STORAGE, (older_form(STORAGE).replace(b"M\x00\x40", b"J\0\0\0\1", 1),)),
    "a compressed storage": lambda: Call(LOAD_STORAGE, (compressed(torch.zeros(MANY // 4)._typed_storage()),)),
}


@pytest.fixture
def little_is_free(monkeypatch: pytest.MonkeyPatch) -> None:
    """So a test that fails takes no more than some tens of MiB."""
    monkeypatch.setattr(allowance, "FREE_BYTES", 1 << 20)


@pytest.mark.usefixtures("little_is_free")
@pytest.mark.parametrize("how", HUNGRY)
def test_no_allowed_constructor_takes_far_more_memory_than_the_pickle(how: str) -> None:
    with pytest.raises(pickle.UnpicklingError, match="memory"):
        unpickling.load_state(pickle.dumps(HUNGRY[how]()))


@pytest.mark.usefixtures("little_is_free")
@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("value", [(torch.zeros(1).expand(MANY),), ("x" * 8192,) * 8192], ids=["stride", "repeats"])
def test_an_imported_value_is_not_far_larger_than_its_folder(tmp_path: Path, value: Any) -> None:
    dcp.save({"value": value}, checkpoint_id=tmp_path)
    with pytest.raises(InvalidInputError, match=r"'value'.*memory"):
        read_folder(Source(tmp_path))


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_a_tensor_of_an_imported_folder_cannot_ask_for_much_memory(tmp_path: Path) -> None:
    with pytest.raises(InvalidInputError, match="memory"):
        import_with_chunk(tmp_path, pickle.dumps(Call(bytearray, (MANY,)), protocol=2))


@pytest.mark.usefixtures("little_is_free")
@pytest.mark.parametrize("protocol", [2, pickle.DEFAULT_PROTOCOL])
def test_a_sound_state_of_any_size_pays_for_itself(protocol: int) -> None:
    vocabulary, flat = dict.fromkeys(map(str, range(5000))), torch.zeros(1 << 18, dtype=torch.uint8)
    (holders := np.empty(5000, object)).fill(vocabulary)
    for state in (
        [np.zeros(1 << 20, np.uint8), bytes(1 << 20), bytearray(1 << 20), io.BytesIO(bytes(1 << 20)), flat],
        [set(range(50_000)), Counter(vocabulary), holders, [argparse.Namespace(v=vocabulary) for _ in range(5000)]],
        [[torch.Generator(), random.Random(n), np.random.default_rng(n), np.random.RandomState(n)] for n in range(50)],
        [torch.zeros(1).expand(1 << 40), torch.nn.Parameter(torch.zeros(1).expand(1 << 30)), torch.zeros(0, 1 << 40)],
    ):
        assert len(unpickling.load_state(pickle.dumps(state, protocol))) == len(state)
    torch.save(flat.split(64), file := io.BytesIO())
    assert len(unpickling.load_archive(file.getvalue())) == 4096
