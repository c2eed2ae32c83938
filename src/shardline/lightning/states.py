"""Turns Lightning's checkpoint into a state and back.

A step has the weights as "model", the optimizers as "optimizers", each rank's place in its data as "loaders" and
"order", and all else as "rest". That is a tuple, and so one value, so a restore need not know the keys of Lightning's
loops and callbacks.
"""

import contextlib
import copy
import glob
import re
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from functools import partial
from typing import Any

import torch
from lightning.fabric.utilities import move_data_to_device
from torch.nn.parameter import is_lazy
from torch.utils._pytree import tree_map_only
from torchmetrics import Metric

from shardline import InvalidInputError, PerRank, Pinned, State, UnavailableError
from shardline.lightning.batches import ORDER, common_order, on_another_world_size
from shardline.lightning.keys import KEYS, Keys
from shardline.lightning.optimizer_states import read_state, with_changes
from shardline.torch import Checkpointer, modules
from shardline.torch.copies import Copies
from shardline.torch.modules import parameter_names, unwrapped_state
from shardline.torch.tensors import dtype_named

_DATA_RANKS = "shardline_data_ranks"


class _Weights(torch.nn.Module):
    """Has a module's parameters and wrappers, which decide the saved names, but saves and loads only `entries`."""

    def __init__(self, module: torch.nn.Module, entries: Any) -> None:
        super().__init__()
        self._modules, self._parameters, self.entries = module._modules, module._parameters, entries

    def state_dict(self, *_: Any, **__: Any) -> Any:
        return self.entries

    def load_state_dict(self, state_dict: Any, *_: Any, **__: Any) -> Any:
        self.entries = state_dict

    def __setattr__(self, name: str, value: Any) -> None:
        """Torch would refuse a name that one of the module's layers has."""
        vars(self)[name] = value


def key_of_weights(checkpoint: dict[str, Any]) -> str:
    """`WeightAveraging` moves the model's own weights aside."""
    return "current_model_state" if "current_model_state" in checkpoint else "state_dict"


def state_of(checkpoint: dict[str, Any], module: torch.nn.Module, optimizers: list[Any], is_in_place: bool) -> State:
    """A load that `is_in_place` precedes the hooks, so the step must then have the weights under the module's keys."""
    rest: dict[str, Any] = checkpoint | {(key := key_of_weights(checkpoint)): {}}
    keys = Keys.of(module, entries := checkpoint.get(key, {}))
    if is_in_place:
        saved = dict(
            zip(
                (keys.moved.get(each, each) for each in unwrapped_state("model", module, entries)), entries, strict=True
            )
        )
        names = unwrapped_state("model", module, own := modules.state_of(module)).keys()
        added, dropped = [saved[each] for each in saved if each not in names], names - saved.keys()
        if added or (dropped and module.strict_loading):
            rest[key] = {} if dropped else {each: entries[each] for each in added}
            keys, entries = Keys(are_unhooked=True), own
    rest[KEYS], rest[_DATA_RANKS] = asdict(keys), _data_ranks_of(module)
    state: dict[str, Any] = {"model": _Weights(module, _with_rank_0_s_lists(module, entries)), "rest": (rest,)}
    if optimizers:
        state["optimizers"] = list(optimizers)
    if loaders := checkpoint["loops"]["fit_loop"]["state_dict"].pop("combined_loader", None):
        rest["has_loaders"], state["loaders"] = True, PerRank(loaders)
    if ORDER in rest:
        state["order"] = PerRank(rest.pop(ORDER))
    return state


def _data_ranks_of(module: Any) -> int:
    """Among how many ranks the data is dealt out. Those of one tensor-parallel group read the same."""
    return int(module.trainer.strategy.distributed_sampler_kwargs["num_replicas"])


def _with_rank_0_s_lists(module: Any, entries: Any) -> Any:
    """A metric's list may have another length and other shapes on each rank, which copies of an entry must not."""
    if lists := {key: each for key, each in entries.items() if isinstance(each, list)}:
        metrics = {path for path, each in module.named_modules(remove_duplicate=False) if isinstance(each, Metric)}
        if lists := {key: each for key, each in lists.items() if key.rpartition(".")[0] in metrics}:
            entries = copy.copy(entries)
            entries.update(module.trainer.strategy.broadcast(move_data_to_device(lists, "cpu")))
    return entries


def unsynchronized(module: torch.nn.Module, may_thaw: bool) -> list[str]:
    """Return patterns for what no strategy keeps equal on all ranks, and Lightning saves from the first.

    Those are buffers, metrics' states, and under DDP any parameter that is thawed after the start.
    """
    parameters = {id(each): each for each in module.parameters()}
    names = parameter_names({"model": module}).items()
    equal = {name for name, each in names if parameters[each].requires_grad or not may_thaw}
    saved = (f"model.{key}" for key in unwrapped_state("model", module, module.state_dict()))
    moments = [f"optimizers.*.state.{glob.escape(name)}.*" for name, _ in names if name not in equal]
    return [glob.escape(name) for name in saved if name not in equal] + moments


@contextlib.contextmanager
def _with_method(owner: Any, name: str, method: Any) -> Iterator[None]:
    own = {key: each for key, each in vars(owner).items() if key == name}
    vars(owner)[name] = method
    try:
        yield
    finally:
        vars(owner).pop(name, None)
        vars(owner).update(own)


def _as_strict_as_it_asks(module: Any) -> contextlib.AbstractContextManager[None]:
    """A restore loads a module's whole `state_dict()` strictly, but that may leave out a part, such as a frozen one."""
    if module.strict_loading:
        return contextlib.nullcontext()
    return _with_method(module, "load_state_dict", partial(module.load_state_dict, strict=False))


def _giving_copies(optimizer: Any) -> contextlib.AbstractContextManager[None]:
    """Have the restore fill copies, as a file has, since a fresh state may share memory with any of the program's.

    Only the first `state_dict()` gives them. The optimizer's loading code may ask for its own tensors.
    """
    if getattr(optimizer.state_dict, "__qualname__", "") == "ZeroRedundancyOptimizer.state_dict":
        optimizer = optimizer.state_dict.__self__.optim
    own = optimizer.state_dict

    def state_dict() -> Any:
        vars(optimizer)["state_dict"], copies = own, Copies()
        return tree_map_only(torch.Tensor, lambda each: copies.of("state", each, "optimizers"), own())

    return _with_method(optimizer, "state_dict", state_dict)


@dataclass
class Step:
    """A step that is being loaded. All ranks call its methods, each of which is one restore."""

    ckpt: Checkpointer
    number: int
    is_held: bool = False
    is_aside: bool = False
    """Whether the job only looks at an earlier step, and so does not go back to it."""
    keys: Keys = field(default_factory=Keys)
    """`rest` reads them."""

    def rest(self, module: Any) -> dict[str, Any]:
        """Return Lightning's checkpoint without the weights and the optimizers."""
        state: dict[str, Any] = {"rest": ({},)}
        loaders, order = PerRank(None, merge=on_another_world_size), PerRank(None, merge=common_order)

        def fill(pinned: Pinned) -> None:
            places = {name: each for name, each in (("loaders", loaders), ("order", order)) if name in pinned.values}
            loaders.always_merge = order.always_merge = False
            state.update(places)
            self.ckpt.fill(pinned, state)
            now = _data_ranks_of(module)
            if state["rest"][0].pop(_DATA_RANKS, now) != now and pinned.world_size == pinned.reader.world_size:
                loaders.always_merge = order.always_merge = True  # On another mesh, the ranks have other roles.
                self.ckpt.fill(pinned, places)

        self._restore_with(fill)
        (checkpoint,) = state["rest"]
        if loaders.value:
            checkpoint["loops"]["fit_loop"]["state_dict"]["combined_loader"] = loaders.value
        if order.value:
            checkpoint[ORDER] = order.value
        self.keys = Keys(**checkpoint.pop(KEYS, {}))
        return dict(checkpoint)

    def weights(self, module: torch.nn.Module) -> Any:
        """Return the weights under the module's keys, in the host's memory. The module stays as it is."""
        weights, own = _Weights(module, None), module.state_dict()

        def fill(pinned: Pinned) -> None:
            weights.entries = copy.copy(own)
            for (key, value), name in zip(own.items(), unwrapped_state("model", module, own), strict=True):
                saved = pinned.tensors.get(f"model.{name}")
                if saved and torch.is_tensor(value) and not is_lazy(value) and value.shape == saved.shape:
                    weights.entries[key] = torch.empty_like(
                        value, dtype=dtype_named(str(saved.dtype), name), device="cpu"
                    )
                else:
                    del weights.entries[key]  # The restore makes whatever else was saved.
            self.ckpt.fill(pinned, {"model": weights})

        self._restore_with(fill)
        return weights.entries

    def optimizer_state(self, number: int, changes: dict[str, Any]) -> dict[str, Any]:
        """Return it whole, as a file has it. A rank may call this by itself."""

        def read(pinned: Pinned) -> dict[str, Any]:
            self._require_same(pinned.step)
            return with_changes(changes, read_state(pinned, f"optimizers.{number}"))

        return self.ckpt.read_alone(read, "held" if self.is_held else self.number)

    def fill_optimizers(self, module: torch.nn.Module, optimizers: dict[int, Any]) -> None:
        """Their states go by the names of the module's parameters, which must not be filled a second time."""
        state = {f"optimizers.{number}": each for number, each in optimizers.items()}
        names = {name.removeprefix("model.") for name in parameter_names({"model": module})}
        pruned = Keys(moved={f"{name}_orig": name for name in names if f"{name}_orig" not in names})

        def rename(name: str) -> str:
            """Torch's pruning renames a parameter, and a resumed job has not been pruned yet."""
            if not re.match(r"optimizers\.\d+\.state\.model\.", name):
                return name
            return pruned.own_name(self.keys.own_name(name)).replace(".model.", ".names.", 1)

        self._restore(state | {"names": _Weights(module, OrderedDict())}, [*optimizers.values()], rename=rename)

    def fill_in_place(self, checkpoint: dict[str, Any], module: Any, optimizers: list[Any]) -> set[str]:
        """Fill a sharded model and its optimizers, and return the names that the step lacks.

        No rank is a stage of a pipeline, so each needs all saved layers.
        """
        state = {"model": module} | ({"optimizers": list(optimizers)} if optimizers else {})
        missing, rename = "raise" if module.strict_loading else "skip", self.keys.own_name if self.keys.moved else None
        with _as_strict_as_it_asks(module):
            pinned = self._restore(state, optimizers, missing=missing, unexpected="report", cast=True, rename=rename)
        spare = [name for name in pinned.report.unexpected if name.partition(".")[0] in state]
        if spare and module.strict_loading:
            raise InvalidInputError(
                f"Step {self.number} has {spare[0]!r} and {len(spare) - 1} more, for which this job has no place. "
                "Set the module's `strict_loading` to False to do without them."
            )
        if "current_model_state" in checkpoint:
            checkpoint["current_model_state"] = copy.deepcopy(module.state_dict())
            module.load_state_dict(checkpoint["state_dict"], strict=module.strict_loading)
        return set(pinned.report.missing)

    def _restore(self, state: State, optimizers: list[Any], **options: Any) -> Pinned:
        def fill(pinned: Pinned) -> None:
            with contextlib.ExitStack() as stack:
                for each in optimizers:
                    stack.enter_context(_giving_copies(each))
                self.ckpt.fill(pinned, state, **options)

        return self._restore_with(fill)

    def _restore_with(self, fill: Any) -> Pinned:
        """To name a snapshot's step would wait for its commit."""
        filled: list[Pinned] = []

        def read(pinned: Pinned) -> int:
            fill(pinned)
            filled.append(pinned)
            return pinned.step

        if self.is_aside:
            step = self.ckpt.peek_with(read, self.number)
        else:
            step = self.ckpt.restore_with(read, "held" if self.is_held else self.number)
        self._require_same(step)
        return filled[-1]

    def _require_same(self, step: int | None) -> None:
        if step != self.number:
            raise UnavailableError(f"Step {self.number} was lost or replaced while the job resumed. Start it again.")
