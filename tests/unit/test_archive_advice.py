"""What `close` advises if the archive has failed."""

from unittest.mock import Mock

from shardline.errors import UnavailableError
from shardline.worker.archiving import await_archive


def test_the_advice_covers_the_earlier_steps_too():
    link = Mock(run="run", ask_for=Mock(side_effect=UnavailableError("It is full.")))
    advice = str(await_archive(link, Mock(store="/archive"), 1))
    assert "`shardline copy run --to /archive`" in advice and "kept" in advice and "--step" in advice
