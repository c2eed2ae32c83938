"""A test that is renamed or moved must not drop out of `make test` unnoticed."""

from tiers import LARGE, QUICK, SLOWEST_FIRST, TESTS, position, tier_of


def exists(name: str) -> bool:
    path, _, test = name.partition("[")[0].partition("::")
    return (TESTS / path).exists() and (not test or f"\ndef {test}(" in (TESTS / path).read_text())


def test_every_listed_test_exists() -> None:
    assert [name for name in (*QUICK, *LARGE, *SLOWEST_FIRST) if not exists(name)] == []


def test_a_name_covers_what_is_below_it_and_not_what_only_begins_alike() -> None:
    names = ["unit", "a.py::test_b", "a.py::test_c[1]", "d.py"]
    covered = ["unit/a.py::test_b", "a.py::test_b[0]", "a.py::test_c[1]", "d.py::test_e"]
    assert [position(f"tests/{each}", names) for each in covered] == [0, 1, 2, 3]
    for each in ["units/a.py::test_b", "a.py::test_b_too", "a.py::test_c[10]"]:
        assert position(f"tests/{each}", names) == len(names)


def test_a_test_that_no_list_names_is_in_ci() -> None:
    folders = ["unit", "integration", "history", "simulation", "trainers", "new"]
    tiers = [tier_of(f"tests/{folder}/test_new.py::test_new") for folder in folders]
    assert tiers == ["quick", "real", "real", "simulated", "trainers", "real"]
