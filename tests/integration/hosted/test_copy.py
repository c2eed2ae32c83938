"""`shardline copy` between folders, buckets and nodes."""

import json
import shutil
import subprocess
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from commands import shardline
from harness import Cluster, eventually, split, tensor_of
from hosted import Hosted
from specimen import RUN

from integration.restore.test_old_store import assert_restores
from shardline import Admin, PerRank
from shardline.errors import DataLossError, InvalidInputError, NotFoundError, RefusedError
from shardline.limits import SECTION_BYTES
from shardline.rpc.auth.tokens import job_token


@pytest.fixture
def other(tmp_path):
    with Hosted(tmp_path / "other", tmp_path / "logs") as hosted:
        yield hosted


def save(store, *steps):
    with store.launch("run", 1, hosts=1, keep_last=9) as job:
        job.restore_tensor(tensor_of(0))
        for step in steps:
            job.commit(step)


def test_a_job_resumes_from_a_copy_that_has_been_through_every_kind_of_store(healthy, bucket, folder, other, tmp_path):
    def state_of(rank, whole, seed):
        return {"w": split(whole, rank, 2), "tree": {7: (1, "a")}, "seed": PerRank(seed)}

    with folder.launch(run := "travels", 2) as job:
        job.each(lambda ckpt: ckpt.commit(5, state_of(ckpt.rank, tensor_of(5), 100 + ckpt.rank)))
    assert Admin(folder.store).copy(run, to=bucket).bytes_copied > tensor_of(5).nbytes
    source = Hosted(bucket, tmp_path)
    shardline(source, "copy", run, "--to", healthy.store, exits=4, SHARDLINE_TARGET_TOKEN="wrong")
    said = shardline(source, "copy", run, "--to", healthy.store, SHARDLINE_TARGET_TOKEN=job_token(healthy.token))
    on_nodes = Admin(healthy.store, healthy.token)
    assert "Copied step 5" in said and not on_nodes.verify(run).lacking
    on_nodes.copy(run, 5, to=Path(other.store))
    assert Admin(other.store).copy(run, to=folder.store).was_there
    shutil.rmtree(folder.store)

    with other.launch(run, 2) as job:
        states = [state_of(rank, 0 * tensor_of(5), None) | {"tree": {7: (0, "")}} for rank in range(2)]
        assert job.each(lambda ckpt: ckpt.restore(states[ckpt.rank])) == [5, 5]
        job.commit(6)
    assert [(each["seed"].value, each["tree"]) for each in states] == [(100, {7: (1, "a")}), (101, {7: (1, "a")})]
    other.assert_restores(run, 5, named=True)


def test_the_oldest_format_is_copied_to_nodes_with_another_token(healthy, tmp_path):
    archive = Path(__file__).parents[2] / "fixtures" / "format-1.tar.xz"
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive, "--directory", tmp_path], check=True)
    with Cluster(tmp_path) as old:
        Admin(old.store).copy(RUN, to=healthy.store, token=healthy.token)
    assert_restores(healthy)


def test_a_copy_replaces_nothing_and_disturbs_no_job(folder, other):
    save(folder, 1, 2, 3, 4)
    admin = Admin(folder.store)
    with other.launch("run", 1, hosts=1) as job:
        job.commit(2, tensor_of(99))
        for step, why in (2, "a different checkpoint"), (3, "is being written"):
            with pytest.raises(RefusedError, match=why):
                admin.copy("run", step, to=other.store)
        older = json.loads(shardline(folder, "copy", "run", "--step", 1, "--to", other.store, "--json"))
        assert not older["is_latest"] and other.steps("run") == [1, 2]
        job.commit(3)
    assert admin.copy("run", to=other.store).is_latest and admin.copy("run", to=other.store).was_there
    assert other.steps("run") == [1, 2, 3, 4] and not admin.status().pins
    other.assert_restores("run", 2, tensor_of(99), named=True)
    with pytest.raises(InvalidInputError, match="both the source and the target"):
        admin.copy("run", to=folder.store + "/")
    with pytest.raises(NotFoundError):
        admin.copy("run", 8, to=folder.store + "-never")
    assert not Path(folder.store + "-never").exists()


def test_damage_in_the_source_is_never_copied(folder, other):
    save(folder, 1)
    path = max(Path(folder.store).glob("run/saves/*/*"), key=lambda each: each.stat().st_size)
    path.write_bytes(bytes(20) + path.read_bytes()[20:])
    with pytest.raises(DataLossError, match="damaged"):
        Admin(folder.store).copy("run", to=other.store)
    assert other.steps("run") == []


def rot(store):
    path = max(Path(store).glob("run/saves/*/*"), key=lambda each: each.stat().st_size)
    path.write_bytes(b"x" * 20 + path.read_bytes()[20:])


def test_a_step_that_is_damaged_in_the_target_does_not_pass_for_copied(folder, other):
    save(folder, 1)
    Admin(folder.store).copy("run", to=other.store)
    rot(other.store)
    with pytest.raises(DataLossError, match="rm run 1 --lost --yes"):
        Admin(folder.store).copy("run", to=other.store)
    shardline(other, "rm", "run", 1, "--lost", "--yes")
    assert not Admin(folder.store).copy("run", to=other.store).was_there
    other.assert_restores("run", 1)


def test_a_job_s_token_is_enough_to_check_a_step_that_nodes_have(folder, cluster):
    save(folder, 1)
    copy = partial(Admin(folder.store).copy, "run", to=cluster.store, token=job_token(cluster.token))
    assert [copy().was_there, copy().was_there] == [False, True]
    for path in cluster.fragments("run"):
        path.write_bytes(bytes(path.stat().st_size))
    with pytest.raises(DataLossError, match="cannot restore it"):
        copy()


def test_a_step_that_has_rotted_on_nodes_can_be_given_up_and_copied_again(folder, cluster):
    save(folder, 1)
    copy = partial(Admin(folder.store).copy, "run", to=cluster.store, token=cluster.token)
    copy()
    cluster.until_full_width("run")
    largest = max(each.stat().st_size for each in cluster.fragments("run"))
    for path in cluster.fragments("run"):
        if path.stat().st_size == largest:
            path.write_bytes(b"x" * 20 + path.read_bytes()[20:])
    shardline(cluster, "verify", "run", "--step", 1, exits=7)
    eventually(lambda: cluster.listing("run")[-1].tolerates < 0)
    shardline(cluster, "rm", "run", 1, "--lost", "--yes")
    assert not copy().was_there
    cluster.assert_restores("run", 1)


def test_a_piece_that_has_rotted_since_an_interruption_is_copied_again(folder, other):
    save(folder, 1)
    with mock.patch("shardline.copying.checkpoint.write_manifest", side_effect=EOFError), pytest.raises(EOFError):
        Admin(folder.store).copy("run", to=other.store)
    rot(other.store)
    Admin(folder.store).copy("run", to=other.store)
    other.assert_restores("run", 1)


def test_an_interrupted_copy_resumes_and_rm_frees_one_that_does_not(folder, tmp_path):
    whole = np.arange(11 * SECTION_BYTES // 8).reshape(-1, 1024)  # so that segments have two sections, and are cut
    with folder.launch("run", 1, hosts=1) as job:
        job.commit(1, whole)
    target = tmp_path / "target"

    def interrupt(done, _):
        if done > 3 * SECTION_BYTES:
            raise ZeroDivisionError

    def copy_in_part():
        with pytest.MonkeyPatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr("shardline.admin.transfer.copying._PIECES_AT_ONCE", 1)
            Admin(folder.store).copy("run", to=target, progress=interrupt)
        assert Admin(target).checkpoints() == []

    copy_in_part()
    Admin(target).remove_run("run")
    copy_in_part()
    (saved,) = target.glob("run/saves/*")
    for left_by_a_kill in "0123456789abcdef", ".shardline-unfinished-0-0123456789abcde0":
        (saved / left_by_a_kill).write_bytes(b"x")
    assert Admin(folder.store).copy("run", to=target).bytes_copied == 8 * SECTION_BYTES
    assert len(list(saved.iterdir())) == 11 + 1
    with Hosted(target, tmp_path / "logs") as copied:
        copied.assert_restores("run", 1, whole)


def test_flush_finds_a_run_that_only_a_copy_has_made(folder, other):
    save(folder, 1)
    Admin(folder.store).copy("run", to=other.store)
    assert Admin(other.store).flush("run").step == 1
    with pytest.raises(NotFoundError, match="no run"):
        Admin(other.store).flush("another")
