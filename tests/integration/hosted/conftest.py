import pytest
from hosted import Hosted


@pytest.fixture
def store(place, tmp_path):
    """A folder, and then a bucket."""
    with Hosted(place, tmp_path / "logs") as hosted:
        yield hosted


@pytest.fixture
def folder(hosted_folder):
    return hosted_folder
