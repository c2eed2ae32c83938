"""Snapshots in SHARDLINE_MEMORY_DIR and SHARDLINE_SPILL_DIR. Only the service agents know of those folders."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import pytest
from commands import argv, serving, shardline
from harness import PATIENCE, Cluster, eventually, split, tensor_of

from shardline import StagingError, UnavailableError
from shardline.agent.save.folder import HostFolder
from shardline.agent.save.keeping import find_parts
from shardline.limits import ARENAS, MIB
from shardline.protocol.peer_api import AskHolding, Told
from shardline.rpc.auth.tokens import roster_token
from shardline.rpc.client import Client
from shardline.rpc.host_address import folder_name
from shardline.rpc.host_channel import agent_pid
from shardline.runtime.tasks import run_on_new_loop

SHAPE, SIZE = (2048, 1024), 8 * MIB
JOB = f"""
import sys, numpy, shardline
from concurrent.futures import ThreadPoolExecutor
def train(rank):
    ckpt = shardline.Checkpointer(sys.argv[1], "dead", rank=rank, world_size=4, launch="a", host=f"gpu-{{rank // 2}}")
    for step in range(1, 7):
        whole = numpy.random.default_rng(step).integers(1, 1 << 31, {SHAPE}, numpy.int32)[:, : 1024 if step > 2 else 9]
        state = dict(w=shardline.Shard(whole[512 * rank :][:512], whole.shape, (512 * rank, 0)))
        assert ckpt.snapshot(step, state).wait().status == "held"
    return ckpt
ranks = list(ThreadPoolExecutor(4).map(train, range(4)))
print(flush=True), input()
"""


@pytest.fixture
def memory(monkeypatch: pytest.MonkeyPatch) -> Iterator[Path]:
    monkeypatch.setenv("SHARDLINE_REQUIRE_SERVICE", "1")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@contextlib.contextmanager
def service(cluster: Cluster, host: str, memory: Path, spill: Path) -> Iterator[subprocess.Popen[bytes]]:
    """It ends by SIGKILL."""
    env = os.environ | {"SHARDLINE_MEMORY_DIR": str(memory), "SHARDLINE_SPILL_DIR": str(spill)}
    with serving(cluster, "agent", "--stay", "--host", cluster.host(host), env=env) as process:
        eventually(lambda: agent_pid(cluster.store, host) == process.pid)
        yield process


@contextlib.contextmanager
def job_that_holds_step_6(cluster: Cluster) -> Iterator[None]:
    """Its state outgrows its first arenas. It ends by SIGKILL."""
    with subprocess.Popen(
        [sys.executable, "-c", JOB, cluster.store], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as job:
        try:
            assert job.stdout.readline()
            yield
        finally:
            job.kill()


def bytes_in(folder: Path) -> int:
    return int(subprocess.run(["du", "-sB1", folder], capture_output=True).stdout.split()[0])


def files_in(*folders: Path) -> list[str]:
    return [name for folder in folders for _, _, names in os.walk(folder) for name in names]


def test_a_held_snapshot_survives_the_kill_of_all_workers_agents_and_the_leader_and_the_loss_of_a_host(
    cluster: Cluster, memory: Path, tmp_path: Path
) -> None:
    spill = tmp_path / "spill"
    with (
        service(cluster, "gpu-0", memory / "0", spill),
        service(cluster, "gpu-1", memory / "1", spill),
        job_that_holds_step_6(cluster),
    ):
        eventually(lambda: SIZE <= bytes_in(memory / "0") <= ARENAS * (SIZE + 1.1 * MIB))
        cluster.local.kill("coordinator-0")
    (strangers := memory / "0" / folder_name("shardline://127.0.0.1:1", "gpu-0", cluster.token) / "part-1").mkdir(
        parents=True
    )
    cluster.local.start("coordinator-0")
    with service(cluster, "gpu-0", memory / "0", spill) as agent:
        with cluster.launch("dead", 3, hosts=1, site="gpu") as restart:
            step, restored = restart.restore_tensor(expected := tensor_of(6, SHAPE))
        assert step == 6 and np.array_equal(restored, expected)
        eventually(lambda: bytes_in(memory / "0") == 0)
        agent.terminate()
        agent.wait(PATIENCE)
    assert list((memory / "0").iterdir()) == [strangers.parent] and strangers.exists()


@pytest.mark.parametrize(("settings", "step"), [({}, 6), ({"SHARDLINE_MEMORY_DIR": "off"}, None)])
def test_a_service_agent_has_a_memory_folder_unless_that_is_turned_off(cluster, memory, settings, step) -> None:
    @contextlib.contextmanager
    def services() -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for host in "gpu-0", "gpu-1":
                agent = stack.enter_context(serving(cluster, "agent", "--stay", "--host", cluster.host(host), env=env))
                eventually(lambda host=host, agent=agent: agent_pid(cluster.store, host) == agent.pid)
            yield

    env = os.environ | settings
    try:
        with services(), job_that_holds_step_6(cluster):
            cluster.local.kill("coordinator-0")
        cluster.local.start("coordinator-0")
        with services(), cluster.launch("dead", 2, hosts=2, site="gpu") as restart:
            assert restart.restore_tensor(tensor_of(6, SHAPE))[0] == step
    finally:
        for host in "gpu-0", "gpu-1":
            shutil.rmtree(Path("/dev/shm", folder_name(cluster.store, host, cluster.token)), ignore_errors=True)


@pytest.mark.parametrize("size", ["4k", "1m", "24m"])
@pytest.mark.parametrize("hosts", [1, 2])
def test_snapshots_are_held_as_without_a_folder_if_the_default_one_is_too_small(cluster, memory, size, hosts) -> None:
    mount = f'mount -t tmpfs -o size={size} none /dev/shm; exec "$@"'
    enter = ["unshare", "--map-current-user", "--keep-caps", "--mount", "sh", "-ec", mount, "sh"]
    if subprocess.run([*enter, "true"]).returncode:
        pytest.skip("This machine gives no mount namespace.")
    with contextlib.ExitStack() as stack:
        for host in (f"gpu-{number}" for number in range(hosts)):
            words = argv(cluster, "agent", "--stay", "--host", cluster.host(host))
            stack.callback((agent := stack.enter_context(subprocess.Popen([*enter, *words]))).kill)
            eventually(lambda host=host, agent=agent: agent_pid(cluster.store, host) == agent.pid)
        with cluster.launch("run", 4, hosts=hosts, site="gpu") as job:
            for step in range(1, 7):
                whole = tensor_of(step, SHAPE)
                saves = [ckpt.snapshot(step, {"w": split(whole, rank, 4)}) for rank, ckpt in enumerate(job.ranks)]
                assert [each.wait(PATIENCE).status for each in saves] == ["held"] * 4
        with cluster.launch("run", 2, hosts=1, site="gpu") as restart:
            step, restored = restart.restore_tensor(whole)
        assert step == 6 and np.array_equal(restored, whole)


def test_an_agent_that_has_yet_to_find_the_leader_answers_for_a_dead_job_at_its_former_address(
    cluster: Cluster, memory: Path, tmp_path: Path
) -> None:
    """Only that address is on record. The leader gives no snapshot up while it gets this answer there."""
    with (
        service(cluster, "gpu-0", memory / "0", tmp_path / "spill") as agent,
        service(cluster, "gpu-1", memory / "1", tmp_path / "spill"),
        job_that_holds_step_6(cluster),
    ):
        (former,) = (each.laddr for each in psutil.Process(agent.pid).net_connections() if each.status == "LISTEN")
        cluster.local.kill("coordinator-0")
    standing = find_parts(HostFolder(next((memory / "0").iterdir())))[0].description.standing

    async def ask() -> Told:
        with contextlib.closing(Client(roster_token(standing.roster))) as client, contextlib.suppress(UnavailableError):
            return await client.call(f"{former.ip}:{former.port}", AskHolding(standing.launch), Told)
        return Told()

    with socket.socket() as placeholder:  # so that the kernel gives the port to no other test meanwhile
        placeholder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        placeholder.bind(former)
        with service(cluster, "gpu-0", memory / "0", tmp_path / "spill"):
            eventually(lambda: run_on_new_loop(ask()).holding.copies)


@contextlib.contextmanager
def small_file_system(path: Path, size: int) -> Iterator[Path]:
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], capture_output=True).returncode:
        pytest.skip("It needs the right to mount a tmpfs.")
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def test_a_new_job_pushes_a_dead_one_s_snapshot_to_disk_or_is_told_whose_it_is(
    cluster: Cluster, memory: Path, tmp_path: Path
) -> None:
    """The memory folder is so small that a write to a page that was not allocated would kill this test."""
    state, nodes = {"w": np.ones(28 * MIB, np.uint8)}, [each.name for each in cluster.processes("node")]
    with contextlib.ExitStack() as stack:
        small = stack.enter_context(small_file_system(tmp_path / "memory", 32 * MIB))
        spill = stack.enter_context(small_file_system(tmp_path / "spill", 16 * MIB))
        (filler := spill / "filler").write_bytes(bytes(15 * MIB))
        first = stack.enter_context(service(cluster, "gpu-0", small, spill))
        (new,) = cluster.closing(cluster.launch("new", 1, site="gpu")).ranks
        with contextlib.ExitStack() as outage:
            with service(cluster, "gpu-1", memory, tmp_path), job_that_holds_step_6(cluster):
                outage.enter_context(cluster.frozen(*nodes))
            eventually(lambda: bytes_in(small) < 2 * SIZE + MIB)
            with pytest.raises(StagingError, match=r"dead job of run 'dead'.*SHARDLINE_SPILL_DIR.*No space left"):
                new.save(1, state)
            assert files_in(spill) == ["filler"]
            filler.unlink()
            new.prepare(state)
            assert sorted(files_in(spill)) == ["bytes", "bytes", "description", "description"]
            first.kill(), first.wait()
        stack.enter_context(service(cluster, "gpu-0", memory, spill))
        cluster.until_nodes_are_up()
        with cluster.launch("dead", 3, hosts=1, site="gpu") as restart:
            step, restored = restart.restore_tensor(expected := tensor_of(6, SHAPE))
        assert step == 6 and np.array_equal(restored, expected)
        new.commit(2, state)
        new.close()
        eventually(lambda: not files_in(spill))


def test_an_agent_refuses_a_folder_that_it_cannot_trust(healthy: Cluster, tmp_path: Path) -> None:
    def complaint(**env: str) -> str:
        return " ".join(shardline(healthy, "agent", "--host", "picky", exits=2, **env).split())

    (ours := tmp_path / folder_name(healthy.store, "picky", healthy.token)).mkdir()
    if os.geteuid() == 0:
        os.chown(ours, 12345, 12345)
    else:
        ours.chmod(0o777)
    assert "not a folder of this user's alone" in complaint(SHARDLINE_MEMORY_DIR=str(tmp_path))
    assert "SHARDLINE_SPILL_DIR must be an absolute path" in complaint(SHARDLINE_SPILL_DIR="here")
