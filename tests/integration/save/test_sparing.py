"""A trainer's steps stay until it releases them, on servers and in a folder."""

import secrets

import numpy as np
import pytest

from shardline import Checkpointer, InvalidInputError, LaunchError

STATE = {"weights": np.arange(4)}


@pytest.fixture(params=["servers", "folder"])
def launch(request, tmp_path):
    store = request.getfixturevalue("healthy").store if request.param == "servers" else tmp_path / "store"
    run = secrets.token_hex(8)
    return lambda **options: Checkpointer(
        store, run, rank=0, world_size=1, launch=secrets.token_hex(8), keep_last=1, **options
    )


def test_a_save_stays_until_any_later_launch_releases_it(launch):
    with launch() as ckpt:
        ckpt.spare_saves()
        for step in (1, 2, 3):
            ckpt.commit(step, STATE)
        ckpt.keep(2)
        ckpt.snapshot(4, STATE)
    with launch() as ckpt:
        assert ckpt.restore({"weights": np.zeros(4, int)}) == 4
        assert (ckpt.steps(), ckpt.spared_steps()) == ([1, 2, 3, 4], [1, 2, 3])
        for step in (1, 1, 2, 4, 77):
            ckpt.release(step)
        assert (ckpt.steps(), ckpt.spared_steps()) == ([2, 3, 4], [3])
        ckpt.commit(5, STATE)
        ckpt.spare(5)
        ckpt.spare(6)
        for step in (6, 7):
            ckpt.commit(step, STATE)
        assert (ckpt.steps(), ckpt.spared_steps()) == ([2, 3, 5, 7], [3, 5])


def test_neither_a_reader_nor_a_fenced_launch_releases_a_step(launch):
    with launch() as old:
        old.spare_saves()
        old.commit(1, STATE)
        with launch() as new, launch(read_only=True) as reader:
            new.restore({"weights": np.zeros(4, int)})
            new.commit(2, STATE)
            with pytest.raises(InvalidInputError, match="read-only"):
                reader.release(1)
            with pytest.raises(LaunchError):
                old.release(1)
            assert new.steps() == [1, 2]
