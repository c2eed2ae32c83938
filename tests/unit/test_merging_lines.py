"""What becomes of each field of a run's record when two mounts' lines are joined."""

import msgspec
import pytest
from run_record import Writer, reasons_of, steps_of

from shardline.catalog import forks
from shardline.coordinator.records import doubts, rules
from shardline.coordinator.records.interface import copy_of
from shardline.format.records import NaNs, Run
from shardline.format.run_log import Entry


class Lines:
    """Steps 1 and 2 are on both, and `keep_every` has kept the second."""

    def __init__(self, is_ours_first: bool = True, prepare=lambda run: None) -> None:
        self._lower = Entry(Run("run"), ids=(1,))
        Writer(self._lower.run, keep_last=2, keep_every=2).commit(1, 2)
        prepare(self._lower.run)
        self._higher = forks.begin_line(copy_of(self._lower), "another mount")
        self.first, self.second = (self._higher.run, self._lower.run)[:: 1 if is_ours_first else -1]

    def merged(self) -> Run:
        before = copy_of(self._lower)
        run = forks.merge(self._higher, self._lower).run
        assert self._lower == before
        return run


either_way = pytest.mark.parametrize("is_ours_first", [False, True])


def test_each_field_has_exactly_one_rule():
    groups = forks.OURS, forks.UNLESS_ENDED, forks.WITH_THE_LATEST, forks.BY_CHECKPOINT, forks.JOINED
    assert sorted(name for group in groups for name in group) == sorted(Run.__struct_fields__), (
        "Say in catalog/forks.py what becomes of a new field when two mounts have each changed it."
    )


@either_way
def test_a_keep_of_a_step_that_keep_every_had_kept_still_protects_it(is_ours_first):
    rules.set_kept((lines := Lines(is_ours_first)).first, 2, True)
    assert rules.is_protected(lines.merged(), 2)


@either_way
def test_a_step_that_is_kept_in_an_archive_itself_no_longer_depends_on_its_source(is_ours_first):
    def keep_for_the_source(run):
        run.kept_steps, run.periodic_steps, run.kept_for_source = [1, 2], [], [1, 2]

    rules.set_kept((lines := Lines(is_ours_first, keep_for_the_source)).first, 2, True)
    assert lines.merged().kept_for_source == [1]


@either_way
def test_a_branch_keeps_its_step(is_ours_first):
    rules.add_branch((lines := Lines(is_ours_first)).first, 1, "branch", 7)
    Writer(run := lines.merged()).restore().commit(3, 5, 7)
    assert reasons_of(run)[1] == ["branch"]


def test_a_branch_does_not_bring_back_a_step_whose_bytes_have_gone():
    rules.add_branch((lines := Lines()).second, 1, "branch", 7)
    Writer(lines.first).restore().commit(3, 5)
    assert 1 not in rules.live_serials(lines.merged())


def test_the_retention_goes_with_the_commits_that_become_the_latest():
    Writer((lines := Lines()).second, keep_last=9).restore().commit(3)
    assert lines.merged().retention.keep_last == 9
    Writer(lines.first, keep_last=5).restore().commit(5)
    assert lines.merged().retention.keep_last == 5


@either_way
def test_the_archive_doubts_its_steps_if_either_line_has_lost_a_kept_one(is_ours_first):
    def offer(run):
        rules.set_kept(run, 1, True)
        doubts.note_offer(run, 0, 7)

    lines = Lines(is_ours_first, offer)
    assert lines.merged().offers == {7: "unbroken"}
    rules.remove_checkpoints(lines.first, [1], gives_up=True)
    assert not lines.merged().offers


def test_the_last_sound_step_makes_way_for_ours_of_the_same_number():
    lines = Lines()
    for run in lines.first, lines.second:
        Writer(run).restore().commit(3)
        nans = [NaNs.among(["w"] * (run is lines.first or each.step < 3)) for each in run.checkpoints]
        run.checkpoints = [msgspec.structs.replace(x, nans=y) for x, y in zip(run.checkpoints, nans, strict=True)]
    run = lines.merged()
    assert steps_of(run) == [-3, 2, 3] and not run.checkpoints[0].nans
