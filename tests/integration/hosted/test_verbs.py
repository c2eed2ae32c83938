"""The verbs on a folder and on a bucket, with a job running and with none."""

from pathlib import Path

import numpy as np
import pytest
from commands import shardline, shardline_json
from harness import eventually, tensor_of

from integration.save.test_snapshots import snapshot
from shardline import Admin
from shardline.errors import DataLossError, InvalidInputError, NotFoundError, RefusedError
from shardline.objects.opening import open_objects
from shardline.runtime.tasks import run_on_new_loop


def saved(store, *steps, run="run"):
    with store.launch(run, 2, keep_last=9) as job:
        for step in steps:
            job.commit(step)
    eventually(lambda: store.entry(run).run.launches[-1].has_ended)
    store.stop_agents()


def stored_saves(store):
    objects = open_objects(store.store)
    serials = run_on_new_loop(objects.list("run/saves")).folders
    return [each for each in serials if run_on_new_loop(objects.list(f"run/saves/{each}")).sizes]


def test_the_verbs_need_no_job_and_depose_nobody(store):
    saved(store, 1, 2, 3)
    saved(store, 7, run="other")
    admin = Admin(store.store)
    assert [(each.run, each.step) for each in admin.checkpoints()] == [("other", 7), ("run", 1), ("run", 2), ("run", 3)]
    assert [each.committed_step for each in admin.status().runs] == [7, 3]
    assert [each.name for each in admin.describe("run").tensors] == ["w"] and admin.timeline("run", 1).step == 1
    assert not (found := admin.verify("run", 2)).damaged and found.bytes_read > tensor_of(2).nbytes
    admin.keep("run", 1)
    for step, why in (1, "is kept"), (3, "is the latest"):
        with pytest.raises(RefusedError, match=why):
            admin.remove("run", [step])
    admin.rewind("run", 2)
    admin.remove("run", [3])
    assert admin.flush("run").step == 2 and store.steps("run") == [1, 2] and len(stored_saves(store)) == 2
    assert (entry := store.entry("run")).term == 1 and not entry.guests and not admin.status().pins
    assert [each.step for each in admin.remove_run("run")] == [1, 2] and not stored_saves(store)
    with pytest.raises(NotFoundError):
        admin.remove_run("run")
    assert [each.run for each in admin.checkpoints()] == ["other"]


def test_the_verbs_reach_a_running_job(store):
    admin = Admin(store.store)
    with store.launch("run", 2) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        assert admin.status().runs[0].held_step == 2
        assert admin.flush("run").step == 2
        assert not admin.verify("run").damaged
        with pytest.raises(RefusedError, match="is being written"):
            admin.remove_run("run")
        job.commit(3)
        admin.rewind("run", 1)
        job.assert_is_fenced()
    assert store.entry("run").term == 1


def test_the_commands_print_what_fits_such_a_store(folder, tmp_path):
    saved(folder, 1)
    assert "tolerates" not in shardline(folder, "ls") and "nodes" not in shardline(folder, "status")
    assert "All is intact." in shardline(folder, "verify", "run")
    shardline(folder, "report", "run", "--out", tmp_path / "report.html")
    shardline(folder, "export", "run", tmp_path / "out")
    folder.store = str(tmp_path / "new" / "store")
    assert shardline_json(folder, "import", tmp_path / "out", "copy")["step"] == 1
    with folder.launch("copy", 3) as job:
        assert np.array_equal(job.restore_tensor(tensor_of(0))[1], tensor_of(1))
    assert "has none" in shardline(folder, "drain", "node-0", exits=2)


def test_damage_is_named_and_only_a_lost_step_can_be_given_up(folder):
    saved(folder, 1, 2)
    admin = Admin(Path(folder.store))
    with pytest.raises(RefusedError, match="is not lost"):
        admin.remove("run", [2], lost=True)
    files = Path(folder.store, "run", "saves", str(admin.find("run").serial)).iterdir()
    (victim := max(files, key=lambda each: each.stat().st_size)).write_bytes(bytes(victim.stat().st_size))
    assert f"{victim} is damaged" in shardline(folder, "verify", "run", exits=7)
    admin.remove("run", [2], lost=True)
    folder.assert_restores("run", 1)


def test_a_damaged_record_is_never_passed_over(folder):
    saved(folder, 1, 2)
    newest = max(Path(folder.store, "run", "records").glob("*-*"))
    newest.write_bytes(newest.read_bytes()[:-1])
    with pytest.raises(DataLossError, match=newest.name):
        Admin(folder.store).find("run")


def test_a_mistyped_store_or_run_is_not_made(folder, tmp_path):
    admin = Admin(folder.store)
    with pytest.raises(NotFoundError, match="does not exist"):
        admin.checkpoints()
    with pytest.raises(NotFoundError, match="is not a Shardline store"):
        Admin(tmp_path).find("run")
    assert not Path(folder.store).exists()
    saved(folder, 1)
    for verb in admin.verify, admin.flush, admin.remove_run, lambda run: admin.keep(run, 1):
        with pytest.raises(NotFoundError):
            verb("rnu")
    for verb in admin.recover, lambda: admin.maintenance("rack", seconds=1):
        with pytest.raises(InvalidInputError, match="has none"):
            verb()
    assert not Path(folder.store, "rnu").exists()
