"""A rank of the tenant: job.py SETTINGS_AS_JSON. Each step adds one to every weight, so a restore can be checked.

It prints what it does as JSON. Once it has its state and its agent it waits for the limit on memory, so that what is
free is measured from there: an interpreter is a fixed cost, and is not scaled.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor

from shardline.torch import Checkpointer

settings = json.loads(sys.argv[1])
way, folder = settings["way"], Path(settings["folder"])
_TENSORS, _GROWTH_STEPS = 16, 100
is_restart = int(os.environ.get("TORCHELASTIC_RESTART_COUNT", "0")) > 0


def say(**facts: object) -> None:
    os.write(1, b"\n" + json.dumps({"at": time.time(), "rank": int(os.environ["RANK"]), **facts}).encode() + b"\n")


@contextlib.contextmanager
def timed(key: str, **facts: object) -> Iterator[None]:
    torch.distributed.barrier()
    began = time.monotonic()
    yield
    say(**{key: time.monotonic() - began}, **facts)


def await_the_limit(untouched_bytes: int = 0) -> None:
    say(ready=untouched_bytes)
    while not (folder / "go").exists():
        time.sleep(0.02)


def plain_copy(weights: list[torch.Tensor]) -> None:
    copies = [each.clone() for each in weights]
    for _ in range(5):
        with timed("plain_copy"):
            for copy, each in zip(copies, weights, strict=True):
                np.copyto(copy.numpy(), each.numpy())


def plain_transfers(size: int) -> None:
    """Put as many bytes in the bucket with curl, and get them again."""
    with open(path := f"/dev/shm/{os.environ['RANK']}", "wb") as file:
        file.truncate(size)
    key = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
    curl = ["curl", "-sSf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", key, "-o", os.devnull]
    curl += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    url = f"{os.environ['AWS_ENDPOINT_URL']}/{settings['store'].removeprefix('s3://')}-plain/{os.environ['RANK']}"
    with timed("plain_write"):
        subprocess.run([*curl, "-T", path, url], check=True)
    with timed("plain_read"):
        subprocess.run([*curl, url], check=True)


def train(first: int, weights: list[torch.Tensor], call: Callable[[int], object], wait: Callable[[], None]) -> None:
    grown: list[Any] = []
    for step in range(first, settings["steps"] + 1):
        if step == 4 and (size := settings["growth_bytes"] // _GROWTH_STEPS):
            for _ in range(_GROWTH_STEPS):
                grown.append(np.ones(size, np.uint8))
                time.sleep(settings["growth_seconds"] / _GROWTH_STEPS)
        time.sleep(settings["step_seconds"] * (step > 1))
        wait()
        torch.distributed.barrier()
        for each in weights:
            each += 1
        say(step=step)
        with timed("stall", of=step):
            call(step)
        if step == settings["dies_at"] and not is_restart and os.environ["RANK"] == "1":
            time.sleep(settings["dies_after_seconds"])
            say(dies=step)
            os.kill(os.getpid(), signal.SIGKILL)


def with_shardline(state: dict[str, Any], weights: list[torch.Tensor]) -> None:
    def call(step: int) -> None:
        if way == "commit" or step == settings.get("commits_at"):
            return ckpt.commit(step, state)
        return saves.append((ckpt.save if way == "save" else ckpt.snapshot)(step, state, overlap=way == "overlap"))

    def wait() -> None:
        ckpt.wait_staged()
        for save in saves.copy():
            with contextlib.suppress(TimeoutError):
                say(outcome=save.wait(0).status, of=save.step)
                saves.remove(save)

    saves: list[Any] = []
    torch.distributed.barrier()
    began = time.monotonic()
    options = {"commit_every": settings["commit_every"], "mirror": settings.get("mirror", True)}
    with Checkpointer(settings["store"], "run", **options) as ckpt:
        joining = time.monotonic() - began
        await_the_limit(sum(each.nbytes for each in weights) * settings["is_untouched"])
        torch.distributed.barrier()
        began = time.monotonic()
        last = ckpt.restore(state, settings.get("restores")) or 0
        seconds = joining + time.monotonic() - began
        say(resumed=last, seconds=seconds, is_right=all(bool(each.min() == last == each.max()) for each in weights))
        train(last + 1, weights, call, wait)
        if way != "commit":
            wait()
            ckpt.commit(max(settings["steps"], last) + 1, state)


def with_dcp(state: dict[str, Any], weights: list[torch.Tensor]) -> None:
    def call(step: int) -> None:
        if not futures or futures[-1].done():
            futures.append(dcp.async_save(state, checkpoint_id=folder / f"dcp/{len(futures) % 2}", process_group=group))
            say(saves=step)

    futures: list[Any] = []
    group = torch.distributed.new_group()
    await_the_limit()
    train(1, weights, call, lambda: None)
    futures[-1].result()


def main() -> None:
    torch.distributed.init_process_group("gloo")
    rows = settings["share"] // int(os.environ["LOCAL_WORLD_SIZE"]) * int(os.environ["WORLD_SIZE"]) // _TENSORS // 4096
    with torch.device("meta"):
        model = torch.nn.Sequential(*(torch.nn.Linear(1024, rows, bias=False) for _ in range(_TENSORS)))
    fully_shard(model).to_empty(device="cpu")
    weights = [each.detach().to_local() for each in model.parameters() if isinstance(each, DTensor)]
    if not settings["is_untouched"]:
        for each in weights:
            each.zero_()
    if way == "plain":
        plain_copy(weights)
        if settings["store"].startswith("s3://"):
            plain_transfers(sum(each.nbytes for each in weights))
    else:
        (with_dcp if way == "dcp" else with_shardline)({"model": model}, weights)
    say(finished=True)
    torch.distributed.destroy_process_group()


main()
