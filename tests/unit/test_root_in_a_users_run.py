"""What root writes in another user's run must not lock that user out."""

import os
from pathlib import Path

import pytest

from shardline.objects.folder import Folder
from shardline.runtime.tasks import run_on_new_loop

USER = 4321


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_what_root_makes_in_a_run_belongs_to_the_owner_of_that_run(tmp_path: Path) -> None:
    (tmp_path / "theirs").mkdir()
    for each in tmp_path, tmp_path / "theirs":
        os.chown(each, USER, USER)
    for run in "theirs", "roots":
        run_on_new_loop(Folder(str(tmp_path)).create(f"{run}/readers/launch/1", b"seat"))
    for run, owner in ("theirs", USER), ("roots", 0):
        assert [each.stat().st_uid for each in (tmp_path / run).rglob("*")] == [owner] * 3
