"""`make faults` must not hide a check that has failed."""

import sys
from pathlib import Path

import pytest
from long_checks import Check, lanes, run_all, short_lanes


def ending(name: str, exit_code: int) -> Check:
    return Check(name, [sys.executable, "-c", f"print('early\\n{exit_code} violations'); exit({exit_code})"])


def test_a_check_that_fails_stops_no_other_and_fails_the_whole(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    assert run_all([[[ending("first", 2)], [ending("second", 0)]], [[ending("beside", 0)]]], tmp_path / "logs") == 1
    rows = [line.split() for line in capsys.readouterr().out.splitlines()[-3:]]
    assert [(row[0], row[1], *row[3:]) for row in rows] == [
        ("first", "FAILED", "2", "violations"),
        ("second", "passed", "0", "violations"),
        ("beside", "passed", "0", "violations"),
    ]


def test_first_moves_every_seed(tmp_path: Path) -> None:
    commands = [check.argv for lane in lanes(tmp_path, 1, 1, first=700) for group in lane for check in group]
    assert "FIRST=700" in commands[0] and "--first=700" in commands[1]
    assert any({"--hypothesis-profile=random", "--hypothesis-seed=700"} <= set(argv) for argv in commands)
    assert [argv[argv.index("--seed") + 1] for argv in commands if "--seed" in argv] == ["701", "703", *["701"] * 3]


def test_first_moves_every_seed_of_the_short_form(tmp_path: Path) -> None:
    first, second = ([check for lane in short_lanes(tmp_path, n) for group in lane for check in group] for n in (0, 9))
    assert len(first) == 7 and all(one.argv != other.argv for one, other in zip(first, second, strict=True))


def test_checks_that_all_pass_exit_with_0(tmp_path: Path) -> None:
    assert run_all([[[ending("first", 0), ending("with", 0)]], [[ending("beside", 0)]]], tmp_path / "logs") == 0
