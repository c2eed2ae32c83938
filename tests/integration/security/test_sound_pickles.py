"""Sound pickles that have the shape of hostile ones."""

import enum
import io
import pickle
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed.checkpoint as dcp

from shardline import InvalidInputError, register_type
from shardline.admin.transfer.source import Source
from shardline.torch.dcp.folders import read_folder
from shardline.torch.dcp.unpickling import load, load_state

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is")


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    dcp.save({"masks": [np.zeros(1 << 20, np.uint8)] * 900}, checkpoint_id=tmp_path)
    return tmp_path


def test_a_value_that_repeats_one_array_is_not_called_damaged(folder: Path) -> None:
    with pytest.raises(InvalidInputError, match=r"'masks' in .* is not imported, since .* Leave it out with --exclude"):
        read_folder(Source(folder))


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="It would take 900 times the folder's size.")
def test_a_value_that_repeats_one_array_is_imported(folder: Path) -> None:
    read_folder(Source(folder))


def test_a_loader_s_state_with_thousands_of_objects_in_a_circle_is_read() -> None:
    parent: list[object] = []
    parent += [[parent] for _ in range(3000)]
    assert len(load_state(pickle.dumps(parent))) == 3000


@pytest.mark.parametrize("ending", [b".", b"\x85."])
def test_a_circle_that_is_one_long_path_is_still_refused(ending: bytes) -> None:
    """The innermost of 3,000 lists holds the outermost, which may also be in a tuple."""
    with pytest.raises(pickle.UnpicklingError, match="nests more than"):
        load_state(b"]q\0" + b"]" * 3000 + b"h\0" + b"a" * 3001 + ending)


def test_so_is_a_path_that_begins_in_one_circle_and_goes_on_in_another() -> None:
    """Two nests of 1,900 lists lead back to the list that holds them both, and the pickle gives the second nest."""
    nest = b"]q\1" + b"]" * 1899 + b"h\0" + b"a" * 1901
    with pytest.raises(pickle.UnpicklingError, match="nests more than"):
        load_state(b"]q\0" + nest * 2 + b"0h\1.")


class Mode(enum.Enum):
    FAST = 1


@pytest.fixture
def as_python_3_11_2(monkeypatch: pytest.MonkeyPatch) -> None:
    """That is Debian 12's. It pickles a member of an enum as a call of `getattr`."""
    monkeypatch.setattr(enum.Enum, "__reduce_ex__", lambda member, _: (getattr, (type(member), member.name)))
    register_type(Mode, "test_sound_pickles.Mode", lambda mode: mode.name, lambda name: Mode[name])


@pytest.mark.usefixtures("as_python_3_11_2")
def test_a_folder_that_debian_12_s_python_wrote_is_read(tmp_path: Path) -> None:
    dcp.save({"weight": torch.ones(4), "mode": Mode.FAST}, checkpoint_id=tmp_path)
    assert b"getattr" in (tmp_path / ".metadata").read_bytes()
    read_folder(Source(tmp_path))
    for protocol in 2, 4:
        assert load_state(pickle.dumps([Mode.FAST], protocol)) == [Mode.FAST]


@pytest.mark.usefixtures("as_python_3_11_2")
@pytest.mark.parametrize("arguments", [(Mode, "__members__"), (Mode, "mro"), (dict, "fromkeys"), (Mode.FAST, "FAST")])
def test_getattr_finds_only_the_members_of_enums(arguments: tuple[object, str]) -> None:
    class Asking:
        def __reduce__(self) -> tuple[object, ...]:
            return getattr, arguments

    assert type(load(io.BytesIO(pickle.dumps(Asking())))).__name__ == "_Unknown"
    with pytest.raises(pickle.UnpicklingError, match=r"asks for builtins\.getattr"):
        load_state(pickle.dumps(Asking()))
