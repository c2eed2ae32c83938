"""CI and `make test-large` together run every test. The commands are the ones that make itself would run."""

import os
import re
import shlex
import subprocess
from itertools import pairwise

from tiers import LARGE, TESTS, position, tier_of

ROOT = TESTS.parent
HARMLESS = {"--dist", "--maxschedchunk", "--durations-file", "--numprocesses", "--maxprocesses"}


def selections(make_command):
    """Yield the marker and the paths of each run of pytest that selects by a marker."""
    command = [*shlex.split(make_command), "--dry-run"]
    printed = subprocess.check_output(command, cwd=ROOT, env={"PATH": os.environ["PATH"]}, text=True)
    for line in re.findall(r"pytest (--dist .* -m .*)", printed):
        words = line.split()
        assert {word.partition("=")[0] for word in words if re.match(r"--?\w", word)} <= {"-m", *HARMLESS}, line
        paths = [word.removeprefix("tests/") for word in words if word.startswith("tests/")]
        yield dict(pairwise(words))["-m"], paths


def runs_of(test_id, selected):
    """Count the selections that have the test. One without paths collects all but the trainers' folder."""
    is_default = not test_id.startswith("tests/trainers/")
    markers = [marker for marker, paths in selected if (position(test_id, paths) < len(paths) if paths else is_default)]
    return markers.count(tier_of(test_id))


def test_no_test_falls_between_ci_and_the_large_target():
    commands = re.findall(r"^make .*", (ROOT / ".ci/run").read_text(), re.MULTILINE)
    in_ci = [each for command in commands for each in selections(command)]
    in_large = list(selections("make test-large"))
    tests = [
        f"{file.relative_to(ROOT)}::{name}"
        for file in TESTS.rglob("test_*.py")
        for name in re.findall(r"^def (test_\w+)", file.read_text(), re.MULTILINE)
    ]
    assert len(tests) > 2000
    assert [each for each in tests if runs_of(each, in_ci + in_large) != 1] == []
    assert {each.removeprefix("tests/") for each in tests if runs_of(each, in_large)} == set(LARGE)
