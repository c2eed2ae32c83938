"""One rank's save, snapshot and restore of one state of uneven tensors, through each interface.

    .venv-trainers/bin/python -m benchmarks.speed.interfaces [--mib 1024] [--tensors 900] [--only torch]

What an adapter adds is its distance from NumPy's row. A save and a snapshot are timed until the call returns. Each has
new bytes, and each restore goes into a new state and is checked. Prints the median and the worst run in milliseconds.
`benchmarks.rivals.trainer_torchtitan` times torchtitan, which needs a model of its own.
"""

import os
import socket
import sys
import time
import warnings
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import typer
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

import shardline.torch
from shardline.limits import MIB
from shardline.local import LocalStore
from shardline.rpc.host_channel import stop_agent
from shardline.torch.dcp import presence
from shardline.torch.dcp.launches import job_of

sys.path.append(str(Path(__file__).parents[2] / "tests"))  # What Megatron needs on the CPU is there.

Arrays = list[np.ndarray[Any, Any]]


class Numpy:
    """Holds a state that is made of the arrays."""

    def __init__(self, arrays: Arrays) -> None:
        self.state: Any = {f"w{number:05}": self.leaf(f"w{number}", each) for number, each in enumerate(arrays)}

    @staticmethod
    def join(store: str, run: str) -> Any:
        return shardline.Checkpointer(store, run, rank=0, world_size=1, launch="launch")

    def leaf(self, name: str, array: Any) -> Any:
        return array

    def restore(self, ckpt: Any) -> Any:
        ckpt.restore(self.state)

    def leaves(self) -> list[Any]:
        return list(self.state.values())


class Torch(Numpy):
    join: Any = shardline.torch.Checkpointer

    def leaf(self, name: str, array: Any) -> Any:
        return torch.from_numpy(array)


class Objects(Torch):
    """A module and its optimizer."""

    def __init__(self, arrays: Arrays) -> None:
        tensors = list(map(torch.from_numpy, arrays))
        self.model = torch.nn.ParameterList(tensors[::3])
        self.optimizer = torch.optim.Adam(self.model.parameters())
        for weight, mean, square in zip(self.model, tensors[1::3], tensors[2::3], strict=True):
            self.optimizer.state[weight] = {"step": torch.ones(()), "exp_avg": mean, "exp_avg_sq": square}
        self.state = {"model": self.model, "optimizer": self.optimizer}

    def leaves(self) -> list[Any]:
        states = ((weight.detach(), self.optimizer.state[weight]) for weight in self.model)
        return [each for weight, state in states for each in (weight, state["exp_avg"], state["exp_avg_sq"])]


class Wrapper(Objects):
    """The same two within an object of the program's, which is given copies."""

    def __init__(self, arrays: Arrays) -> None:
        super().__init__(arrays)
        self.state = {"app": self}

    def state_dict(self) -> Any:
        return dict(zip(("model", "optimizer"), get_state_dict(self.model, self.optimizer), strict=True))

    def load_state_dict(self, state: Any) -> None:
        set_state_dict(self.model, self.optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])


class _Backend:
    """DCP has no snapshots, and its `async_save` is the save."""

    def __init__(self, store: str, run: str) -> None:
        self._place = store, run

    def save(self, step: int, state: Any) -> None:
        future: Any = dcp.async_save(state, storage_writer=shardline.torch.StorageWriter(*self._place, step))
        self.wait = future.result

    def commit(self, step: int, state: Any) -> None:
        dcp.save(state, storage_writer=shardline.torch.StorageWriter(*self._place, step))

    def restore(self, state: Any) -> None:
        dcp.load(state, storage_reader=shardline.torch.StorageReader(*self._place))

    def close(self) -> None:
        """DCP closes no writer, and an open one would start its agent again."""
        job_of(*self._place).leave_all()
        presence.leave_all()


class Dcp(Torch):
    join = _Backend


class Jax(Numpy):
    @staticmethod
    def join(store: str, run: str) -> Any:
        from shardline.jax import Checkpointer

        return Checkpointer(store, run)

    def leaf(self, name: str, array: Any) -> Any:
        return sys.modules["jax"].device_put(array).block_until_ready()

    def restore(self, ckpt: Any) -> None:
        self.state = sys.modules["jax"].block_until_ready(ckpt.restore(self.state)[1])


class Megatron(Numpy):
    @staticmethod
    def join(store: str, run: str) -> Any:
        import trainers.megatron_gpt  # noqa: F401

        from shardline.megatron import Checkpointer

        return Checkpointer(store, run)

    def leaf(self, name: str, array: Any) -> Any:
        from megatron.core.dist_checkpointing import ShardedTensor

        return ShardedTensor.from_rank_offsets(name, torch.from_numpy(array))

    def restore(self, ckpt: Any) -> None:
        self.state = ckpt.load(self.state)


def arrays_of(step: int, mib: float, tensors: int) -> Arrays:
    """The n-th largest has 1/n of the largest one's rows, and each shape comes three times."""
    weights = 1 / np.random.default_rng(0).permutation(np.arange(1, tensors // 3 + 1))
    rows = np.ceil(weights / weights.sum() * mib * MIB / (3 * 4 * 61)).astype(int).repeat(3)
    generator = np.random.default_rng(step)
    return [generator.random((each, 61), np.float32) for each in rows]


def measure(kind: type[Numpy], store: str, arrays: Callable[[int], Arrays], runs: int) -> dict[str, list[float]]:
    ckpt, times, step = kind.join(store, kind.__name__), defaultdict(list), 0
    for _ in range(runs + 1):
        for call in filter(partial(hasattr, ckpt), ("save", "snapshot", "commit", "restore")):
            held, began = kind(arrays(step := step + 1)), time.perf_counter()
            save = held.restore(ckpt) if call == "restore" else getattr(ckpt, call)(step, held.state)
            times[call].append(1000 * (time.perf_counter() - began))
            ckpt.wait()
            if save and (outcome := save.wait()).status not in ("committed", "held"):
                raise SystemExit(f"{kind.__name__}: {outcome}")
        if not all(np.array_equal(*pair) for pair in zip(held.leaves(), arrays(step - 1), strict=True)):
            raise SystemExit(f"{kind.__name__} has restored other bytes than it saved.")
    ckpt.close()
    return {call: each[1:] for call, each in times.items()}


def main(mib: float = 1024, tensors: int = 900, runs: int = 3, only: list[str] | None = None) -> None:
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    for kind in (Numpy, Torch, Objects, Wrapper, Dcp, Jax, Megatron):
        if only and kind.__name__.lower() not in only:
            continue
        with TemporaryDirectory(prefix="shardline-") as folder, LocalStore(Path(folder)) as local:
            os.environ.update(local.env)
            try:
                times = measure(kind, local.store, partial(arrays_of, mib=mib, tensors=tensors), runs)
            finally:
                stop_agent(local.store, socket.gethostname())
        figures = (f"{call} {median(each):.1f} ({max(each):.1f})" for call, each in times.items())
        print(f"{kind.__name__}: {', '.join(figures)}", flush=True)


if __name__ == "__main__":
    typer.run(main)
