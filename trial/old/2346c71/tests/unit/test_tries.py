"""From which save the leader counts the restores that ranks have made apart."""

import pytest

from shardline import InvalidInputError
from shardline.coordinator.launch.tries import Tries
from shardline.format.records import OtherRestores
from shardline.limits import ARENAS

AFTER, BEFORE = OtherRestores(apart=1), OtherRestores(has_restored_since=True)


@pytest.mark.parametrize("is_word_late", [False, True])
def test_every_snapshot_from_before_one_rollback_fails(is_word_late: bool) -> None:
    tries, saves = Tries(), []
    for _ in range(ARENAS):
        restores = {0: AFTER} if is_word_late else {0: AFTER, 1: BEFORE}
        saves.append((tries.add({0, 1}, restores), restores))
    for step, (save, restores) in enumerate(saves):
        restores[1] = BEFORE
        with pytest.raises(InvalidInputError, match="two tries"):
            save.require_one_try(step)
    tries.add({0, 1}, {0: AFTER, 1: AFTER}).require_one_try(9)


def test_an_evaluator_s_old_restores_do_not_count() -> None:
    tries = Tries()
    for step in range(1, 20):
        tries.add({0, 1}, {0: OtherRestores(apart=step)}).require_one_try(step)
    tries.add({0, 1}, {0: OtherRestores(apart=19), 1: BEFORE}).require_one_try(20)
