"""Ends a job as a scheduler does, and measures what its restart redoes and how long that takes. Prints JSON lines.

A pod has torchrun as its first process, and its own network, processes, name and /dev/shm. So all that it has started
dies with it, and its address then answers nothing. A job has two pods of two ranks, with the Checkpointer's defaults.
The bucket is MinIO behind a capped link. A restore's time runs from the Checkpointer's constructor on the slowest rank.
"""

import argparse
import contextlib
import json
import os
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psutil

from benchmarks.support.network import Network, enter_own_namespaces, move_to

sys.path.append(str(Path(__file__).parents[2] / "tests/support"))
from s3_server import S3Server

_RUN = [sys.executable, "-m", "shardline", "run", "--"]
_SECRET = ["env", f"SHARDLINE_AGENT_TOKEN={secrets.token_hex(16)}"]
_HOSTS = "old-0", "old-1", "new-0", "new-1"
_SKEW_SECONDS = 0.7
_PATIENCE_SECONDS = 400
ROWS = {
    "all": "Both pods get SIGTERM, 0.7 s apart.",
    "first": "Only the pod that hosts the coordinator does.",
    "second": "Only the other one does.",
    "everyone": "Every process does, the agents too.",
    "run": "Both do, under `shardline run`, with unlimited time. Lower --mbit for a commit of minutes.",
    "run-crash": "A worker is killed, under `shardline run`.",
    "sidecar": "Both do, and then an agent in a second container of each, as in deploy/kubernetes-sidecar.yml.",
    "elastic": "A worker is killed, and torchrun starts all again.",
    "elastic-alone": "The same with one pod.",
    "elastic-grow": "A second pod joins, and torchrun starts all again. The time runs from that pod's start.",
    "finished": "The job ends by itself.",
}


class Pod:
    def __init__(self, host: str, command: list[str], folder: Path, name: str = "") -> None:
        self.output = folder / f"{host}{name}.out"
        self.sidecar: Pod | None = None
        enter = f"nsenter --net=/run/netns/{host} unshare --pid --uts --kill-child --mount-proc sh -c".split()
        script = f'hostname {host}; mount -t tmpfs none /dev/shm; exec "$@"'
        with self.output.open("w") as output, self.output.with_suffix(".log").open("w") as log:
            self.process = subprocess.Popen([*enter, script, "sh", *command], stdout=output, stderr=log)

    def said(self, key: str) -> list[dict[str, Any]]:
        lines = (json.loads(each) for each in self.output.read_text().split("\n")[:-1] if each.startswith("{"))
        return [each for each in lines if key in each]

    def has_ended(self) -> bool:
        """A sidecar is told to stop once the trainer has gone."""
        if self.process.poll() is None:
            return False
        if self.sidecar and self.sidecar.process.poll() is None:
            self.sidecar.send(signal.SIGTERM, lambda processes: processes[:1])
            return False
        return True

    def send(self, number: int, chosen: Callable[[list[psutil.Process]], list[psutil.Process]]) -> None:
        for process in chosen(psutil.Process(self.process.pid).children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + _PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("The job has not got that far. Use --keep to see its logs.")
        time.sleep(0.02)


def has_trained(pod: Pod) -> bool:
    return any(each["step"] >= 8 for each in pod.said("step"))


def resumed_since(began: float, pods: list[Pod]) -> list[dict[str, Any]]:
    return [each for pod in pods for each in pod.said("resumed") if each["at"] > began]


def a_worker(processes: list[psutil.Process]) -> list[psutil.Process]:
    return [each for each in processes if "-u" in each.cmdline()][-1:]


@contextlib.contextmanager
def job(hosts: tuple[str, ...], network: Network, folder: Path, words: list[str], row: str = "") -> Iterator[list[Pod]]:
    pods = []
    for number, host in enumerate(hosts):
        if number and row == "elastic-grow":
            until(lambda: has_trained(pods[0]))
        network.plug_in(host)
        options = f"--nnodes {'1:' * (row == 'elastic-grow')}{len(hosts)} --nproc-per-node 2 --rdzv-id job"
        options += f" --local-addr {network.addresses[host]} --rdzv-conf is_host={number == 0},last_call_timeout=1"
        options += f" --rdzv-backend c10d --rdzv-endpoint {hosts[0]}:29400"
        options += " --max-restarts 3" * row.startswith("elastic")
        launcher = [sys.executable, "-m", "torch.distributed.run", *options.split()]
        script = str(Path(__file__).with_name("notice_job.py"))
        before = _RUN if row.startswith("run") else [*_SECRET, "SHARDLINE_REQUIRE_SERVICE=1"] * (row == "sidecar")
        pods.append(Pod(host, [*before, *launcher, script, *words], folder))
        if row == "sidecar":
            pods[-1].sidecar = Pod(
                host, [*_SECRET, *_RUN[:3], "agent", "--stay", "--store", words[1]], folder, "-agent"
            )
    try:
        yield pods
    finally:
        for host, pod in zip(hosts, pods, strict=True):
            network.unplug(host)
            for container in filter(None, (pod, pod.sidecar)):
                container.process.kill()
                container.process.wait()


def measure(row: str, network: Network, folder: Path, words: list[str], grace: float) -> dict[str, Any]:
    hosts = _HOSTS[: 1 if row == "elastic-alone" else 2]
    with job(hosts, network, folder, [*words, *["8"] * (row == "finished")], row) as pods:
        until(lambda: has_trained(pods[0]))
        time.sleep(random.random() * (row != "elastic-grow"))
        if row in ("first", "second"):
            is_second = "Hosting a coordinator" in (folder / f"agent-{hosts[1]}.log").read_text()
            pods = pods[::-1] if is_second == (row == "first") else pods
        ended, began = pods[:1] if row in ("first", "second") else pods, time.time()
        if row in ("run-crash", "elastic", "elastic-alone"):
            pods[-1].send(signal.SIGKILL, a_worker)
        elif row not in ("finished", "elastic-grow"):
            for pod in ended:
                pod.send(signal.SIGTERM, lambda processes: processes if row == "everyone" else processes[:1])
                time.sleep(_SKEW_SECONDS * (pod is not ended[-1]))
        if row.startswith("elastic"):
            until(lambda: len(resumed_since(began, pods)) >= 2 * len(pods))
            resumed = resumed_since(began, pods)
            restarted = min(each["at"] for each in resumed)
            steps = [each["step"] for pod in pods for each in pod.said("step") if each["at"] < restarted]
            return compare(steps, resumed) | {"restart_seconds": max(each["at"] for each in resumed) - began}
        is_limited = not row.startswith(("run", "finished"))
        until(lambda: sum(map(Pod.has_ended, ended)) == len(ended) or (is_limited and time.time() > began + grace))
        ending_seconds = time.time() - began
    steps = [each["step"] for pod in pods for each in pod.said("step")]
    with job(_HOSTS[2:], network, folder, words) as pods:
        until(lambda: all(len(pod.said("resumed")) == 2 for pod in pods))
        return compare(steps, [each for pod in pods for each in pod.said("resumed")]) | {
            "ending_seconds": ending_seconds
        }


def compare(steps: list[int], resumed: list[dict[str, Any]]) -> dict[str, Any]:
    (step,) = {each["resumed"] for each in resumed}
    assert all(each["is_right"] for each in resumed), resumed
    return {"steps": max(steps), "redone": max(steps) - step, "restore_seconds": max(r["seconds"] for r in resumed)}


def start_network(names: tuple[str, ...], bucket_mbit: float) -> Network:
    enter_own_namespaces()
    network = Network(dict.fromkeys(names) | {"bucket": bucket_mbit}, 9000, "bfifo limit 1000000")
    hosts = "127.0.0.1 localhost\n" + "".join(f"{address} {name}\n" for name, address in network.addresses.items())
    for name, text in ("hosts", hosts), ("nsswitch.conf", "hosts: files\n"):  # torchrun would wait 5 s for a DNS server
        Path("/run", name).write_text(text)
        subprocess.run(["mount", "--bind", f"/run/{name}", f"/etc/{name}"], check=True)
    os.environ.update(GLOO_SOCKET_IFNAME="wire", OMP_NUM_THREADS="1", TORCH_DISABLE_SHARE_RDZV_TCP_STORE="1")
    for host in names:
        network.unplug(host)
    return network


@contextlib.contextmanager
def start_bucket(root: Path, network: Network) -> Iterator[S3Server]:
    with contextlib.ExitStack() as stack:
        with open("/proc/self/ns/net") as router:
            Path("/run/netns/router").symlink_to(f"/proc/self/fd/{router.fileno()}")
            move_to("bucket")
            server = stack.enter_context(S3Server(root, network.addresses["bucket"]))
            move_to("router")
        os.environ.update(server.env, AWS_ALLOW_HTTP="true")
        yield server


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:14} {text}" for name, text in ROWS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--stores", nargs="+", choices=("folder", "bucket"), default=["folder", "bucket"])
    parser.add_argument("--trainer", choices=("loop", "lightning", "transformers", "transformers-jit"), default="loop")
    parser.add_argument("--megabytes", default="100")
    parser.add_argument("--mbit", type=float, default=200, help="The bucket's link.")
    parser.add_argument("--step-seconds", default="0.5")
    parser.add_argument("--grace", type=float, default=30, help="Seconds from SIGTERM to SIGKILL.")
    parser.add_argument("--keep", type=Path, help="A new folder in which to leave the logs.")
    options = parser.parse_args()
    network = start_network(_HOSTS, options.mbit)
    with contextlib.ExitStack() as stack:
        root = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if "bucket" in options.stores:
            server = stack.enter_context(start_bucket(root, network))
        for kind in options.stores:
            for row in options.rows:
                (folder := root / f"{kind}-{row}").mkdir(parents=True)
                os.environ["SHARDLINE_LOG_DIR"] = str(folder)
                store = server.new_address() if kind == "bucket" else str(folder / "store")
                figures = measure(
                    row,
                    network,
                    folder,
                    [options.trainer, store, options.megabytes, options.step_seconds],
                    options.grace,
                )
                rounded = {name: round(value, 2) for name, value in figures.items()}
                print(json.dumps({"store": kind, "row": row} | rounded), flush=True)


if __name__ == "__main__":
    main()
