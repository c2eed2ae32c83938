"""`shardline.Admin`, as a program uses it. The tests of the verbs cover the rest, since the verbs call it."""

import math
import secrets
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from harness import Cluster

from shardline import Admin, InvalidInputError, NotFoundError, ShardlineError


def test_a_program_can_look_at_a_run_and_change_it(healthy: Cluster) -> None:
    admin, run = Admin(healthy.store, healthy.token), secrets.token_hex(8)
    with healthy.launch(run, 2, keep_last=3) as job:
        for step in (1, 2, 3):
            job.commit(step)

    def listed() -> list[tuple[int, bool]]:
        return [(each.step, each.kept) for each in admin.checkpoints() if each.run == run]

    assert run in [each.run for each in admin.status().runs] and admin.diagnose().status
    assert admin.flush(run).step == admin.describe(run).step == admin.timeline(run).step == 3
    assert admin.verify(run, 2).bytes_read > 0
    admin.keep(run, 1)
    with pytest.raises(ShardlineError, match="kept"):
        admin.remove(run, [1, 2])
    admin.rewind(run, 2)
    assert listed() == [(1, True), (3, False), (2, False)]
    admin.keep(run, 1, undo=True)
    assert [each.step for each in admin.remove(run, [1, 3])] == [1, 3] and listed() == [(2, False)]
    with pytest.raises(NotFoundError):
        admin.find(run, 3)
    with pytest.raises(InvalidInputError):
        admin.keep("../elsewhere", 1)


def test_a_slip_in_an_argument_is_named_and_changes_nothing(healthy: Cluster) -> None:
    admin: Any = Admin(healthy.store, healthy.token, timeout=5)
    run = secrets.token_hex(8)
    with healthy.launch(run, 1, keep_last=4) as job:
        for step in (1, 49, 50, 60):
            job.commit(step)
    admin.keep(run, np.int64(1))
    slips: list[tuple[str, Callable[[], object]]] = [
        ("steps", lambda: admin.remove(run, b"12")),  # these bytes are 49 and 50
        ("steps", lambda: admin.remove(run, "49")),
        ("steps", lambda: admin.remove(run, 49)),
        ("step", lambda: admin.remove(run, [49, "50"])),
        ("dry_run", lambda: admin.remove(run, [49], dry_run=None)),
        ("undo", lambda: admin.keep(run, 1, undo="no")),
        ("step", lambda: admin.keep(run, None)),
        ("step", lambda: admin.rewind(run, True)),
        ("overwrite", lambda: admin.rewind(run, 49, overwrite="no")),
        ("step", lambda: admin.find(run, 1 << 64)),
        ("step", lambda: admin.describe(run, "49")),
        ("step", lambda: admin.timeline(run, 49.0)),
        ("step", lambda: admin.verify(run, "49")),
        ("node", lambda: admin.drain(["node-0"])),
        ("undo", lambda: admin.drain("no such node", undo="no")),
        ("force", lambda: admin.recover(force="no")),
        ("move_catalog", lambda: admin.recover(move_catalog="no")),
        ("consent", lambda: admin.recover(consent=True)),
        ("consent", lambda: admin.recover(consent=[(run, 1)])),
        ("token", lambda: type(admin)(healthy.store, 30)),
        ("timeout", lambda: type(admin)(healthy.store, timeout=None)),
        ("timeout", lambda: Admin(healthy.store, timeout=math.nan)),
    ]
    for name, slip in slips:
        with pytest.raises(InvalidInputError, match=f"`{name}`"):
            slip()
    assert [(each.step, each.kept) for each in healthy.listing(run)] == [
        (1, True),
        (49, False),
        (50, False),
        (60, False),
    ]
    assert [each.step for each in admin.remove(run, np.array([49, 50]))] == [49, 50]
