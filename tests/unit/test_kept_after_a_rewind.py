"""No rewind lets a job replace a kept step."""

import pytest
from open_bugs import beside_a_control, demand

from shardline.coordinator.records import rules
from shardline.errors import RefusedError
from shardline.format.records import Attempt, Checkpoint, ResumePoint, Run
from shardline.format.renumbering import follow, free_number
from unit.test_removal_rules import join, train


def rewound() -> Run:
    train(run := Run("run"), "first", 1, 2, 3)
    rules.rewind(run, 1, overwrite=False)
    return run


def save_step_3(run: Run) -> None:
    join(run, "second")
    intent = rules.Intent([(ResumePoint(1, 1),)])
    serial = rules.open_save(run, "second", Attempt(3, 0), 60, intent)
    assert serial
    rules.commit_save(run, "second", Checkpoint(serial, 3, run.writer_epoch, 1, 1, ()), (), intent)


def kept(run: Run) -> list[tuple[int, int, int]]:
    return [(each.step, each.saved_step, each.serial) for each in run.checkpoints if each.step in run.kept_steps]


@pytest.mark.parametrize("is_rewind_repeated", [False, True])
def test_a_step_that_is_kept_after_the_rewind_stays_until_it_is_released(is_rewind_repeated: bool) -> None:
    rules.set_kept(run := rewound(), 3, True)
    if is_rewind_repeated:
        rules.rewind(run, 1, overwrite=False)
    save_step_3(run)
    assert 3 in rules.live_serials(run) and kept(run) == [(-3, 3, 3)]
    rules.set_kept(run, -3, False)
    train(run, "third", 4, 5, 6)
    assert 3 not in rules.live_serials(run)


def test_a_step_that_has_been_the_latest_again_is_not_released_by_the_next_rewind_past_it() -> None:
    rules.set_kept(run := rewound(), 3, True)
    rules.rewind(run, 3, overwrite=False)
    rules.rewind(run, 1, overwrite=False)
    save_step_3(run)
    assert 3 in rules.live_serials(run) and kept(run) == [(-3, 3, 3)]


def test_one_that_no_rewind_has_gone_past_keeps_its_number() -> None:
    train(run := Run("run"), "first", 1, 2, 3)
    rules.set_kept(run, 3, True)
    with pytest.raises(RefusedError, match=r"keep --undo`\.$"):
        rules.require_replaceable(run, 3, rules.Intent())


@pytest.mark.parametrize(
    ("step", "taken", "number"),
    [(3, [], -3), (3, [-3, -4], -5), (0, [], -1), (-3, [], -4), (-(1 << 63), [], -(1 << 62))],
)
def test_the_new_number_is_free(step: int, taken: list[int], number: int) -> None:
    assert free_number(step, [step, *taken]) == number


@beside_a_control("older", -4, -3, reason="journal/bugs/a-second-kept-step-cannot-make-way-in-the-archive.md")
def test_an_archive_follows_a_step_that_has_made_way_whatever_else_it_has(older: int) -> None:
    archive = Run("run")
    archive.checkpoints = [
        Checkpoint(1, older, 1, 1, 1, (), original=11, saved_as=3),
        Checkpoint(2, 3, 1, 1, 1, (), original=12),
    ]
    follow(archive, [(12, -3)])
    steps = {each.identity: each.step for each in archive.checkpoints}
    assert len(set(steps.values())) == 2
    demand(steps[12] == -3, "the step has kept its number, so the archive refuses the new one")
