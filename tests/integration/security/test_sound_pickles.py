"""Sound pickles that have the shape of hostile ones."""

import pickle
from pathlib import Path

import numpy as np
import pytest
import torch.distributed.checkpoint as dcp

from shardline import InvalidInputError
from shardline.admin.transfer.source import Source
from shardline.torch.dcp.folders import read_folder
from shardline.torch.dcp.unpickling import load_state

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
