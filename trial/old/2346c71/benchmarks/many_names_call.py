"""How long an overlapped save or snapshot blocks one rank that has the 14,400 names of torchtitan's 405B model.

    python benchmarks/many_names_call.py
    python benchmarks/many_names_call.py --form torchtitan --verb save --steps 300

Each tensor has 64 KiB, which is enough that only few are cloned. Every step has a new learning rate, new
bytes and new dicts. The time that the trainer's own `state_dict()` takes is left out, and so are the first calls.
The exit status is 1 if a form's mean is over 30 ms, or if its calls add a full garbage collection. On a busy machine,
`--by-cpu` judges by the CPU time of the trainer's thread instead.
"""

import argparse
import gc
import os
import secrets
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Shard

import shardline
import shardline.torch
from shardline.local import LocalStore

LIMIT_MS, WARM_UP_STEPS = 30, 4
LAYERS, WEIGHTS_PER_LAYER, SHAPE = 126, 7, (128, 128)
PARAMETERS = LAYERS * WEIGHTS_PER_LAYER + 3


def clocks() -> np.ndarray[Any, Any]:
    return np.array([time.perf_counter(), time.thread_time()])


class Timed:
    """Adds up the time in the trainer's own `state_dict()`."""

    def __init__(self) -> None:
        self.seconds = np.zeros(2)

    def __call__(self, function: Any) -> Any:
        def timed() -> Any:
            started, result = clocks(), function()
            self.seconds += clocks() - started
            return result

        return timed


class Wrapper:
    """Like torchtitan's wrappers, it hides whose tensors it has."""

    def __init__(self, state_dict: Any) -> None:
        self.state_dict, self.load_state_dict = state_dict, None


class TorchTrainer:
    def __init__(self, timed: Timed, is_detached_anew: bool) -> None:
        mesh = init_device_mesh("cpu", (1,))
        weights = [nn.Parameter(DTensor.from_local(torch.zeros(SHAPE), mesh, [Shard(0)])) for _ in range(PARAMETERS)]
        self.model = nn.Sequential(*(nn.ParameterDict({"weight": weight}) for weight in weights))
        for weight in weights:
            weight.grad = torch.ones_like(weight)
        self.optimizer = torch.optim.AdamW(self.model.named_parameters(), foreach=True)
        self.optimizer.param_groups[0]["initial_lr"] = 1e-3
        self.optimizer.step()
        # Torchtitan saves its fused attention weight as copies, which belong to no module.
        self._copies = {f"{n}.{key}": torch.ones_like(weights[0]) for n in range(LAYERS) for key in "kv"}
        self._cached = None if is_detached_anew else self.model.state_dict()
        self._timed = timed

    def train(self, step: int) -> None:
        self.optimizer.param_groups[0]["lr"] = 1e-3 / (step + 1)
        self.optimizer.step()

    def state(self, step: int) -> Any:
        model, optimizer = Wrapper(self._timed(self._model_state)), Wrapper(self._timed(self._optimizer_state))
        return {"model": model, "optimizer": optimizer, "step": step}

    def _model_state(self) -> dict[str, Any]:
        return (self._cached or self.model.state_dict()) | self._copies

    def _optimizer_state(self) -> dict[str, Any]:
        state = self.optimizer.state_dict()
        group, flat = state["param_groups"][0], dict[str, Any]()
        for number, name in enumerate(group["param_names"]):
            flat |= {f"state.layers.{name}.{key}": value for key, value in state["state"][number].items()}
        for name in group["param_names"]:
            flat |= {f"param_groups.layers.{name}.{key}": group[key] for key in group if not key.startswith("param")}
        return flat


class NumPyTrainer:
    def __init__(self) -> None:
        self._weights, self._steps = np.zeros((3 * PARAMETERS + 2 * LAYERS, *SHAPE), "f4"), np.zeros(PARAMETERS)
        self._options = torch.optim.AdamW([torch.ones(1)]).defaults | {"initial_lr": 1e-3}
        self._shards = [shardline.Shard(weight, SHAPE, (0, 0)) for weight in self._weights]

    def train(self, step: int) -> None:
        self._weights += 1
        self._steps += 1
        self._options["lr"] = 1e-3 / (step + 1)

    def state(self, step: int) -> Any:
        state: Any = {f"layers.{n}.weight": shard for n, shard in enumerate(self._shards)}
        for n in range(PARAMETERS):
            state[f"optimizer.state.layers.{n}.step"] = self._steps[n, ...]
            state |= {f"optimizer.param_groups.layers.{n}.{key}": value for key, value in self._options.items()}
        return state


def measure(trainer: Any, timed: Timed, call: Any, steps: range) -> tuple[np.ndarray[Any, Any], int]:
    """Return the wall and CPU time of each call in ms, and the number of full garbage collections."""
    rows = np.zeros((len(steps), 2))
    gc.collect()
    collections = gc.get_stats()[2]["collections"]
    for row, step in zip(rows, steps, strict=True):
        trainer.train(step)
        state = trainer.state(step)
        started = clocks() - timed.seconds
        handle = call(step, state, overlap=True)
        row[:] = 1000 * (clocks() - timed.seconds - started)
        if handle:  # A call that is skipped costs less, so none may be.
            assert (outcome := handle.wait(120)).status in ("committed", "held"), outcome
    return rows, gc.get_stats()[2]["collections"] - collections


def only_take_state_dicts(step: int, state: Any, overlap: bool) -> None:
    _ = [each.state_dict() for each in state.values() if isinstance(each, Wrapper)]


def is_within_limits(form: str, store: str, options: argparse.Namespace) -> bool:
    timed = Timed()
    trainer = NumPyTrainer() if form == "numpy" else TorchTrainer(timed, form == "detached")
    kind = shardline.Checkpointer if form == "numpy" else shardline.torch.Checkpointer
    with kind(store, secrets.token_hex(8), rank=0, world_size=1, launch="first") as ckpt:
        call, steps = getattr(ckpt, options.verb), range(WARM_UP_STEPS, WARM_UP_STEPS + options.steps)
        measure(trainer, timed, call, range(WARM_UP_STEPS))
        _, collections_without = measure(trainer, timed, only_take_state_dicts, steps)
        rows, collections = measure(trainer, timed, call, steps)
    mean, worst, added = rows.mean(axis=0), rows.max(axis=0), collections - collections_without
    print(
        f"{form:10} {options.verb} blocks for a mean of {mean[0]:.1f} ms, worst {worst[0]:.1f}; "
        f"CPU mean {mean[1]:.1f} ms, worst {worst[1]:.1f}; "
        f"full collections {collections}, and {collections_without} with no calls"
    )
    return bool(mean[int(options.by_cpu)] <= LIMIT_MS and added <= 0)


def main() -> None:
    forms = ["torchtitan", "detached", "numpy"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--form", choices=forms, help="`detached` gives new DTensors for the weights at each call")
    parser.add_argument("--verb", choices=["snapshot", "save"], default="snapshot")
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--by-cpu", action="store_true")
    options = parser.parse_args()
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as folder, LocalStore(Path(folder, "store"), nodes=3) as local:
        os.environ.update(local.env, SHARDLINE_AGENT_IDLE_SECONDS="2", SHARDLINE_LOG_DIR=folder)
        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        dist.init_process_group("gloo", f"file://{folder}/group", world_size=1, rank=0)
        passed = [is_within_limits(form, local.store, options) for form in ([options.form] if options.form else forms)]
        dist.destroy_process_group()
    sys.exit(0 if all(passed) else f"Missed: a mean of {LIMIT_MS} ms, with no added full collection.")


if __name__ == "__main__":
    main()
