"""An archive loses its latest step while the job that copied it lives."""

import pytest
from harness import PATIENCE, eventually

from integration.hosted.test_archive import steps_in
from shardline import Admin
from shardline.protocol.agent_api import AwaitArchive
from shardline.protocol.messages import Done


@pytest.mark.parametrize("is_put_back", [False, True])
def test_close_brings_the_last_commit_to_an_archive_that_was_put_back(folder, tmp_path, is_put_back):
    archive, backup = tmp_path / "archive", tmp_path / "backup"
    with folder.launch("run", 1, hosts=1, archive=archive, archive_every=0) as job:
        job.commit(1)
        Admin(folder.store).copy("run", to=backup)
        job.commit(2)
        eventually(lambda: 2 in steps_in(archive))
        job.ranks[0]._link.ask_for(AwaitArchive, Done, PATIENCE)  # so that the agent knows it too
        if is_put_back:
            archive.rename(tmp_path / "gone")
            backup.rename(archive)
    assert steps_in(archive) == [1, 2]
