"""The history checker's judgement of steps with NaNs."""

import pytest

from history import record
from history.check import check
from history.test_history import RANKS, Story


def diverged() -> Story:
    """Steps 1 and 2 are sound, and steps 3 to 5 are not. The run keeps two."""
    story = Story()
    story.launches[0].nan_steps = [3, 4, 5]
    return story.save(0, 3).save(0, 4).save(0, 5)


def ask_for_sound(story: Story) -> Story:
    story.launch(writes=False, sound=[0])
    return story.add(*(record.Restoring(len(story.launches) - 1, rank, 0) for rank in RANKS))


def saved_again(nan_steps: list[int], overwrite: bool = True, resumes: bool = True) -> Story:
    """A second launch saves step 2 again."""
    story = Story().resume(2, overwrite).get(2) if resumes else Story().launch(overwrite=overwrite)
    story.launches[1].nan_steps = nan_steps
    return story.save(1, 2)


STORIES = {
    "the last sound step, which has made way": ("", ask_for_sound(saved_again([2])).get(2)),
    "no step, though it should have": ("sound", ask_for_sound(saved_again([2])).get(None)),
    "no step after a new beginning": ("", ask_for_sound(saved_again([2], resumes=False)).get(None)),
    "one that has made way, by its number": ("latest", saved_again([2]).ask(2).get(2)),
    "one that a plain save has replaced": ("latest", ask_for_sound(saved_again([2], overwrite=False)).get(2)),
    "the newest sound step": ("", ask_for_sound(diverged()).get(2)),
    "one that is committed meanwhile": ("", ask_for_sound(diverged()).save(0, 6).get(6)),
    "a step with a NaN": ("sound", ask_for_sound(diverged()).get(5)),
    "an older sound step": ("sound", ask_for_sound(diverged()).get(1)),
    "no step": ("sound", ask_for_sound(diverged()).get(None)),
    "a retired sound step that is named": ("sound", diverged().ask(2).get(None)),
    "an older one that is retired": ("", diverged().ask(1).get(None)),
    "a plain restore that goes back": ("latest", diverged().ask().get(2)),
}


@pytest.mark.parametrize("name", STORIES)
def test_judgement(name: str) -> None:
    promise, story = STORIES[name]
    assert {each.promise for each in check(story.history)} == {promise} - {""}
