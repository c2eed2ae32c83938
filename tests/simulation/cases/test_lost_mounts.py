"""Hosts that have lost their mounts hold a restart up for five minutes, unless all have."""

import errno
import os

import pytest

from shardline.objects.folder import Folder
from simulation.cases.test_throttled_uploads import refuse_uploads


@pytest.mark.parametrize(
    ("code", "is_for_all", "step"),
    [(errno.ENOENT, False, 1), (errno.EROFS, False, 1), (errno.EROFS, True, 3), (errno.ENOSPC, False, 3)],
)
def test_only_a_mount_that_others_still_have_is_its_host_s_fault(code, is_for_all, step, monkeypatch, tmp_path):
    error = Folder(str(tmp_path / "gone"))._explain("write to", OSError(code, os.strerror(code)))
    refuse_uploads(monkeypatch, error, is_for_all, step)
