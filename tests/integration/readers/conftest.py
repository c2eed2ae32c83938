import secrets

import pytest
from hosted import Hosted


@pytest.fixture(params=["healthy", "hosted_folder", "bucket"])
def store(request, tmp_path):
    found = request.getfixturevalue(request.param)
    if request.param == "bucket":
        with Hosted(found, tmp_path / "logs") as hosted:
            yield hosted
    else:
        yield found


@pytest.fixture
def run():
    return f"base-{secrets.token_hex(4)}"
