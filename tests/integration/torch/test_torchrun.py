"""The example, and the README's, under a real torchrun."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import PATIENCE, Cluster, eventually
from hosted import Hosted
from proxy import PUT, before_nodes, holding
from recorded_training import FATAL_STEP
from torch_ranks import needs_torch

from shardline.local.ports import Ports

ROOT = Path(__file__).parents[3]
RECORDED = ROOT / "tests" / "support" / "recorded_training.py"
ONE_GLOO_THREAD = ROOT / "tests" / "support" / "one_gloo_thread.py"


@contextlib.contextmanager
def torchrun(cluster: Cluster, ranks: int, *words: object, rendezvous: str = "--standalone") -> Iterator[Any]:
    options = [*rendezvous.split(), "--local-addr=127.0.0.1", f"--nproc-per-node={ranks}"]
    env = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1", "STORE": cluster.store}
    if "--max-restarts" in rendezvous:  # or gloo can read the dead workers' addresses, in `init_process_group`
        env["TORCH_DISABLE_SHARE_RDZV_TCP_STORE"] = "1"
    command = [sys.executable, "-m", "torch.distributed.run", *options, *map(str, [ONE_GLOO_THREAD, *words])]
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            yield launcher
        finally:
            launcher.terminate()


def output_of(launcher: Any) -> str:
    output, _ = launcher.communicate(timeout=3 * PATIENCE)
    assert launcher.returncode == 0
    return str(output)


def records(folder: Path) -> list[list[Any]]:
    """By rank."""
    paths = sorted(folder.glob("*.jsonl"), key=lambda path: int(path.stem))
    return [[json.loads(line) for line in path.read_text().splitlines()] for path in paths]


def train(cluster: Cluster, ranks: int, run: str, folder: Path, steps: int) -> list[list[Any]]:
    """With no saves."""
    folder.mkdir()
    with torchrun(cluster, ranks, RECORDED, cluster.store, run, folder, steps, 1000) as launcher:
        output_of(launcher)
    return records(folder)


def losses(by_rank: list[list[Any]], after: int) -> list[dict[int, str]]:
    return [{each["step"]: each["loss"] for each in record if each.get("step", 0) > after} for record in by_rank]


def test_a_job_killed_during_a_save_resumes_on_6_12_and_8_ranks(cluster: Cluster, tmp_path: Path) -> None:
    uninterrupted = train(cluster, 8, "other", tmp_path / "uninterrupted", 25)
    nodes = before_nodes(cluster)
    with torchrun(cluster, 8, RECORDED, cluster.store, "run", tmp_path, 1000, 10, "wait") as launcher:
        eventually(lambda: cluster.steps("run") == [10], 3 * PATIENCE)
        workers = [record[0]["pid"] for record in records(tmp_path)]
        with holding(nodes, PUT) as puts:
            (tmp_path / "go-on").touch()
            puts.wait()
            for pid in [*workers, cluster.agent(os.uname().nodename)]:
                os.kill(pid, signal.SIGKILL)
        assert launcher.wait(PATIENCE) != 0
    committed = records(tmp_path)[0][9]
    assert (committed["step"], committed["digest"]) == (10, uninterrupted[0][9]["digest"])

    for ranks, steps in [(6, 12), (12, 12), (8, 25)]:
        resumed = train(cluster, ranks, "run", tmp_path / str(ranks), steps)
        assert [(each[0]["restored"], each[0]["digest"]) for each in resumed] == [(10, committed["digest"])] * ranks
    assert losses(resumed, after=0) == losses(uninterrupted, after=10)


def test_a_killed_job_resumes_from_its_last_overlapped_snapshot_on_3_ranks(cluster: Cluster, tmp_path: Path) -> None:
    for host in ("host-0", "host-1"):
        cluster.host(host)
    with torchrun(cluster, 4, RECORDED, cluster.store, "run", tmp_path, 1000, 0, "die") as launcher:
        assert launcher.wait(3 * PATIENCE) != 0
    last = FATAL_STEP - 1
    for record in records(tmp_path):
        assert [each["status"] for each in record if "status" in each] == ["held"] * last
    (digest,) = (each["digest"] for each in records(tmp_path)[0] if each.get("step") == last)

    (folder := tmp_path / "resumed").mkdir()
    with torchrun(cluster, 3, RECORDED, cluster.store, "run", folder, last + 3, 0) as launcher:
        output_of(launcher)
    assert [(each[0]["restored"], each[0]["digest"]) for each in records(folder)] == [(last, digest)] * 3
    assert [(each.step, each.rescued) for each in cluster.listing("run")] == [(last, True), (last + 3, False)]


def test_an_elastic_restart_with_two_agents_resumes_by_itself(cluster: Cluster, tmp_path: Path) -> None:
    port = cluster.closing(Ports()).claim_any()
    elastic = f"--nnodes=2 --max-restarts=3 --rdzv-backend=c10d --rdzv-id=job --rdzv-endpoint=127.0.0.1:{port}"
    words = RECORDED, cluster.store, "run", tmp_path, 20, 10, "crash"
    with (
        torchrun(cluster, 2, *words, rendezvous=elastic) as first,
        torchrun(cluster, 2, *words, rendezvous=elastic) as second,
    ):
        output_of(first), output_of(second)
    for record in records(tmp_path):
        assert {each["restored"] for each in record if "restored" in each} == {10}
        before, after = (each for each in record if each.get("step") == 12)
        assert (before["loss"], before["digest"]) == (after["loss"], after["digest"])
    assert cluster.steps("run") == [10, 20]


@needs_torch(2, 7, reason="FSDP2 on the CPU")
def test_the_example_learns_and_resumes(cluster: Cluster) -> None:
    lines: list[str] = []
    for steps in (30, 60):
        options = "--store", cluster.store, "--name", "named", "--steps", steps
        with torchrun(cluster, 2, ROOT / "examples" / "train.py", *options) as launcher:
            lines += [line for line in output_of(launcher).splitlines() if line.startswith("step")]
    assert [line.split(":")[0] for line in lines] == [f"step {step}" for step in range(1, 61)]
    assert float(lines[-1].split()[-1]) < 0.9 * float(lines[0].split()[-1])
    assert cluster.steps("named")[-1] == 60


def test_the_pytorch_example_in_the_readme_runs(tmp_path: Path) -> None:
    (script := tmp_path / "readme.py").write_text(
        (ROOT / "README.md").read_text().split("```python\n")[1].split("```")[0]
    )
    with contextlib.chdir(tmp_path), Hosted("checkpoints", tmp_path) as store:
        for ranks, printed in [(2, "None"), (3, "100")]:
            with torchrun(store, ranks, script) as launcher:
                assert output_of(launcher).count(f"resuming after step {printed}") == ranks
