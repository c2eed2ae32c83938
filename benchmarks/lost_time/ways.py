"""The ways to take a copy of a trainer's state that calls.py compares."""

import logging
import mmap
import os
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed._state_dict_utils import _create_cpu_state_dict
from torch.distributed.checkpoint.staging import BlockingAsyncStager, DefaultStager, StagingOptions
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType
from torch.distributed.checkpoint.storage import WriteResult
from torch.utils._pytree import tree_leaves

from shardline import Save
from shardline.torch import Checkpointer

logging.disable(logging.WARNING)  # DCP's background processes import this file too.

RANKS_PER_HOST, _COPY_THREADS = 2, 8
OURS = "snapshot", "save", "blocking"
"""The first two have `overlap`, and the last is a snapshot without it."""


class Way(NamedTuple):
    call: Callable[[int], object]
    wait_staged: Callable[[], object] = lambda: None
    is_over: Callable[[], bool] = lambda: True


def opened(way: str, model: Any, optimizer: Any, store: str) -> AbstractContextManager[Way]:
    """For DCP, the `store` is a folder."""
    state = {f"model{dist.get_rank()}": model, f"optimizer{dist.get_rank()}": optimizer}
    if way in OURS:
        return _shardline(way, state, store)
    if way.startswith("dcp"):
        return _dcp(way, lambda: {name: each.state_dict() for name, each in state.items()}, Path(store))
    tensors = filter(torch.is_tensor, tree_leaves([model.state_dict(), optimizer.state_dict()]))
    return _bare_copy(way, [each.numpy().reshape(-1).view(np.uint8) for each in tensors])


@contextmanager
def _shardline(way: str, state: dict[str, Any], store: str) -> Iterator[Way]:
    saves: list[Save] = []

    def call(step: int) -> None:
        saves.append((ckpt.save if way == "save" else ckpt.snapshot)(step, state, overlap=way != "blocking"))

    def is_over() -> bool:
        with suppress(TimeoutError):
            if (outcome := saves[-1].wait(0)).status not in ("committed", "held"):
                raise RuntimeError(outcome)
            return True
        return False

    # It leaves as a crashed job does, since to commit the last snapshot would only take time.
    host = f"host{dist.get_rank() // RANKS_PER_HOST}"
    with suppress(InterruptedError), Checkpointer(store, way, host=host, keep_last=1) as ckpt:
        ckpt.prepare(state)
        yield Way(call, ckpt.wait_staged, is_over)
        raise InterruptedError


class _Discarding(dcp.FileSystemWriter):
    """DCP writes in a process of its own. The writing is left out, which favours it."""

    def write_data(self, plan: Any, planner: Any) -> Any:
        written: Any = torch.futures.Future()
        written.set_result([WriteResult(item.index, 0, None) for item in plan.items])
        return written


@contextmanager
def _dcp(way: str, state_dicts: Callable[[], dict[str, Any]], folder: Path) -> Iterator[Way]:
    """Both ways have a background process, plan caching, and shared memory that is used again."""
    is_on_device = not tree_leaves(state_dicts())[0].is_cpu
    stager: Any
    if way == "dcp_blocking":
        stager = BlockingAsyncStager(cache_staged_state_dict=True)
        stager.state_dict_cache = _create_cpu_state_dict(state_dicts(), pin_memory=is_on_device, share_memory=True)
    else:
        stager = DefaultStager(StagingOptions(use_pinned_memory=is_on_device, use_non_blocking_copy=is_on_device))
    save = partial(
        dcp.async_save,
        planner=dcp.DefaultSavePlanner(enable_plan_caching=True),
        async_stager=stager,
        async_checkpointer_type=AsyncCheckpointerType.PROCESS,
    )
    responses: list[Any] = []

    def wait_staged() -> None:
        if not isinstance(responses[-1], Future):
            responses[-1].staging_completion.result()

    def is_over() -> bool:
        future = getattr(responses[-1], "upload_completion", responses[-1])
        return bool(future.done() and future.result())

    yield Way(
        lambda step: responses.append(save(state_dicts(), storage_writer=_Discarding(folder / str(step)))),
        wait_staged,
        is_over,
    )
    stager.close()


@contextmanager
def _bare_copy(way: str, arrays: list[Any]) -> Iterator[Way]:
    """Two designs that Shardline does not use, at their least: with no walk of the state, no agent and no mirror."""
    arena = np.frombuffer(mmap.mmap(-1, sum(map(len, arrays))), np.uint8)
    arena.fill(0)
    targets, children = np.split(arena, np.cumsum(list(map(len, arrays)))[:-1]), list[int]()

    def fork(_: int) -> None:
        if not (child := os.fork()):
            list(map(np.copyto, targets, arrays))
            os._exit(0)
        children.append(child)

    def has_ended() -> bool:
        children[:] = [child for child in children if not os.waitpid(child, os.WNOHANG)[0]]
        return not children

    with ThreadPoolExecutor(_COPY_THREADS) as threads:
        ways = {
            "fork": Way(fork, is_over=has_ended),
            "parallel": Way(lambda _: list(threads.map(np.copyto, targets, arrays))),
        }
        yield ways[way]
