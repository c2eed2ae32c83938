"""Which steps an archive takes and keeps, by the records' rules alone."""

import contextlib
import random
from copy import deepcopy
from itertools import count

import msgspec
import pytest

from shardline.coordinator.records import arrivals, doubts, retention, rules
from shardline.coordinator.records.interface import copy_of
from shardline.errors import NotSavedError, RefusedError
from shardline.format.records import Checkpoint, Retention, Run
from shardline.format.segments import Segment
from shardline.protocol.copy_api import History, Offer, Terms

IDS = count(1)


def job(run, *steps, archive=None):
    epoch = next(IDS)
    for step in steps:
        checkpoint = Checkpoint(run.next_serial, step, epoch, 1, 1, (Segment(next(IDS), 1, 1, 0),))
        run.next_serial += 1
        rules.add_checkpoint(run, checkpoint, rules.Intent())
        if archive:
            catch_up(run, archive)
    return run


def offer_of(source, target, purpose="archive", step=None, overwrite=False):
    terms = Terms()
    if purpose != "copy":
        terms = Terms(purpose, next(IDS), target.last_offer, overwrite)
        doubts.note_offer(source, terms.seen, terms.id)
    return Offer(rules.require_step(source, step), History.of(copy_of(source)), terms)


def begin(offer, target):
    """As with any change of a record, an error undoes it."""
    arrivals.open_copy(copy_of(target), offer, ())
    serial, original = arrivals.open_copy(target, offer, ()), offer.checkpoint
    return msgspec.structs.replace(original, serial=serial, epoch=0, original=original.identity)


def deliver(offer, target):
    arrivals.commit(target, offer, begin(offer, target), ())
    return target


def send(source, target, *terms, **options):
    return deliver(offer_of(source, target, *terms, **options), target)


def catch_up(source, archive):
    send(source, archive)
    for step in History.of(source).lacking_in(History.of(archive)).values():
        send(source, archive, "earlier", step)
    assert not History.of(source).lacking_in(History.of(archive))
    return archive


def steps_of(run):
    return [each.step for each in run.checkpoints]


def identity(run, step=None):
    return rules.require_step(run, step).identity


def remove(run, *steps, is_lost=False):
    rules.remove_checkpoints(run, [rules.require_step(run, each).serial for each in steps], gives_up=is_lost)
    return run


def rewound(run, step):
    rules.rewind(run, step, overwrite=True)
    return run


def assert_is_refused(source, archive, reason="does not continue"):
    before = copy_of(archive)
    with pytest.raises(RefusedError, match=reason):
        send(source, archive)
    assert archive == before


@pytest.fixture
def archive():
    return Run("run")


@pytest.fixture
def store(archive):
    return job(Run("run"), 10, archive=archive)


def test_the_archive_of_a_long_run_stays_small_through_restarts_and_broken_copies(store, archive):
    draw = random.Random(0)
    for step in range(11, 1500):
        store.spared_steps = [*store.spared_steps[-1:], step]
        job(rewound(store, step - 1) if step % 7 == 0 else store, step)
        if step % 50 == 0:
            store.kept_steps = []
            rules.set_kept(store, step, True)
        if 500 < step < 900 or (fate := draw.randrange(4)) == 0:
            offer_of(store, archive)  # the archive never hears of it
        elif fate == 1:
            begin(offer_of(store, archive), archive)
        elif fate == 2:
            catch_up(store, archive)
        assert len(archive.checkpoints) <= 6 and len(store.offers) <= 16
    assert not archive.doubted and identity(catch_up(store, archive)) == identity(store)


def test_so_does_that_of_a_run_which_comes_back_from_it_at_each_restart(store, archive):
    for step in range(20, 200, 10):
        job(send(archive, Run("run"), "copy"), step, step + 5, archive=archive)
    assert steps_of(archive) == [185, 190, 195]


def test_a_backup_is_refused_until_it_has_caught_up_and_then_destroys_nothing(store, archive):
    backup = copy_of(store)
    job(store, 20, 30, archive=archive)
    assert_is_refused(job(backup, 20), archive)
    assert_is_refused(job(backup, 30), archive, "different checkpoint")
    job(backup, 40, 50, 60, 70, archive=archive)
    assert steps_of(archive) == [10, 20, 30, 50, 60, 70]
    assert retention.reasons(archive)[archive.checkpoints[1].serial] == ["doubt"]
    assert_is_refused(store, archive)
    with pytest.raises(RefusedError, match="different checkpoint"):
        job(rewound(backup, 50), 20, archive=archive)
    assert identity(archive, 20) == identity(store, 20)
    assert identity(catch_up(backup, remove(archive, 20))) == identity(backup, 20)


def test_overwrite_lets_another_run_in_which_replaces_only_steps_of_its_own_numbers(store, archive):
    job(store, 20, 30, archive=archive)
    anew = Run("run")
    for step in 5, 20, 40, 50, 60, 70:
        send(job(anew, step), archive, overwrite=True)
    assert steps_of(archive) == [10, 30, 50, 60, 70]


@pytest.mark.parametrize("in_the_target", [False, True])
def test_a_copy_from_a_backup_does_not_cost_the_target_the_work_that_this_has_missed(store, archive, in_the_target):
    backup = job(copy_of(store), 30)
    job(store, 20, archive=archive)
    send(backup, archive, "copy")
    job(archive, 40, 50, 60) if in_the_target else job(backup, 40, 50, 60, archive=archive)
    assert identity(archive, 20) == identity(store, 20)


def test_an_earlier_step_that_is_copied_into_an_archive_stays(store, archive):
    send(job(Run("run"), 5), archive, "copy")
    job(store, 20, 30, 40, archive=archive)
    assert steps_of(archive) == [5, 20, 30, 40]


def test_a_copy_leaves_to_retention_the_steps_that_its_source_has_too(store):
    target = send(job(store, 20), send(store, Run("run"), "copy", 10), "copy")
    assert steps_of(job(target, 30, 40, 50)) == [30, 40, 50]


def test_work_in_the_archive_itself_stays_when_the_first_store_goes_on(store, archive):
    job(archive, 25)
    assert_is_refused(job(store, 20), archive)
    job(store, 30, 40, 50, 60, archive=archive)
    assert steps_of(archive) == [10, 25, 40, 50, 60]


def test_a_rewind_leaves_the_archive_its_steps_until_they_are_saved_again(store, archive):
    job(rewound(job(store, 20, 30, archive=archive), 10), 20, archive=archive)
    assert identity(archive) == identity(store, 20)
    job(store, 40, 50, 60, 70, archive=archive)
    assert steps_of(archive) == [10, 30, 50, 60, 70]


def test_the_step_of_a_rewind_stays_too_if_it_is_copied_again(store, archive):
    catch_up(rewound(job(store, 20, 30, archive=archive), 10), archive)
    assert steps_of(archive) == [20, 30, 10]
    job(store, 40, 50, 60, 70, archive=archive)
    assert sorted(steps_of(archive)) == [10, 20, 30, 50, 60, 70]


def test_a_run_that_was_rewound_and_tidied_is_not_behind(store, archive):
    remove(rewound(job(store, 20, 30, archive=archive), 10), 20, 30)
    assert steps_of(catch_up(job(store, 11), archive)) == [10, 20, 30, 11]


@pytest.mark.parametrize("lost", [[30], [10, 20, 30]])
def test_a_store_that_has_lost_its_furthest_step_is_refused(store, archive, lost):
    remove(job(store, 20, 30, archive=archive), *lost, is_lost=True)
    assert_is_refused(job(store, 21), archive)
    assert steps_of(catch_up(job(send(archive, store, "copy"), 31), archive))[-2:] == [30, 31]


@pytest.mark.parametrize("removals", [[[30]], [[20], [30]], [[30], [20]], [[20, 30]]])
def test_so_is_one_that_gives_it_up_after_a_rewind(store, archive, removals):
    rewound(job(store, 20, 30, archive=archive), 10)
    for lost in removals:
        remove(store, *lost, is_lost=True)
    assert_is_refused(job(store, 11), archive)


@pytest.mark.parametrize("has_heard", [False, True])
@pytest.mark.parametrize("is_kept", [False, True])
def test_a_lost_step_stays_in_the_archive_and_only_a_spared_one_may_be_saved_again(store, archive, is_kept, has_heard):
    rules.set_kept(store, 10, True)
    only_copy = identity(job(store, 20, 30, archive=archive), 20)
    rules.set_kept(store, 20, is_kept)
    store.spared_steps = [20]
    if has_heard:
        catch_up(store, archive)
    remove(store, 20, is_lost=True)
    job(store, 40, 50, 60, archive=archive)
    assert identity(archive, 20) == only_copy
    with pytest.raises(RefusedError) if is_kept else contextlib.nullcontext():
        job(rewound(store, 10), 20, archive=archive)
    assert (identity(archive, 20) == only_copy) == is_kept


@pytest.mark.parametrize("mark", ["kept", "spared", "periodic"])
def test_an_archive_gets_a_marked_step_that_fell_between_two_copies(store, archive, mark):
    store.retention = Retention(keep_every=11 if mark == "periodic" else 0)
    job(store, 11)
    if mark == "kept":
        rules.set_kept(store, 11, True)
    store.spared_steps = [11] if mark == "spared" else []
    job(store, 12, 13, 14, 15, archive=archive)
    assert steps_of(archive) == [11, 13, 14, 15]
    rules.set_kept(store, 11, False)
    store.spared_steps = []
    job(store, 16, archive=archive)
    assert steps_of(archive) == [11] * (mark == "periodic") + [14, 15, 16]


def test_a_marked_step_beyond_the_archive_s_latest_waits_for_the_next_copy(store, archive):
    rules.set_kept(job(store, 20, 30), 20, True)
    assert not History.of(store).lacking_in(History.of(archive))
    assert steps_of(catch_up(rewound(store, 10), archive)) == [20, 10]


@pytest.mark.parametrize("is_kept_there", [False, True])
def test_a_kept_step_replaces_its_earlier_try_unless_the_archive_s_operator_keeps_that(store, archive, is_kept_there):
    job(store, 11, archive=archive)
    rules.set_kept(archive, 11, is_kept_there)
    rules.set_kept(job(rewound(store, 10), 11), 11, True)
    with pytest.raises(RefusedError, match="keep --undo") if is_kept_there else contextlib.nullcontext():
        job(store, 12, archive=archive)
    assert steps_of(archive) == [10, 11, 12] and (identity(archive, 11) != identity(store, 11)) == is_kept_there


def test_a_kept_step_is_replaced_in_the_archive_once_its_store_has_released_it(store, archive):
    rules.set_kept(store, 10, True)
    catch_up(rewound(job(store, 20, archive=archive), 10), archive)
    assert archive.kept_steps == [10]
    rules.set_kept(store, 10, False)
    job(store, 10, archive=archive)
    assert identity(archive) == identity(store) and not archive.kept_steps


def test_a_step_that_is_kept_in_the_archive_itself_outlasts_its_store_s_release(store, archive):
    rules.set_kept(store, 10, True)
    rules.set_kept(catch_up(store, archive), 10, True)
    rules.set_kept(store, 10, False)
    assert 10 in steps_of(catch_up(job(store, 20, 30, 40, archive=archive), archive))


@pytest.mark.parametrize("is_fetched_and_cleared", [False, True])
def test_marked_steps_outlive_the_first_store(store, archive, is_fetched_and_cleared):
    rules.set_kept(store, 10, True)
    store.spared_steps = [20]
    job(store, 20, 30, archive=archive)
    moved = send(archive, Run("run"), "copy")
    if is_fetched_and_cleared:
        job(send(archive, moved, "copy", 10), 35, archive=archive)
        rules.set_kept(moved, 10, False)
        remove(moved, 10)
    job(moved, 40, 50, 60, archive=archive)
    assert steps_of(archive) == [10, 20, 40, 50, 60]


@pytest.mark.parametrize("way_in", ["only the keep", "rewind", "copy"])
def test_a_backup_does_not_release_a_step_that_was_kept_after_it(store, archive, way_in):
    backup = copy_of(store)
    rules.set_kept(store, 10, True)
    catch_up(store, archive)
    if way_in == "rewind":
        job(store, 20, archive=archive)
        rewound(archive, 10)
    elif way_in == "copy":
        send(job(backup, 40), archive, "copy")
    job(backup, 50, 60, 70, archive=archive)
    assert identity(archive, 10) == identity(store, 10)


def test_a_slow_copy_does_not_follow_a_newer_one(store, archive):
    slow = offer_of(job(store, 20), archive)
    job(store, 30, archive=archive)
    with pytest.raises(NotSavedError, match="has changed"):
        deliver(slow, archive)


def test_a_commit_in_the_archive_ends_a_copy_that_is_under_way(store, archive):
    copied = begin(offer := offer_of(job(store, 20), archive), archive)
    with pytest.raises(NotSavedError, match="has changed"):
        arrivals.commit(job(archive, 15), offer, copied, ())


def test_a_second_copy_of_a_step_brings_its_keep(store):
    moved = send(store, Run("run"), "copy")
    rules.set_kept(store, 10, True)
    assert steps_of(job(send(store, moved, "copy"), 20, 30, 40)) == [10, 20, 30, 40]


def test_a_run_that_is_moved_keeps_what_it_kept(store):
    store.retention = Retention(keep_last=9, keep_every=40)
    job(store, 20, 30, 40, 50)
    rules.set_kept(store, 20, True)
    store.spared_steps, moved = [30], Run("run")
    for step in 50, 10, 20, 30, 40:
        send(store, moved, "copy", step)
    assert steps_of(job(moved, 61, 62, 63)) == [20, 30, 40, 61, 62, 63]
    assert (moved.kept_steps, moved.periodic_steps, moved.spared_steps) == ([20, 40], [40], [30])


@pytest.mark.parametrize("seed", range(10))
def test_an_archive_lets_go_only_of_what_the_store_itself_has_let_go(seed):
    """Stores are put back, rewound and lose steps at random. Each has its own account of what it has retired."""
    draw = random.Random(seed)

    def steps_by_identity(run):
        return {each.identity: each.step for each in run.checkpoints}

    for _ in range(40):
        store, archive, backups = Run("run"), Run("run"), []
        retired, lost, lost_while_kept = set(), set(), set()
        for _ in range(40):
            before, steps = steps_by_identity(store), steps_of(store)
            match draw.choice(["save"] * 5 + ["copy"] * 4 + ["keep", "rewind", "lose", "back up", "put back"]):
                case "save" if (step := steps[-1] + draw.randint(1, 2) if steps else 1) not in store.kept_steps:
                    retired |= before.keys() - steps_by_identity(job(store, step)).keys()
                case "copy" if steps:
                    had = steps_by_identity(archive)
                    with contextlib.suppress(RefusedError):
                        catch_up(store, archive)
                    for gone in had.keys() - steps_by_identity(archive).keys():
                        is_saved_again = had[gone] in steps_of(archive)
                        assert gone not in lost_while_kept
                        assert gone in retired or gone in before or (is_saved_again and gone in lost)
                case "keep" if steps:
                    rules.set_kept(store, step := draw.choice(steps), step not in store.kept_steps)
                case "rewind" if steps:
                    rewound(store, draw.choice(steps))
                case "lose" if steps:
                    gone, is_kept = identity(store, step := draw.choice(steps)), step in store.kept_steps
                    with contextlib.suppress(RefusedError):
                        remove(store, step, is_lost=True)
                        (lost_while_kept if is_kept else lost).add(gone)
                case "back up":
                    backups.append(deepcopy((store, retired, lost, lost_while_kept)))
                case "put back" if backups:
                    store, retired, lost, lost_while_kept = deepcopy(draw.choice(backups))
