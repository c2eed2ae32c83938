"""One rank of a `MegatronJob`."""

import contextlib
import gc
import logging
import logging.handlers
import sys
import traceback
from dataclasses import replace
from datetime import timedelta
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any
from unittest import mock

from trainers.megatron_gpt import Gpt, Options

# isort: split
import standin_engine
import torch
import torch.distributed as dist
from megatron.core import dist_checkpointing
from megatron.core.dist_checkpointing.dict_utils import nested_values
from megatron.core.dist_checkpointing.mapping import ShardedObject
from one_gloo_thread import use_one_gloo_thread

from shardline import PerRank, Save
from shardline.megatron import Checkpointer


class Rank:
    gpt: Gpt
    ckpt: Checkpointer
    last_save: Save

    def __init__(self) -> None:
        self._log = logging.handlers.BufferingHandler(1000)
        self._log.setLevel(logging.WARNING)
        logging.getLogger("shardline").addHandler(self._log)

    def build(self, **options: Any) -> None:
        self.gpt = Gpt(Options(**options))

    def join(self, store: str, run: str, hosts: list[str], **options: Any) -> None:
        if hasattr(self, "ckpt"):
            self.ckpt.close()
        host = hosts[dist.get_rank() * len(hosts) // dist.get_world_size()]
        self.ckpt = Checkpointer(store, run, host=host, **options)

    def train(self, step: int) -> float:
        loss = self.gpt.backward(step)
        if hasattr(self, "ckpt"):
            self.ckpt.wait_staged()
        self.gpt.optimizer.step()
        return loss

    def begin(self, verb: str, step: int, overlap: bool = False) -> None:
        self.last_save = getattr(self.ckpt, verb)(step, self._state(step), overlap=overlap)

    def status(self) -> str:
        return self.last_save.wait().status

    def commit(self, step: int) -> None:
        self.ckpt.commit(step, self._state(step), generation=1)

    def load(self, without: tuple[str, ...] = (), step: Any = None) -> int | None:
        whole = self._state(0, is_loading="optimizer" not in without)
        state = {key: value for key, value in whole.items() if key not in without}
        if (loaded := self.ckpt.load(state, step)) is None:
            return None
        assert vars(loaded["args"]) == vars(self.gpt.arguments()) | {"rank": 0}
        assert self.ckpt.load({}, step)["args"] == loaded["args"]  # type: ignore[index]
        self.gpt.take({key: value for key, value in loaded.items() if key not in without})
        return int(loaded["iteration"])

    def load_with_broadcast(self) -> int:
        """Return the bytes that have come from other ranks."""
        with mock.patch.object(dist, "batch_isend_irecv", wraps=dist.batch_isend_irecv) as exchange:
            self.gpt.take(self.ckpt.load(self._state(0, is_loading=True), broadcast=True) or {})
        return sum(each.tensor.nbytes for call in exchange.mock_calls for each in call.args[0] if each.op is dist.irecv)

    def load_with_cast(self) -> None:
        self.gpt.take(self.ckpt.load(self._state(0, is_loading=True), cast=True) or {})

    def commit_with(self, step: int, entries: list[dict[str, Any]]) -> str | None:
        """Return why it has failed."""
        return self.ckpt.save(step, self._state(step) | entries[dist.get_rank()]).wait().reason or None

    def load_unsharded(self, key: str) -> Any:
        return (self.ckpt.load({}) or {})[key]

    def carry_extra_state(self, step: int, trap: Path | None, is_checked: bool = True) -> str:
        """Save and load the extra state of a stand-in for Transformer Engine, and give it to a fresh layer."""

        def state_of(layer: standin_engine.Linear) -> dict[str, Any]:
            key, data = "layer._extra_state", layer.get_extra_state()
            return {"model": {key: ShardedObject(key, data, (1,), (0,), replica_id=dist.get_rank())}}

        with standin_engine.imported():
            saved = standin_engine.Touch(trap) if trap else standin_engine.fp8_state()
            state = state_of(standin_engine.Linear(standin_engine.packed(saved)))
            with contextlib.nullcontext() if is_checked else standin_engine.hidden():
                self.ckpt.commit(step, state)
            loaded = self.ckpt.load(state_of(fresh := standin_engine.Linear())) or {}
            fresh.set_extra_state(loaded["model"]["layer._extra_state"])
        return repr(fresh.loaded)

    def load_per_rank(self, key: str) -> Any:
        return (self.ckpt.load({key: PerRank(None)}) or {})[key].value

    def save_with_megatron(self, folder: str, step: int, sharding: str) -> None:
        dist_checkpointing.save(self.gpt.state(step, stock={"distrib_optim_sharding_type": sharding}), folder)

    def is_unsharded_as_with_megatron(self, folder: str, key: str) -> bool:
        ours, theirs = self.load_unsharded(key), dist_checkpointing.load_common_state_dict(folder)[key]
        return bool(ours["optimizer"] == theirs["optimizer"] if key == "optimizer" else ours == theirs)

    def load_weights_behind_a_freeze(self) -> None:
        gc.freeze()
        try:
            self.load(without=("optimizer",))
        finally:
            gc.unfreeze()

    def reload_main_parameters(self) -> None:
        self.gpt.optimizer.reload_model_params()

    def digest(self) -> str:
        return self.gpt.digest()

    def warnings(self) -> list[str]:
        messages = [record.getMessage() for record in self._log.buffer]
        self._log.flush()
        return messages

    def embeddings(self) -> list[Any]:
        """The whole embedding's weights, main copy and moments, as Megatron itself gathers them. It needs DP alone."""
        state = self.gpt.state(stock={"distrib_optim_sharding_type": "fully_reshardable"})
        items = [item for item in nested_values(state) if getattr(item, "key", "").endswith("word_embeddings.weight")]
        return [item.data.detach().float().numpy() for item in sorted(items, key=lambda item: item.key)]

    def count_collectives_in_save(self, step: int) -> int:
        state = self._state(step)
        with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]) as profile:
            self.last_save = self.ckpt.save(step, state)
        return sum(event.name.startswith("c10d::") for event in profile.events() or [])

    def staged_bytes(self) -> int:
        plan = self.ckpt._stager._copy_plan
        assert plan
        return plan.size

    def save_unsupported(self, what: str) -> None:
        state = self._state(1)
        name = "decoder.layers.0.mlp.linear_fc1.weight"
        factory, config = state["model"][name], self.gpt.optimizer.config
        if what == "gathered":
            state = self.gpt.state(1, stock={"distrib_optim_sharding_type": "dp_reshardable"})
        elif what == "absent parameter":
            del state["model"][name]
        elif what == "copying factory":
            state["model"][name] = replace(
                factory, build_fn=lambda key, data, *others: factory.build_fn(key, data.clone(), *others)
            )
        elif what != "fresh":
            setattr(config, what, True)
        try:
            self.ckpt.prepare(state)
        finally:
            setattr(config, what, False)

    def _state(self, step: int, is_loading: bool = False) -> dict[str, Any]:
        stock: Any = None if self.gpt.options.distributed_optimizer else {}
        return self.gpt.state(step, stock=stock, is_loading=is_loading)


def main(pipe: Connection, folder: str, rank: int, world_size: int) -> None:
    use_one_gloo_thread()
    dist.init_process_group("gloo", f"file://{folder}/group", timedelta(seconds=100), world_size, rank)
    this = Rank()
    while True:
        method, arguments, options = pipe.recv()
        try:
            result = getattr(this, method)(*arguments, **options)
        except Exception as error:
            result = RuntimeError(f"{type(error).__name__}: {error}")
            result.add_note(traceback.format_exc())
        pipe.send(result)


if __name__ == "__main__":  # Megatron's own save starts a process, which imports this file.
    main(Connection(int(sys.argv[1])), sys.argv[2], int(sys.argv[3]), int(sys.argv[4]))
