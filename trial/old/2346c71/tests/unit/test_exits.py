"""`close` tells an exception that the program has caught for good from one that may yet end it."""

import contextlib
import sys
from collections.abc import Callable

import pytest

from shardline.worker.exits import exception_on_its_way

Close = Callable[[], object]


def ends_with_its_data(close: Close) -> None:
    try:
        next(iter(()))
    except StopIteration:
        close()


def stops_early_and_tidies_up(close: Close) -> str:
    try:
        raise KeyError
    except KeyError as error:
        for _ in range(2):
            with contextlib.suppress(ValueError):
                close()
        return repr(error)


def raises_again(close: Close) -> None:
    try:
        raise KeyError
    except KeyError:
        close()
        raise


def may_raise_again(close: Close) -> None:
    try:
        raise KeyError
    except KeyError as error:
        close()
        if error.args:
            raise


def closes_finally(close: Close) -> None:
    try:
        raise KeyError
    finally:
        close()


def closes_through_a_stack(close: Close) -> None:
    with contextlib.ExitStack() as stack:
        stack.callback(close)
        raise KeyError


def exits_with_an_error(close: Close) -> None:
    try:
        raise KeyError
    except KeyError as error:
        print(error)
        close()
        sys.exit(1)


def asks_for_a_requeue(close: Close) -> None:
    try:
        raise KeyError
    except KeyError:
        close()
        sys.exit(75)


def exits_well(close: Close) -> None:
    try:
        raise KeyError
    except KeyError:
        close()
        sys.exit(0)


def may_exit_with_an_error(close: Close) -> None:
    try:
        raise KeyError
    except KeyError as error:
        close()
        if error.args:
            sys.exit(1)


def seen_by(program: Callable[[Close], object]) -> set[bool]:
    seen: set[bool] = set()
    with contextlib.suppress(KeyError, SystemExit):
        program(lambda: seen.add(exception_on_its_way() is not None))
    return seen


@pytest.mark.parametrize(
    "program", [ends_with_its_data, stops_early_and_tidies_up, exits_well, asks_for_a_requeue, may_exit_with_an_error]
)
def test_an_exception_that_is_caught_for_good_is_no_crash(program: Callable[[Close], object]) -> None:
    assert seen_by(program) == {False}


@pytest.mark.parametrize("program", [raises_again, may_raise_again, closes_finally, closes_through_a_stack])
def test_an_exception_that_may_go_on_is_a_crash(program: Callable[[Close], object]) -> None:
    assert seen_by(program) == {True}


def test_an_exception_that_is_sure_to_end_in_an_exit_code_is_a_crash() -> None:
    assert seen_by(exits_with_an_error) == {True}
