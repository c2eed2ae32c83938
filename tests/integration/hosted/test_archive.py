"""`archive=` on real processes. tests/simulation/cases/test_archives.py has the faults that take time."""

import contextlib
import shutil
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest
from harness import eventually, split, tensor_of
from hosted import Hosted
from open_bugs import beside_a_control, demand

from integration.save.test_snapshots import snapshot
from shardline import Admin
from shardline.errors import AuthenticationError, InvalidInputError, NotSavedError, UnavailableError
from shardline.protocol.agent_api import CheckArchive
from shardline.protocol.scope import Scope
from shardline.rpc.auth.run_tokens import run_token
from shardline.worker import closing
from shardline.worker.archiving import await_archive
from shardline.worker.link.agent_client import AgentClient


def steps_in(store, run="run"):
    return [each.step for each in Admin(store).checkpoints(run)]


def test_a_job_goes_on_from_its_archive_once_its_store_is_lost(folder, healthy, monkeypatch):
    monkeypatch.setenv("SHARDLINE_TARGET_TOKEN", healthy.token)
    with folder.launch(run := "archived", 2, archive=healthy.store) as job:
        job.commit(1)
        eventually(lambda: steps_in(healthy.store, run) == [1])
        job.commit(2)
        assert snapshot(job, 3) == {"held"}
    assert steps_in(healthy.store, run) == [1, 3]
    folder.stop_agents()
    shutil.rmtree(folder.store)
    with pytest.raises(InvalidInputError, match="at step 3, which this store's run does not continue"):
        folder.launch(run, 1, hosts=1, archive=healthy.store)
    healthy.assert_restores(run, 3)

    Admin(healthy.store).copy(run, to=folder.store)
    with folder.launch(run, 1, hosts=1, archive=healthy.store) as job:
        assert job.restore_tensor(tensor_of(3))[0] == 3
        job.commit(4)
    assert steps_in(healthy.store, run) == [1, 3, 4]


def test_a_restart_with_nothing_left_to_train_brings_the_archive_up_to_date(folder, tmp_path):
    with folder.launch("run", 2, archive=(archive := tmp_path / "archive")) as job:
        job.commit(1)
    with folder.launch("run", 2) as job:
        job.commit(2)
    with folder.launch("run", 2, archive=archive) as job:
        assert job.restore_tensor(tensor_of(2))[0] == 2
    assert steps_in(archive) == [1, 2]


@pytest.mark.parametrize("trouble", ["none", "no answer", "no answer to close either", "overwrite"])
def test_such_a_restart_does_so_whatever_its_constructor_has_found(folder, tmp_path, monkeypatch, trouble):
    def ask_in_vain(link, question, *arguments):
        if question is CheckArchive:
            raise UnavailableError("The archive did not answer in time.")
        return ask_for(link, question, *arguments)

    with folder.launch("run", 1, hosts=1, archive=(archive := tmp_path / "archive")) as job:
        job.commit(1)
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(2)
    ask_for = AgentClient.ask_for
    if trouble.startswith("no answer"):
        monkeypatch.setattr(AgentClient, "ask_for", ask_in_vain)
    with folder.launch("run", 1, hosts=1, archive=archive, overwrite=trouble == "overwrite") as job:
        if trouble == "no answer":
            monkeypatch.setattr(AgentClient, "ask_for", ask_for)
        assert job.restore_tensor(tensor_of(2))[0] == 2
    assert steps_in(archive)[-1] == 2


def test_such_a_restart_replaces_no_kept_step_even_with_overwrite(folder, tmp_path):
    with folder.launch("run", 1, hosts=1, archive=(archive := tmp_path / "archive")) as job:
        job.commit(1)
    Admin(archive).keep("run", 1)
    with folder.launch("run", 1, hosts=1) as job:
        job.restore_tensor(tensor_of(1))
        job.ranks[0].commit(1, {"w": tensor_of(9)})
    with folder.launch("run", 1, hosts=1, archive=archive, overwrite=True) as job:
        job.restore_tensor(tensor_of(1))
        with pytest.raises(NotSavedError, match="keep --undo"):
            job.ranks[0].close()
    with Hosted(archive, tmp_path / "logs") as second, second.launch("run", 1, hosts=1, read_only=True) as reader:
        reader.ranks[0].restore({"w": (restored := np.zeros_like(tensor_of(1)))})
    assert np.array_equal(restored, tensor_of(1))


def test_a_new_archive_gets_the_steps_that_were_kept_before_it(folder, tmp_path):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
        job.ranks[0].keep(1)
        job.commit(2)
    with folder.launch("run", 1, hosts=1, archive=tmp_path / "archive") as job:
        job.commit(3)
    assert steps_in(tmp_path / "archive") == [1, 3]


def test_close_raises_if_a_kept_step_cannot_be_archived(folder, tmp_path):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
        job.ranks[0].keep(1)
        job.commit(2)
    shutil.rmtree(Path(folder.store, "run", "saves", str(Admin(folder.store).find("run", 1).serial)))
    with folder.launch("run", 1, hosts=1, archive=tmp_path / "archive", save_deadline=3600) as job:
        job.commit(3)
        with pytest.raises(NotSavedError, match="all kept and spared steps"):
            job.ranks[0].close()
    assert steps_in(tmp_path / "archive") == [3]


def test_such_a_restart_also_brings_a_step_that_was_committed_after_its_constructor(folder, tmp_path):
    with folder.launch("run", 1, hosts=1, archive=(archive := tmp_path / "archive")) as job:
        job.commit(1)
    with folder.launch("run", 1, hosts=1) as job:
        assert snapshot(job, 2) == {"held"}
        restart = folder.launch("run", 1, hosts=1, archive=archive)
    with restart:
        assert restart.restore_tensor(tensor_of(2))[0] == 2
    assert steps_in(archive) == [1, 2]


def test_a_restart_s_first_commit_is_archived_at_once_also_after_a_snapshot(folder, tmp_path):
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1)
    with folder.launch("run", 1, hosts=1, archive=(archive := tmp_path / "archive")) as job:
        assert job.restore_tensor(tensor_of(1))[0] == 1
        assert snapshot(job, 2) == {"held"}
        eventually(lambda: steps_in(archive) == [1])
        job.commit(3)
        eventually(lambda: steps_in(archive) == [1, 3])


@beside_a_control("read_only", True, False, reason="A launch that saves nothing is taken for a finished restart.")
def test_an_evaluator_leaves_the_archive_to_the_live_job(folder, tmp_path, read_only):
    with folder.launch("run", 1, hosts=1, archive=(archive := tmp_path / "archive"), archive_every=3600) as job:
        job.commit(1)
        eventually(lambda: steps_in(archive) == [1])
        job.commit(2)
        with folder.launch("run", 1, hosts=1, archive=archive, read_only=read_only) as evaluator:
            assert evaluator.restore_tensor(tensor_of(2))[0] == 2
        demand(steps_in(archive) == [1], "the evaluator has made a copy, which would have ended one of the job's")


def test_a_store_that_is_put_back_is_refused_until_it_has_the_archive_s_latest(folder, tmp_path):
    def commit(store, *steps):
        with store.launch("run", 1, hosts=1, archive=archive) as job:
            job.restore_tensor(tensor_of(0))
            for step in steps:
                job.commit(step)

    archive = tmp_path / "archive"
    commit(folder, 10)
    folder.stop_agents()
    shutil.copytree(folder.store, tmp_path / "backup")
    commit(folder, 100)
    with Hosted(tmp_path / "backup", tmp_path / "logs") as backup:
        with pytest.raises(InvalidInputError, match="at step 100, which this store's run does not continue"):
            commit(backup, 11)
        assert steps_in(archive) == [10, 100]
        Admin(archive).copy("run", to=backup.store)
        commit(backup, 101)
    assert steps_in(archive) == [10, 100, 101]


def test_an_older_agent_uses_the_worker_s_key(healthy, bucket, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
        with pytest.raises(AuthenticationError, match=r"The archive at s3://.* cannot be used"):
            healthy.launch(run := "keys", 1, hosts=1, site="keys", archive=bucket)
    with healthy.launch(run, 1, hosts=1, site="keys", archive=bucket, archive_every=0, keep_last=2) as job:
        for step in 1, 2, 3:
            job.commit(step)
            eventually(lambda step=step: step in steps_in(bucket, run))
    assert steps_in(bucket, run) == [2, 3] and not Admin(bucket).verify(run).damaged


def test_an_archive_that_has_gone_is_said_and_holds_nothing_up(folder, tmp_path, caplog, monkeypatch):
    def close(ckpt):
        with pytest.raises(NotSavedError, match="before its last commit is in the archive"):
            ckpt.close()

    monkeypatch.setattr(closing, "await_archive", lambda link, settings, _: await_archive(link, settings, 3))
    with pytest.raises(InvalidInputError, match="both the store and the archive"):
        folder.launch("run", 1, archive=Path(folder.store))
    with folder.launch("run", 2, archive=(archive := tmp_path / "archive")) as job:
        archive.rename(tmp_path / "away")
        job.commit(1)
        eventually(lambda: f"The archive at {archive} fails" in caplog.text)
        job.commit(2)
        job.each(close)
    assert folder.steps("run") == [1, 2] and not archive.exists()
    assert [each.code for each in Admin(folder.store).status().warnings] == ["archive_failing"]


def test_a_job_starts_while_its_archive_is_silent(folder, bucket, s3_server, monkeypatch, caplog):
    monkeypatch.setattr("shardline.worker.archiving._CHECK_SECONDS", 0.5)
    with folder.frozen(s3_server.process.pid):
        job = folder.launch("run", 1, hosts=1, archive=bucket)
        job.commit(1)
    job.close()
    assert "does not answer" in caplog.text and steps_in(bucket) == [1]


@pytest.fixture
def small_disk(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk]).returncode:
        pytest.skip("mounting a disk needs root")
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


def fill(disk):
    with contextlib.suppress(OSError):
        (disk / "filler").write_bytes(bytes(64 << 20))
    return disk / "filler"


@pytest.mark.parametrize("is_new", [False, True])
def test_a_job_restarts_while_its_archive_is_full(folder, small_disk, caplog, is_new):
    archive = small_disk / "archive"
    with folder.launch("run", 2, archive=None if is_new else archive) as job:
        job.commit(1)
    filler = fill(small_disk)
    with folder.launch("run", 2, archive=archive) as job:
        assert job.restore_tensor(tensor_of(1))[0] == 1
        job.commit(2)
        eventually(lambda: "No space left" in caplog.text)
        filler.unlink()
    assert steps_in(archive)[-1] == 2


def test_a_job_that_rewinds_hears_what_its_archive_keeps_and_so_does_one_that_finds_it_full(folder, small_disk, caplog):
    options = {"hosts": 1, "archive": (archive := small_disk / "archive"), "archive_every": 0}
    with folder.launch("run", 2, **options) as job:
        for step in 1, 2:
            job.commit(step)
            eventually(lambda step=step: step in steps_in(archive))
    with folder.launch("run", 2, **options) as job:
        job.each(lambda ckpt: ckpt.restore({"w": split(tensor_of(0), ckpt.rank, 2)}, 1, rewind=True))
        job.commit(3)
    (warning,) = (each for each in caplog.messages if "keeps more than retention would" in each)
    named = "steps in doubt (1, 2) take room there until `shardline rm`"
    assert named in warning
    filler = fill(small_disk)
    with folder.launch("run", 2, **options) as job:
        assert job.restore_tensor(tensor_of(3))[0] == 3
        job.commit(4)
        eventually(lambda: any("No space left" in each and named in each for each in caplog.messages))
        filler.unlink()


def test_a_full_archive_still_refuses_a_store_that_lacks_its_run(folder, small_disk):
    with folder.launch("run", 1, hosts=1, archive=(archive := small_disk / "archive")) as job:
        job.commit(1)
    folder.stop_agents()
    shutil.rmtree(folder.store)
    fill(small_disk)
    with pytest.raises(InvalidInputError, match="does not continue"):
        folder.launch("run", 1, hosts=1, archive=archive)


def test_an_archive_spares_what_the_trainer_spares_until_that_is_released(folder, tmp_path):
    def commit(*steps):
        for step in steps:
            job.commit(step)
            eventually(lambda step=step: step in steps_in(archive))
        return steps_in(archive)

    options = {"hosts": 1, "archive": (archive := tmp_path / "archive"), "archive_every": 0, "keep_last": 1}
    with folder.launch("run", 1, **options) as job:
        job.ranks[0].spare_saves()
        commit(1, 2)
        job.ranks[0].release(2)
        assert commit(3) == [1, 3]
        job.ranks[0].release(1)
        assert commit(4) == [3, 4]
    folder.stop_agents()
    shutil.rmtree(folder.store)
    Admin(archive).copy("run", to=folder.store)
    with folder.launch("run", 1, **options) as job:
        job.restore_tensor(tensor_of(0))
        job.save_tensor(5)
        assert commit(6, 7) == [3, 4, 7]  # The new store never had step 3, so nobody has released it.


@pytest.mark.parametrize("has_older_try", [True, False])
@pytest.mark.parametrize("mark", ["spared", "kept", "kept after the last copy"])
def test_an_archive_gets_a_best_step_that_fell_between_two_copies(folder, tmp_path, mark, has_older_try):
    with Hosted(tmp_path / "archive", tmp_path / "archive-logs") as archive:
        with folder.launch("run", 2, archive=archive.store, keep_last=3) as job:
            job.commit(first := 2 if has_older_try else 1, tensor_of(1))
            eventually(lambda: steps_in(archive.store) == [first])
            for step in 2, 3, 4:
                job.each(lambda ckpt, step=step: ckpt.spare_saves(mark == "spared" and step == 2))
                job.commit(step)
            if mark == "kept":
                job.ranks[0].keep(2)
        if mark == "kept after the last copy":
            Admin(folder.store).keep("run", 2)
            with folder.launch("run", 2, archive=archive.store) as job:
                assert job.restore_tensor(tensor_of(4))[0] == 4
        assert steps_in(archive.store) == sorted({first, 2, 4})
        for step in 5, 6:
            with folder.launch("run", 1, hosts=1, archive=archive.store) as job:
                job.commit(step)
        assert steps_in(archive.store) == [2, 4, 5, 6]
        with archive.launch("run", 1, hosts=1, read_only=True) as reader:
            assert reader.ranks[0].restore({"w": (restored := np.zeros_like(tensor_of(2)))}, 2) == 2
        assert np.array_equal(restored, tensor_of(2))


@pytest.mark.parametrize("name", ["AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN"])
def test_a_variable_that_only_the_agent_has_is_not_used_for_the_archive(healthy, bucket, s3_server, monkeypatch, name):
    with monkeypatch.context() as patch:
        patch.setenv(name, f"{s3_server.endpoint}/elsewhere")
        earlier = healthy.launch(f"before-{name}", 1, hosts=1, site=(site := name[-2:].lower()))
    with earlier, healthy.launch(name, 1, hosts=1, site=site, archive=bucket) as job:
        job.commit(1)
    assert steps_in(bucket, name) == [1]


def test_the_endpoint_for_s3_alone_goes_before_the_general_one(bucket, s3_server, tmp_path):
    endpoints = {"AWS_ENDPOINT_URL_S3": s3_server.endpoint, "AWS_ENDPOINT_URL": f"{s3_server.endpoint}/elsewhere"}
    with Hosted(f"{bucket}-first", tmp_path, **endpoints) as store, store.launch("run", 1, archive=bucket) as job:
        job.commit(1)
    assert steps_in(bucket) == steps_in(store.store) == [1]


@pytest.mark.parametrize("writes", [(), ("another",)])
def test_an_archive_whose_token_may_only_read_the_run_is_refused(folder, healthy, monkeypatch, writes):
    monkeypatch.setenv("SHARDLINE_TARGET_TOKEN", run_token(healthy.token, Scope(writes, reads=("unwritable",))))
    with pytest.raises(AuthenticationError, match=r"The archive at .* may only read run"):
        folder.launch("unwritable", 1, hosts=1, archive=healthy.store)


def test_close_outlasts_a_short_outage_of_the_archive(folder, tmp_path):
    with folder.launch("run", 2, archive=(archive := tmp_path / "archive")) as job:
        away = archive.rename(tmp_path / "away")
        job.commit(1)
        threading.Timer(2, away.rename, [archive]).start()
        job.each(lambda ckpt: ckpt.close())
    assert steps_in(archive) == [1]


def test_close_does_not_wait_for_an_archive_that_refuses_the_step(folder, tmp_path):
    with folder.launch("run", 1, hosts=1, archive=tmp_path / "archive", save_deadline=3600) as job:
        with Hosted(tmp_path / "archive", tmp_path / "logs") as archive, archive.launch("run", 1, hosts=1) as rival:
            rival.commit(5)
        job.commit(1)
        with pytest.raises(NotSavedError, match="does not continue") as raised:
            job.ranks[0].close()
        assert "finishes the copy" not in str(raised.value)


def test_a_job_whose_store_is_put_back_under_it_goes_on_archiving(folder, tmp_path):
    store, archive, backup = Path(folder.store), tmp_path / "archive", tmp_path / "backup"
    with folder.launch("run", 1, hosts=1, archive=archive, archive_every=0) as job:
        job.commit(1)
        eventually(lambda: steps_in(archive) == [1] and not any(each.pins for each in folder.entry("run").run.launches))
        subprocess.run(["cp", "-a", store, backup], check=False)  # an old record may go meanwhile
        for step in 2, 3, 4:
            job.commit(step)
        eventually(lambda: 4 in steps_in(archive))
        eventually(lambda: not any(each.pins for each in folder.entry("run").run.launches))
        store.rename(tmp_path / "gone")
        backup.rename(store)
        job.commit(5)
    assert steps_in(archive)[-1] == 5


def test_a_restarted_agent_does_not_make_the_archive_anew(folder, tmp_path, caplog):
    with folder.launch("run", 1, hosts=1, archive=(archive := tmp_path / "archive")) as job:
        away = archive.rename(tmp_path / "away")
        archive.mkdir()
        folder.stop_agents()
        eventually(lambda: job.ranks[0].steps() == [])
        job.commit(1)
        eventually(lambda: f"The archive at {archive} fails" in caplog.text or any(archive.iterdir()))
        assert not any(archive.iterdir())
        away.rename(archive)
    assert steps_in(archive) == [1]


def test_a_job_with_overwrite_does_not_cost_the_archive_its_own_work(folder, tmp_path):
    archive = tmp_path / "archive"
    with folder.launch("run", 1, hosts=1, archive=archive, overwrite=True) as job:
        job.commit(1)
        eventually(lambda: steps_in(archive) == [1])
        job.commit(2)
        with Hosted(archive, tmp_path / "logs") as second, second.launch("run", 1, hosts=1) as successor:
            successor.restore_tensor(tensor_of(1))
            successor.commit(20)
        job.ranks[0].restore({"w": tensor_of(0)}, 1, rewind=True)
        job.commit(3)
        folder.stop_agents()
    assert steps_in(archive) == [1, 20, 3] and "doubt" in Admin(archive).checkpoints("run")[1].reasons
