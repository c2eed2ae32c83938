"""Programs outside the package explain themselves on `--help`, and do not begin their work."""

import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]
PROGRAMS = sorted(
    str(path.relative_to(ROOT))
    for path in (*ROOT.glob("benchmarks/*.py"), *ROOT.glob("examples/*.py"))
    if path.parent.name == "examples" or '__name__ == "__main__"' in path.read_text()
)


def test_every_program_parses_its_arguments() -> None:
    """Starting them all would take a minute, and some need packages that are seldom installed."""
    parsers = ("parse_args()", "typer.run(", "typer.Typer(")
    assert [name for name in PROGRAMS if not any(each in (ROOT / name).read_text() for each in parsers)] == []


@pytest.mark.parametrize("name", ["examples/first_job.py", "benchmarks/slow_etcd.py", "benchmarks/plot.py"])
def test_help_is_shown(name: str) -> None:
    assert "usage:" in subprocess.check_output([sys.executable, ROOT / name, "--help"], text=True, timeout=60)
