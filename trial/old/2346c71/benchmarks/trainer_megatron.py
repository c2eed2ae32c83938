"""Stall and restore of `shardline.megatron`, against Megatron Core's own checkpoints.

    .venv-trainers/bin/python benchmarks/trainer_megatron.py [--hidden 1024] [--tp 2]

A GPT in bf16 with the distributed optimizer runs on the CPU. Megatron saves to a local folder asynchronously, with its
writes spread over the data-parallel ranks and its plans cached. Its stall leaves out the later call that finishes the
save. The ways take turns, an optimizer step before each save gives new bytes, and every restore is checked by a hash of
each rank's tensors. A time is the slowest rank's, and includes making the state dict. Prints JSON.
"""

import gc
import json
import os
import shutil
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from statistics import mean, median
from tempfile import TemporaryDirectory
from time import perf_counter
from typing import Any

import torch
import torch.distributed as dist
import typer
from peer_ranks import drop_page_cache

from shardline.bench.job import own_store, unwind_on_signals
from shardline.rpc.host_channel import stop_agent

sys.path.append(str(Path(__file__).parents[1] / "tests"))  # The model and what Megatron needs on the CPU are there.

FULLY_RESHARDABLE = {"distrib_optim_sharding_type": "fully_reshardable"}
FORMATS = {
    "fully_reshardable": FULLY_RESHARDABLE,
    "fully_reshardable, mem_efficient": FULLY_RESHARDABLE | {"distrib_optim_fully_reshardable_mem_efficient": True},
    "dp_reshardable": {"distrib_optim_sharding_type": "dp_reshardable"},  # It cannot resume on another TP or PP.
}
Finish = Callable[[], object]


class Ours:
    def __init__(self, gpt: Any, store: str) -> None:
        from shardline.megatron import Checkpointer

        self._gpt, self._store, self._join = gpt, store, partial(Checkpointer, store, "run", keep_last=1)
        self._ckpt = self._join()

    def save(self, step: int) -> Finish:
        save = self._ckpt.save(step, self._gpt.state(step))

        def finish() -> None:
            if (outcome := save.wait()).status != "committed":
                raise RuntimeError(outcome)

        return finish

    def restart(self, is_cold: bool) -> None:
        self._ckpt.close()
        dist.barrier()
        if is_cold and dist.get_rank() == 0:
            stop_agent(self._store, os.uname().nodename)
        self._ckpt = self._join()

    def load(self) -> Any:
        return self._ckpt.load(self._gpt.state())

    def close(self) -> None:
        self._ckpt.close()


class Theirs:
    def __init__(self, gpt: Any, folder: Path, metadata: Any) -> None:
        from megatron.core import dist_checkpointing, parallel_state
        from megatron.core.dist_checkpointing.strategies.async_utils import AsyncCallsQueue
        from megatron.core.dist_checkpointing.strategies.fully_parallel import FullyParallelSaveStrategyWrapper
        from megatron.core.dist_checkpointing.strategies.torch import TorchDistSaveShardedStrategy

        self._gpt, self._folder, self._metadata, self._library = gpt, folder, metadata, dist_checkpointing
        strategy = TorchDistSaveShardedStrategy("torch_dist", 1, cached_metadata=True)
        group = parallel_state.get_data_parallel_group(with_context_parallel=True)
        self._strategy = FullyParallelSaveStrategyWrapper(strategy, group, do_cache_distribution=True)
        # The persistent worker would share the CPU's tensors with the trainer instead of copying them, so this forks.
        self._queue = AsyncCallsQueue(persistent=False)
        self._last: Path | None = None

    def save(self, step: int) -> Finish:
        (folder := self._folder / str(step)).mkdir(parents=True, exist_ok=True)
        state, is_first = self._gpt.state(step, stock=self._metadata), self._last is None
        del state["args"].rank  # Megatron would warn that it differs.
        request = self._library.save(
            state, str(folder), self._strategy, validate_access_integrity=is_first, async_sharded_save=True
        )
        self._queue.schedule_async_request(request)

        def finish() -> None:
            self._queue.maybe_finalize_async_calls(blocking=True)
            if self._last and dist.get_rank() == 0:
                shutil.rmtree(self._last)
            self._last = folder

        return finish

    def restart(self, is_cold: bool) -> None:
        pass

    def load(self) -> Any:
        state = self._gpt.state(stock=self._metadata, is_loading=True)
        return self._library.load(state, str(self._last), validate_access_integrity=False)

    def close(self) -> None:
        self._queue.close()


def step_with_random_gradients(gpt: Any, step: int) -> None:
    """Copies of a parameter on several ranks get equal gradients, as they do in training."""
    for parameter in gpt.parameters():
        parameter.main_grad.uniform_(-1, 1, generator=torch.Generator().manual_seed(step))
    gpt.optimizer.step()


def measure(rank: int, ranks: int, folder: Path, store: str, model: dict[str, Any], saves: int, restores: int) -> None:
    from trainers.megatron_gpt import Gpt, Options

    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{folder}/group", world_size=ranks, rank=rank)
    gpt, seconds = Gpt(Options(bf16=True, **model)), defaultdict[str, dict[str, list[float]]](lambda: defaultdict(list))
    ways: dict[str, Ours | Theirs] = {name: Theirs(gpt, folder / name, each) for name, each in FORMATS.items()}
    ways["shardline"] = Ours(gpt, store)
    gc.freeze()  # Megatron collects garbage in each save, and this makes that cheap.

    @contextmanager
    def timed(name: str, what: str) -> Iterator[None]:
        dist.barrier()
        start = perf_counter()
        yield
        dist.all_reduce(slowest := torch.tensor(perf_counter() - start), dist.ReduceOp.MAX)
        seconds[name][what].append(slowest.item())

    digests, step = {}, 0
    for turn in range(saves + 1):
        for name, way in ways.items():
            step_with_random_gradients(gpt, step := step + 1)
            with timed(name, "later stalls" if turn else "first stall"):
                finish = way.save(step)
            finish()
            digests[name] = gpt.digest() if turn == saves else None
    for kind in ["warm"] * restores + ["cold"] * restores:
        for name, way in ways.items():
            way.restart(is_cold=kind == "cold")
            for tensor in gpt.tensors():
                tensor.fill_(1)
            if kind == "cold" and rank == 0:
                drop_page_cache(folder)
            with timed(name, f"{kind} restores"):
                gpt.take(way.load())
            if gpt.digest() != digests[name]:
                raise RuntimeError(f"{name} has restored other bytes than it saved on rank {rank}.")
    for way in ways.values():
        way.close()
    if rank == 0:
        size = sum(file.stat().st_size for file in (folder / "fully_reshardable").rglob("*.distcp"))
        print(json.dumps({"ranks": ranks, **model, "bytes": size, **summarize(seconds)}, indent=1))
    dist.destroy_process_group()


def summarize(seconds: dict[str, dict[str, list[float]]]) -> dict[str, Any]:
    figures = {
        name: {
            "first stall": each["first stall"][0],
            "mean later stall": mean(each["later stalls"]),
            "worst later stall": max(each["later stalls"]),
            "warm restore": median(each["warm restores"]),
            "cold restore": median(each["cold restores"]),
        }
        for name, each in seconds.items()
    }
    best = min(each["mean later stall"] for name, each in figures.items() if name.startswith("fully_reshardable"))
    return {
        "seconds": {name: {what: round(value, 3) for what, value in each.items()} for name, each in figures.items()},
        "stall_over_fully_reshardable": round(figures["shardline"]["mean later stall"] / best, 3),
    }


def main(ranks: int = 4, tp: int = 2, hidden: int = 1024, layers: int = 4, saves: int = 4, restores: int = 3) -> None:
    unwind_on_signals()
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    model = {"tp": tp, "hidden": hidden, "layers": layers}
    with TemporaryDirectory(prefix="megatron-") as folder, own_store(Path(folder)) as local:
        try:
            torch.multiprocessing.spawn(measure, (ranks, Path(folder), local.store, model, saves, restores), ranks)
        finally:
            stop_agent(local.store, os.uname().nodename)


if __name__ == "__main__":
    typer.run(main)
