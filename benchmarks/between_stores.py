"""Times `shardline copy` beside plain clients that move the same bytes, and commits with and without an archive.

python benchmarks/between_stores.py --gb 2
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from mmap import mmap
from pathlib import Path
from statistics import median

import numpy as np
import psutil
import typer
from peer_storage import PlainFiles, PlainHttp

from shardline import Checkpointer

sys.path.append(str(Path(__file__).parents[1] / "tests/support"))
from s3_server import S3Server

_STREAMS = 5
_OBJECTS = 10
_COMMITS = 12

_resident: list[int] = []

Plain = PlainFiles | PlainHttp


def main(gb: float = 2, repeats: int = 3, parent: Path | None = None) -> None:
    os.environ.update(SHARDLINE_ADDRESS="127.0.0.1", SHARDLINE_AGENT_IDLE_SECONDS="1")
    size = int(gb * 1e9) // (_OBJECTS << 20) * (_OBJECTS << 20)
    state = {"w": np.random.default_rng(0).integers(0, 1 << 62, size // 8)}
    with tempfile.TemporaryDirectory(dir=parent) as name, S3Server(Path(name)) as server:
        os.environ.update(server.env)
        _time_copies(Path(name), server, state, repeats)
        _time_commits(Path(name), server, {"w": state["w"][: 32 << 20]})


def _time_copies(root: Path, server: S3Server, state: dict[str, np.ndarray], repeats: int) -> None:
    size, rates = state["w"].nbytes, defaultdict[str, list[float]](list)
    with Checkpointer(source := root / "source", "run", rank=0, world_size=1, launch="a") as ckpt:
        ckpt.commit(1, state)
    files, http = PlainFiles(root, os.O_DIRECT), PlainHttp()
    for number in range(_OBJECTS):
        (block := mmap(-1, size // _OBJECTS)).write(state["w"].view(np.uint8)[: size // _OBJECTS].data)
        files.put(f"source-{number}", memoryview(block))
        http.put(f"source-{number}", memoryview(block))
    buffers = [memoryview(mmap(-1, size // _OBJECTS)) for _ in range(_STREAMS)]

    def plain(origin: Plain, target: Plain, reads_back: bool) -> None:
        def move(stream: int) -> None:
            for number in range(stream, _OBJECTS, _STREAMS):
                origin.get(f"source-{number}", buffers[stream])
                target.put(f"target-{number}", buffers[stream])
                if reads_back:
                    target.get(f"target-{number}", buffers[stream])

        with ThreadPoolExecutor(_STREAMS) as threads:
            list(threads.map(move, range(_STREAMS)))

    def timed(label: str, job: Callable[[], object]) -> None:
        began = time.perf_counter()
        job()
        rates[label].append(size / (time.perf_counter() - began) / 1e9)

    for _ in range(repeats):
        bucket, folder, back = server.new_address(), root / "copy", root / "back"
        ways = [("folder to folder", source, folder, files, files), ("folder to S3", source, bucket, files, http)]
        for way, origin, target, *clients in [*ways, ("S3 to folder", bucket, back, http, files)]:
            timed(f"{way}: shardline copy", partial(_shardline, "copy", "run", "--store", origin, "--to", target))
            for label, reads_back in ("plain", False), ("plain, and read back", True):
                timed(f"{way}: {label}", partial(plain, *clients, reads_back))
                for number in range(_OBJECTS):
                    clients[1].delete(f"target-{number}")
        _shardline("rm", "run", "--all", "--yes", "--store", bucket)
        shutil.rmtree(folder)
        shutil.rmtree(back)
    for label, found in rates.items():
        print(f"{label}: {' '.join(f'{each:.2f}' for each in found)} GB/s")
    print(f"Most memory of a command: {max(_resident) / 1e9:.2f} GB")


def _time_commits(root: Path, server: S3Server, state: dict[str, np.ndarray]) -> None:
    """The archive is due after every commit, which is the worst case."""
    for kind in "none", "working", "frozen":
        archive, seconds = None if kind == "none" else server.new_address(), []
        options = {"archive": archive, "archive_every": 0}
        with Checkpointer(root / kind, "run", rank=0, world_size=1, launch="a", **options) as ckpt:
            ckpt.prepare(state)
            server.process.send_signal(signal.SIGSTOP if kind == "frozen" else signal.SIGCONT)
            for step in range(_COMMITS):
                began = time.perf_counter()
                ckpt.commit(step, state)
                seconds.append(time.perf_counter() - began)
            began = time.perf_counter()
        closing = time.perf_counter() - began
        print(f"Archive {kind}: commit {median(seconds):.3f} s, at worst {max(seconds):.3f} s; close {closing:.1f} s")


def _shardline(*words: object) -> None:
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    command = psutil.Popen([sys.executable, "-m", "shardline", *map(str, words)], **quiet)
    while command.poll() is None:
        _resident.append(command.memory_info().rss)
        time.sleep(0.02)
    assert command.returncode == 0, words


if __name__ == "__main__":
    typer.run(main)
