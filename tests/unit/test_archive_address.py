"""An archive whose mount hangs keeps no job from starting."""

import os
import threading

from shardline.worker.archiving import settings_of


def test_links_are_followed_unless_the_mount_hangs(tmp_path, monkeypatch):
    (link := tmp_path / "link").symlink_to(tmp_path / "archive")
    assert settings_of(link, "/store", 0, False, 60).store == str(tmp_path.resolve() / "archive")
    is_awake = threading.Event()
    with monkeypatch.context() as patch:
        patch.setattr(os.path, "realpath", lambda _: is_awake.wait(20) and "/late")
        address = settings_of(link, "/store", 0, False, 0.05).store
    is_awake.set()
    assert address == str(link)
