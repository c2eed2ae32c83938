"""What a program and an operator see when a job's folder or bucket fills up, goes away or loses an object."""

import asyncio
import subprocess
import sys
import threading

import numpy as np
import pytest
from harness import PATIENCE
from hosted import Hosted
from s3_proxy import S3Proxy
from s3_server import S3Server

from shardline import Checkpointer, DataLossError
from shardline.limits import MIB
from shardline.objects.opening import open_objects


def state_of(step, size=MIB):
    return {"weights": np.random.default_rng(step).integers(256, size=size, dtype=np.uint8)}


def job(store, launch="first", **options):
    return Checkpointer(store.store, "run", rank=0, world_size=1, launch=launch, **options)


def assert_restores(store, step, size=MIB):
    with job(store, "later") as ckpt:
        assert ckpt.restore(state := state_of(0, size)) == step
    assert np.array_equal(state["weights"], state_of(step, size)["weights"])


def test_a_full_disk_fails_the_save_and_the_next_one_commits_when_there_is_room(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk]).returncode:
        pytest.skip("mounting a small disk needs root")
    try:
        with Hosted(disk / "store", tmp_path / "logs") as store:
            with job(store) as ckpt:
                ckpt.commit(1, state_of(1))
                (disk / "other").write_bytes(bytes(5 * MIB // 2))
                outcome = ckpt.save(2, state_of(2)).wait(30)
                assert outcome.status == "failed" and "No space left on device" in outcome.reason
                assert store.steps("run") == [1]
                (disk / "other").unlink()
                ckpt.commit(3, state_of(3))
            assert_restores(store, 3)
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


def test_a_server_that_is_killed_in_an_upload_only_delays_the_commit(tmp_path):
    size = 352 * MIB  # so that each object has several parts
    is_uploading, is_killed = threading.Event(), threading.Event()

    def hold_second_parts(_, path):
        if "partNumber=2" in path:
            is_uploading.set()
            is_killed.wait(PATIENCE)

    with (
        S3Server(tmp_path) as server,
        S3Proxy(server.port) as proxy,
        Hosted(server.new_address(), tmp_path / "logs", **server.env | {"AWS_ENDPOINT_URL": proxy.endpoint}) as store,
    ):
        proxy.meddle = hold_second_parts
        with job(store) as ckpt:
            save = ckpt.save(1, state_of(1, size))
            assert is_uploading.wait(PATIENCE)
            server.kill()
            is_killed.set()
            with pytest.raises(TimeoutError):
                save.wait(3)
            server.start()
            assert save.wait(120).status == "committed"
        assert_restores(store, 1, size)


@pytest.mark.parametrize("harm", ["missing", "damaged"])
def test_a_harmed_object_is_named_by_verify_and_by_a_restore(place, tmp_path, harm):
    async def do_harm(objects):
        (serial,) = (await objects.list("run/saves")).folders
        sizes = (await objects.list(f"run/saves/{serial}")).sizes
        data = bytearray(await objects.get(name := f"run/saves/{serial}/{max(sizes, key=sizes.get)}"))
        await objects.delete([name])
        data[-100] ^= 1
        if harm == "damaged":
            await objects.create(name, bytes(data))
        return name

    with Hosted(place, tmp_path / "logs") as store:
        with job(store) as ckpt:
            ckpt.commit(1, state_of(1))
        name = asyncio.run(do_harm(open_objects(store.store)))
        command = [sys.executable, "-m", "shardline", "verify", "run", "--store", place]
        said = subprocess.run(command, capture_output=True, text=True)
        assert said.returncode and name in said.stdout
        with pytest.raises(DataLossError, match=f"{name} is {harm}"):
            assert_restores(store, 1)
