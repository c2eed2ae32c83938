"""When the leader asks the archivist to look at the marks of earlier steps."""

from unittest.mock import Mock

from shardline.coordinator.launch.archiving import Archiving
from shardline.format.records import Checkpoint, Run


def test_a_spare_is_owed_to_the_archive_once_a_rank_is_closing() -> None:
    def is_owed(is_closing: bool) -> bool:
        archiving.hear(Mock(agent=1, has_archive=True, awaits_archive=is_closing))
        view = archiving.look(0)
        assert view
        return bool(view.earlier)

    run = Run("run", checkpoints=[Checkpoint(1, 1, 1, 1, 1, (), original=7)], writer_epoch=1)
    membership = Mock(departed=set(), silence=Mock(return_value=0))
    archiving = Archiving(Mock(run=run, record=Mock(epoch=1, archive_trouble="")), membership, Mock(), Mock())
    for is_closing in (False, True):
        run.spared_steps = []
        assert not is_owed(is_closing)
        run.spared_steps = [1]
        assert is_owed(is_closing) == is_closing
