"""Which steps an archive takes, by the records' rules alone."""

import contextlib
from itertools import count

import msgspec
import pytest
from open_bugs import beside_a_control, demand

from shardline.coordinator.records import arrivals, rules
from shardline.coordinator.records.interface import copy_of
from shardline.errors import RefusedError
from shardline.format.ancestry import LINES_MAX
from shardline.format.records import Checkpoint, Retention, Run
from shardline.format.segments import Segment
from shardline.protocol.copy_api import History, Offer

IDS = count(1)


def job(run, *steps, archive=None):
    epoch = next(IDS)
    for step in steps:
        checkpoint = Checkpoint(run.next_serial, step, epoch, 1, 1, (Segment(next(IDS), 1, 1, 0),))
        run.next_serial += 1
        rules.add_checkpoint(run, checkpoint, rules.Intent())
        if archive:
            send(run, archive)
    return run


def send(source, target, purpose="archive", step=None):
    original = rules.require_step(source, step)
    history = History.of(source)
    offer = Offer(original, history if purpose == "earlier" else history.up_to(original), purpose)
    serial = arrivals.open_copy(target, offer, ())
    copied = msgspec.structs.replace(original, serial=serial, epoch=0, original=original.identity)
    arrivals.commit(target, offer, copied, ())
    return target


def steps_of(run):
    return [each.step for each in run.checkpoints]


def assert_is_refused(source, archive, step=None):
    before = copy_of(archive)
    with pytest.raises(RefusedError, match="does not descend"):
        send(source, archive, step=step)
    assert archive == before


@pytest.fixture
def archive():
    return Run("run")


@pytest.fixture
def store(archive):
    return job(Run("run"), 10, archive=archive)


def test_a_store_need_not_list_the_archive_s_latest_any_more(store, archive):
    job(job(store, *range(11, 1000)), 1000)
    assert steps_of(send(store, archive)) == [10, 1000] and len(store.lines) == 3


def test_a_backup_is_refused_even_once_it_has_overtaken_the_archive(store, archive):
    backup = copy_of(store)
    job(store, 20, archive=archive)
    assert_is_refused(job(backup, 11), archive)
    assert_is_refused(job(backup, 20, 30, 40), archive)
    assert steps_of(send(backup, archive, "overwrite"))[-1] == 40


def test_work_in_the_archive_after_a_plain_copy_bars_the_store_until_it_turns_to_that_work(store, archive):
    send(job(store, 20), archive, "copy")
    job(archive, 25)
    assert_is_refused(job(store, 30), archive)
    assert_is_refused(send(archive, store, "copy"), archive)
    assert_is_refused(job(copy_of(store), 31), archive)
    rules.rewind(store, 25, overwrite=False)
    assert steps_of(send(job(store, 40, 50, 60), archive)) == [20, 25, 60]


def test_a_copy_brings_along_what_has_led_to_it_and_nothing_later(store, archive):
    job(store, 20, 30, archive=archive)
    assert_is_refused(job(send(store, Run("run"), "copy", 20), 21, 22, 99), archive)
    moved = send(job(store, 40, 50, 60), Run("run"), "copy", 50)
    assert steps_of(send(job(moved, 51), archive))[-1] == 51
    assert_is_refused(store, archive)


def test_only_a_rewind_takes_the_archive_back(store, archive):
    job(store, 20, 30, archive=archive)
    assert_is_refused(store, archive, step=20)
    rules.rewind(store, 20, overwrite=False)
    assert steps_of(send(job(copy_of(store), 21), copy_of(archive)))[-1] == 21
    assert steps_of(send(store, archive))[-1] == 20


@pytest.mark.parametrize("lost", [[3], [1, 2, 3]])
def test_steps_that_the_store_has_given_up_stay_in_the_archive(store, archive, lost):
    job(store, 20, 30, archive=archive)
    rules.remove_checkpoints(store, lost, gives_up=True)
    assert_is_refused(job(store, 21, 40), archive)


@pytest.mark.parametrize("removals", [[[3]], [[2], [3]], [[3], [2]], [[2, 3]]])
def test_so_do_those_that_it_gives_up_after_a_rewind(store, archive, removals):
    rules.rewind(job(store, 20, 30, archive=archive), 10, overwrite=False)
    for lost in removals:
        rules.remove_checkpoints(store, lost, gives_up=True)
    assert_is_refused(job(copy_of(store), 11, 40), archive)
    assert steps_of(send(job(send(archive, store, "copy"), 31), archive))[-1] == 31


@pytest.mark.parametrize(("lost", "since"), [(2, []), (3, [11])])
def test_a_lost_step_that_the_run_has_gone_past_does_not_shut_the_archive(store, archive, lost, since):
    store.retention = Retention(keep_last=10)
    rules.rewind(job(store, 20, 30, archive=archive), 10, overwrite=False)
    rules.remove_checkpoints(job(store, *since, archive=archive), [lost], gives_up=True)
    assert steps_of(send(job(store, 12), archive))[-1] == 12


def test_undoing_a_rewind_revives_only_the_steps_that_led_to_the_latest(store):
    store.retention = Retention(keep_last=10)
    rules.rewind(job(store, 20, 30), 10, overwrite=False)
    rules.rewind(job(store, 15, 25, 35), 15, overwrite=False)
    rules.rewind(store, 35, overwrite=False)
    assert [each.step for each in store.checkpoints if each.serial in store.abandoned] == [20, 30]


def test_the_record_remembers_a_bounded_number_of_launches(store):
    for step in range(11, 20 + LINES_MAX):
        job(store, step)
    assert len(store.lines) == LINES_MAX


def test_an_archive_spares_a_kept_step_for_as_long_as_its_store_keeps_it(store, archive):
    rules.set_kept(store, 10, True)
    job(store, *range(11, 20), archive=archive)
    assert steps_of(archive) == steps_of(store) and 10 in steps_of(archive)
    rules.set_kept(store, 10, False)
    job(store, 20, archive=archive)
    assert steps_of(archive) == steps_of(store) and 10 not in steps_of(archive)


def test_a_kept_step_that_comes_late_stays_until_its_store_releases_it(store, archive):
    job(store, 11, archive=archive)
    rules.set_kept(job(store, 11), 11, True)
    assert not History.of(store).lacking_in(History.of(archive))
    job(store, 12, archive=archive)
    assert list(History.of(store).lacking_in(History.of(archive)).values()) == [11]
    assert steps_of(send(store, archive, "earlier", 11)) == [10, 11, 12]
    assert not History.of(store).lacking_in(History.of(archive))
    job(store, 13, 14, 15, archive=archive)
    assert steps_of(archive) == [11, 13, 14, 15]
    rules.set_kept(store, 11, False)
    job(store, 16, archive=archive)
    assert steps_of(archive) == [14, 15, 16]


@pytest.mark.parametrize("is_kept_there", [False, True])
def test_such_a_step_replaces_its_earlier_try_unless_the_archive_s_operator_keeps_that(store, archive, is_kept_there):
    job(store, 11, archive=archive)
    rules.set_kept(archive, 11, is_kept_there)
    rules.rewind(store, 10, overwrite=False)
    rules.set_kept(job(store, 11), 11, True)
    job(store, 12, archive=archive)
    if is_kept_there:
        with pytest.raises(RefusedError, match="keep --undo"):
            send(store, archive, "earlier", 11)
    else:
        assert steps_of(send(store, archive, "earlier", 11)) == [10, 11, 12]
        assert rules.require_step(archive, 11).identity == rules.require_step(store, 11).identity


def test_a_store_that_has_missed_the_archive_s_work_adds_no_earlier_step(store, archive):
    backup = copy_of(store)
    job(store, 20, archive=archive)
    rules.set_kept(job(backup, 11, 30), 11, True)
    with pytest.raises(RefusedError, match="no place"):
        send(backup, archive, "earlier", 11)


def test_an_earlier_step_takes_no_room_that_the_archive_has_not_given_it(store, archive):
    rules.set_kept(job(store, 11), 11, True)
    job(store, 12, archive=archive)
    assert not History.of(store).lacking_in(History.of(archive))
    with pytest.raises(RefusedError, match="no place"):
        send(store, archive, "earlier", 11)


def test_an_older_try_holds_the_place_of_a_kept_step(store, archive):
    store.retention = Retention(keep_last=1)
    job(store, 20, archive=archive)
    rules.set_kept(job(store, 20), 20, True)
    send(job(store, 30, archive=archive), archive, "earlier", 20)
    assert History.of(archive).kept == History.of(store).kept
    rules.set_kept(store, 20, False)
    job(store, 40, archive=archive)
    assert 20 not in steps_of(archive)


def test_a_moved_run_releases_the_kept_step_that_it_came_with(store):
    rules.set_kept(store, 10, True)
    archive = send(moved := send(store, Run("run"), "copy"), Run("run"))
    assert archive.kept_steps == [10]
    rules.set_kept(moved, 10, False)
    job(moved, 10, archive=archive)
    assert archive.checkpoints[-1].identity == moved.checkpoints[-1].identity and not archive.kept_steps


def test_clearing_away_a_fetched_copy_leaves_the_archive_its_kept_step(store, archive):
    rules.set_kept(store, 10, True)
    job(store, 20, archive=archive)
    moved = send(archive, send(archive, Run("run"), "copy"), "copy", 10)
    rules.set_kept(moved, 10, False)
    rules.remove_checkpoints(moved, [each.serial for each in moved.checkpoints if each.step == 10])
    job(moved, 30, 40, 50, archive=archive)
    assert archive.kept_steps == [10] and 10 in steps_of(archive)


def with_step_10_kept(store, archive, launches=1):
    rules.set_kept(store, 10, True)
    for step in range(20, 20 + launches):
        job(store, step, archive=archive)
    return store


@pytest.mark.parametrize("launches", [1, LINES_MAX + 4])
def test_a_kept_step_of_any_age_outlives_the_first_store(store, archive, launches):
    with_step_10_kept(store, archive, launches)
    job(send(archive, Run("run"), "copy"), *range(900, 905), archive=archive)
    assert steps_of(archive) == [10, 902, 903, 904]


def test_a_kept_step_outlives_a_return_from_the_archive_through_its_own_archive(store, archive):
    with_step_10_kept(store, archive)
    job(archive, 40, 50, archive=(new := Run("run")))
    job(new, 60, 70, 80, archive=archive)
    assert steps_of(archive) == [10, 60, 70, 80]


@pytest.mark.parametrize("way_in", ["rewind", "copy"])
def test_a_backup_does_not_release_a_step_that_was_kept_after_it(store, archive, way_in):
    backup = copy_of(store)
    rules.set_kept(job(store, 20, archive=archive), 20, True)
    job(store, 30, archive=archive)
    if way_in == "rewind":
        rules.rewind(archive, 10, overwrite=False)
    else:
        send(job(backup, 40), archive, "copy")
    job(backup, 50, 60, 70, archive=archive)
    assert steps_of(archive) == [20, 50, 60, 70]


def test_a_kept_step_that_the_store_has_lost_stays_in_the_archive(store, archive):
    with_step_10_kept(store, archive)
    rules.remove_checkpoints(store, [1], gives_up=True)
    job(store, 30, 40, 50, archive=archive)
    assert steps_of(archive) == [10, 30, 40, 50]


def test_a_store_still_releases_its_steps_once_it_has_fetched_one_back(store, archive):
    with_step_10_kept(store, archive, launches=2)
    rules.remove_checkpoints(store, [rules.require_step(store, 20).serial])
    rules.set_kept(send(archive, store, "copy", 20), 10, False)
    job(store, 30, 40, 50, archive=archive)
    assert steps_of(archive) == [30, 40, 50]


def test_a_step_that_is_fetched_back_after_a_rewind_does_not_shut_the_archive(store, archive):
    job(with_step_10_kept(store, archive), 30, archive=archive)
    rules.rewind(store, 10, overwrite=False)
    rules.remove_checkpoints(store, [2, 3])
    job(send(archive, store, "copy", 20), 21, archive=archive)
    assert steps_of(archive)[-1] == 21


def test_an_archive_keeps_a_periodic_step_of_a_run_that_has_just_been_moved(store):
    store.retention = Retention(keep_every=20)
    moved = send(job(store, 20), Run("run"), "copy")
    job(moved, 21, 22, 23, archive=(archive := send(moved, Run("run"))))
    assert steps_of(archive) == steps_of(moved) == [20, 21, 22, 23]


def test_a_second_copy_of_a_step_brings_its_keep(store):
    moved = send(store, Run("run"), "copy")
    rules.set_kept(store, 10, True)
    assert steps_of(job(send(store, moved, "copy"), 20, 30, 40)) == [10, 20, 30, 40]


def test_a_trainer_in_the_archive_cannot_release_what_an_operator_has_kept(store, archive):
    with_step_10_kept(store, archive)
    assert rules.spared_steps(archive) == [] and 10 in steps_of(job(archive, *range(30, 35)))


def test_a_kept_step_is_replaced_in_the_archive_only_once_it_is_released(store, archive):
    with_step_10_kept(store, archive)
    with pytest.raises(RefusedError, match="keep --undo"):
        job(send(archive, Run("run"), "copy"), 10, archive=archive)
    rules.rewind(store, 10, overwrite=False)
    assert steps_of(send(store, archive))[-1] == 10 and archive.kept_steps == [10]
    rules.set_kept(store, 10, False)
    job(store, 10, archive=archive)
    assert archive.checkpoints[-1].identity == store.checkpoints[-1].identity and not archive.kept_steps


def test_a_step_that_is_kept_in_the_archive_itself_outlasts_its_store_s_release(store, archive):
    with_step_10_kept(store, archive)
    rules.set_kept(archive, 10, True)
    rules.set_kept(store, 10, False)
    job(store, *range(30, 35), archive=archive)
    assert 10 in steps_of(archive)


def test_a_run_that_is_moved_keeps_what_it_kept(store):
    store.retention = Retention(keep_last=9, keep_every=40)
    job(store, 20, 30, 40, 50)
    rules.set_kept(store, 20, True)
    store.spared_steps, moved = [30], Run("run")
    for step in 50, 10, 20, 30, 40:
        send(store, moved, "copy", step)
    assert steps_of(job(moved, 61, 62, 63)) == [20, 30, 40, 61, 62, 63]
    assert (moved.kept_steps, moved.periodic_steps, moved.spared_steps) == ([20, 40], [40], [30])


def test_a_job_overwrites_only_what_the_archive_had_before_its_first_copy(store, archive):
    anew = job(Run("run"), 1, 2, 3)
    for step in 1, 2:
        assert steps_of(send(anew, archive, "overwrite", step))[-1] == step
    with pytest.raises(RefusedError, match="does not descend"):
        send(anew, job(archive, 30), "overwrite")


def test_an_old_step_that_is_added_to_an_archive_does_not_descend_from_its_later_ones():
    store, archive = job(Run("run"), 10), Run("run")
    job(store, 100, 200, archive=archive)
    send(store, archive, "copy", 10)
    assert_is_refused(job(send(archive, Run("run"), "copy", 10), 11), archive)


def test_a_copy_that_becomes_the_latest_does_not_descend_from_the_fork_that_it_overtakes(store, archive):
    other = job(copy_of(store), 50)
    job(store, 20, archive=archive)
    assert_is_refused(send(other, store, "copy"), archive)


def test_a_rewind_that_is_undone_does_not_put_an_old_step_after_later_ones(store, archive):
    job(store, 20, archive=archive)
    rules.rewind(store, 10, overwrite=False)
    rules.rewind(store, 20, overwrite=False)
    assert_is_refused(send(store, Run("run"), "copy", 10), archive)


@pytest.fixture
def upgraded(store, archive):
    """Both records are of format 6, and the store has retired the archive's latest."""
    rules.set_kept(store, 10, True)
    job(job(store, 20, archive=archive), 30, 40, 50)
    return as_format_6(store, archive)


def test_an_older_archive_takes_a_run_that_has_been_rewound_and_retires_nothing_of_its_own(upgraded, archive):
    rules.rewind(upgraded, 10, overwrite=False)
    job(upgraded, *range(11, 17), archive=archive)
    assert steps_of(archive) == [10, 20, 14, 15, 16]


def test_an_older_archive_whose_latest_came_by_the_verb_takes_the_run(upgraded, archive):
    archive.is_archive = False
    job(upgraded, *range(60, 65), archive=archive)
    assert steps_of(archive) == [10, 20, 62, 63, 64]


def test_an_older_archive_s_steps_do_not_bar_a_job_after_a_later_rewind(upgraded, archive):
    rules.rewind(job(upgraded, 60, archive=archive), 10, overwrite=False)
    job(upgraded, 20, archive=archive)
    assert archive.checkpoints[-1].identity == upgraded.checkpoints[-1].identity


def test_an_older_archive_refuses_a_store_that_has_lost_its_later_steps(upgraded, archive):
    rules.remove_checkpoints(upgraded, [3, 4, 5], gives_up=True)
    assert_is_refused(upgraded, archive)


def test_a_rewind_to_a_copy_brings_its_descent_along(store, archive):
    job(store, 300)
    second = job(job(send(archive, Run("run"), "copy"), 110, archive=archive), 120)
    rules.rewind(send(second, store, "copy"), 120, overwrite=False)
    assert steps_of(send(job(store, 130), archive))[-1] == 130


def test_a_first_copy_may_overwrite_with_a_step_that_the_archive_has_gone_on_from(store, archive):
    assert steps_of(send(store, job(archive, 20), "overwrite"))[-1] == 10


def as_format_6(store, archive):
    for run in store, archive:
        run.lines, run.history = {}, 7
        run.checkpoints = [msgspec.structs.replace(each, line=None) for each in run.checkpoints]
    archive.is_archive = True
    return store


@pytest.fixture
def tidied(store, archive):
    rules.rewind(job(store, 20, 30, archive=archive), 20, overwrite=False)
    rules.remove_checkpoints(store, [3])
    return as_format_6(store, archive)


def test_an_older_archive_takes_a_run_that_was_rewound_and_tidied(tidied, archive):
    job(tidied, *range(21, 26), archive=archive)
    assert sorted(steps_of(archive)) == [10, 20, 23, 24, 25, 30]


@pytest.mark.parametrize("earlier", [(), (21,)])
def test_a_tidied_run_does_not_replace_the_step_that_it_may_have_lost(tidied, archive, earlier):
    only_copy = archive.checkpoints[-1]
    with pytest.raises(RefusedError, match="replace"):
        job(tidied, *earlier, 30, archive=archive)
    job(tidied, 40, 50, 60, 70, archive=archive)
    assert only_copy in archive.checkpoints and steps_of(archive)[-1] == 70


def test_an_older_archive_refuses_a_fork_that_has_only_caught_up(store, archive):
    fork = job(copy_of(store), 20)
    job(store, 20, archive=archive)
    assert_is_refused(as_format_6(fork, archive), archive)


@beside_a_control("is_copied", False, True, reason="A copy that becomes the latest replaces the archive's lines.")
def test_a_copy_from_a_backup_does_not_cost_the_archive_the_work_that_this_has_missed(store, archive, is_copied):
    backup = job(copy_of(store), 30)
    job(store, 20, archive=archive)
    if is_copied:
        send(backup, archive, "copy")
    with contextlib.suppress(RefusedError):
        job(backup, 40, 50, 60, archive=archive)
    demand(20 in steps_of(archive), "the only copy of step 20 is gone")
