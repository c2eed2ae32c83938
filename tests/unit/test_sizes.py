"""Sizes as the users of Slurm, Kubernetes and Docker write them."""

import pytest

from shardline.errors import InvalidInputError
from shardline.runtime.sizes import bytes_of


@pytest.mark.parametrize(
    ("texts", "size"),
    [
        (["64G", "64g", "64GB", "64 gb", "64000M", "64000000000", "64000000000B"], 64 * 10**9),
        (["64Gi", "64GiB", "64 GiB", "65536Mi", "0.0625Ti"], 64 << 30),
        (["2k", "2K", "2kB", "2KB"], 2000),
    ],
)
def test_every_usual_spelling_is_understood(texts: list[str], size: int) -> None:
    assert [bytes_of(each) for each in texts] == [size] * len(texts)


@pytest.mark.parametrize("text", ["", "G", "-1G", "64i", "64iB", "64GG", "64Gbit", "1,5G", "50%"])
def test_anything_else_is_refused_by_name(text: str) -> None:
    with pytest.raises(InvalidInputError, match="SHARDLINE_MEMORY_BUDGET is like 500MB"):
        bytes_of(text, "SHARDLINE_MEMORY_BUDGET")
