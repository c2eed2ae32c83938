"""An archive loses its latest step while the job that copied it lives. This is an open bug."""

import contextlib

from harness import PATIENCE, eventually
from open_bugs import beside_a_control, demand

from integration.hosted.test_archive import steps_in
from shardline import Admin
from shardline.errors import NotSavedError
from shardline.protocol.agent_api import AwaitArchive
from shardline.protocol.messages import Done


@beside_a_control("is_put_back", False, True, reason="The agent recalls its last copy, and does not look again.")
def test_close_raises_if_an_archive_that_was_put_back_lacks_the_last_commit(folder, tmp_path, is_put_back):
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
        with contextlib.suppress(NotSavedError):
            job.close()
            demand(2 in steps_in(archive), "`close` has returned, and the archive lacks the last commit.")
