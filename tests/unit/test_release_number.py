"""Two releases that cannot talk to each other, or read each other's bytes, never share a number."""

import re
import tomllib
from pathlib import Path

from shardline.format import FORMAT_VERSION, RECORD_FORMAT
from shardline.protocol import PROTOCOL_VERSION

ROOT = Path(__file__).parents[2]
VERSION = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]

# The protocol, the checkpoint format and the record format of each series. Once it is released, a row never changes.
SERIES = {"0.2": (17, 3, 8), "0.3": (18, 3, 9)}


def test_the_version_names_the_protocol_and_the_formats():
    assert SERIES.get(VERSION.rpartition(".")[0]) == (PROTOCOL_VERSION, FORMAT_VERSION, RECORD_FORMAT), (
        "Raise the minor version in pyproject.toml and add a row, or pip takes this for the release that users have."
    )


def test_the_changelog_begins_with_this_version_and_its_formats():
    heading, text = re.split("^## ", (ROOT / "CHANGELOG.md").read_text(), flags=re.MULTILINE)[1].split("\n", 1)
    assert heading == VERSION
    assert f"checkpoint format {FORMAT_VERSION} and record format {RECORD_FORMAT}" in text
