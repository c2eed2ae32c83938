"""Expected failures that only the check of the bug itself can satisfy. A failed `assert` in the setup still fails."""

import pytest


class OpenBugError(AssertionError):
    pass


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=OpenBugError, reason=reason)


def beside_a_control(name: str, control: object, *triggers: object, reason: str) -> pytest.MarkDecorator:
    """The test must pass if its argument of that name is `control`, and show the bug with each of the triggers."""
    return pytest.mark.parametrize(name, [control, *(pytest.param(each, marks=open_bug(reason)) for each in triggers)])


def demand(condition: object, complaint: str) -> None:
    """Make this a plain `assert` when the bug is fixed."""
    if not condition:
        raise OpenBugError(complaint)
