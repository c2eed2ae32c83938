"""`shardline.Admin`, as a program uses it. The tests of the verbs cover the rest, since the verbs call it."""

import secrets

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
