"""Which launches a run's record keeps though the leader does not hear them."""

import pytest

from shardline.coordinator.records import rules
from shardline.format.records import Run


def join_readers(count: int, do_the_others_close: bool) -> Run:
    run = Run("run")
    for number in range(count):
        if do_the_others_close and number > 1:
            rules.set_ended(run, str(number - 1), True)
        rules.begin_launch(run, str(number), 1, True, ())
        rules.complete_launch(run, str(number), 1)
    return run


def test_a_silent_reader_outlasts_any_number_that_have_closed() -> None:
    run = join_readers(300, do_the_others_close=True)
    assert rules.find_launch(run, "0") and len(run.launches) <= 66


def test_silent_readers_do_not_fill_the_record() -> None:
    assert len(join_readers(300, do_the_others_close=False).launches) <= 65


def test_nor_do_jobs_that_never_save() -> None:
    run = Run("run")
    for number in range(300):
        rules.begin_launch(run, str(number), 1, False, ())
        rules.complete_launch(run, str(number), 1)
    assert len(run.launches) <= 65


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The record keeps only 64 silent readers.")
def test_a_silent_reader_outlasts_any_number_that_are_silent_too() -> None:
    assert rules.find_launch(join_readers(70, do_the_others_close=False), "0")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The record keeps only 64 silent jobs that never saved.")
def test_a_silent_job_that_has_yet_to_save_outlasts_any_number_of_later_ones() -> None:
    run = Run("run")
    for number in range(70):
        rules.begin_launch(run, str(number), 1, False, ())
        rules.complete_launch(run, str(number), 1)
    assert rules.find_launch(run, "0")
