"""The `Checkpointer` for a loop that trains with a DeepSpeed engine."""

import contextlib
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Unpack, cast

import torch
from deepspeed import DeepSpeedEngine
from torch.utils.hooks import RemovableHandle

import shardline.torch
from shardline import InvalidInputError, Pinned, RestoreOptions, State
from shardline.adapter import Contents, items_of
from shardline.deepspeed.engine import EngineState
from shardline.deepspeed.older import is_older
from shardline.deepspeed.origins import with_masters_and_moments
from shardline.torch.masters import refresh_masters, refresh_partitions
from shardline.torch.modules import parameter_names
from shardline.torch.tensors import identity_of


class Checkpointer(shardline.torch.Checkpointer):
    """A `shardline.torch.Checkpointer` whose state may also have engines, at its top level.

        state = {"engine": engine, "data": position}
        with Checkpointer(store, "llama-400b") as ckpt:
            for step in range((ckpt.restore(state) or 0) + 1, end):
                train(engine)
                ckpt.snapshot(step, state)

    An engine stands for its module, optimizer, scheduler, loss scale and counts. Each rank saves its own partitions in
    place, and the job resumes on any world size and ZeRO stage.
    """

    _unsynchronized = frozenset[str]()

    def adapt(self, state: State, overlap: bool) -> State:
        engines = _engines_in(state)
        self._unsynchronized = frozenset(name for each in engines.values() for name in each.layers.unsynchronized())
        return super().adapt({**state, **{key: each.to_save(overlap) for key, each in engines.items()}}, overlap)

    def let_differ(self, names: frozenset[str], any_shape: frozenset[str] = frozenset()) -> None:
        """DeepSpeed lets buffers such as a batch norm's drift apart, and takes the first rank's for the model's."""
        super().let_differ(names | self._unsynchronized, any_shape)

    def prepare_fresh(self, state: State) -> None:
        super().prepare_fresh({**state, **{key: each.to_prepare() for key, each in _engines_in(state).items()}})

    def fill(self, pinned: Pinned, state: State, **options: Unpack[RestoreOptions]) -> None:
        engines = _engines_in(state, contents := pinned.contents(**options))
        options = with_masters_and_moments(
            options, contents, {f"{key}": each.layers.frozen() for key, each in engines.items()}
        )
        contents = pinned.contents(**options)
        filled = {**state, **{key: engine.to_fill(contents, pinned.reader) for key, engine in engines.items()}}
        modules = dict(_modules_in(state))
        split = [each for module in modules.values() for each in module.parameters() if _has_plain_partition(each)]
        ids = set(map(id, wholes := [] if engines or options.get("resize") else split))
        aside = {name for name, each in parameter_names(modules).items() if each in ids} if ids else set()
        pinned.reader = pinned.reader._replace(
            aside=aside.union(*(each.layers.read_aside() for each in engines.values()))
        )
        with _whole_weights(wholes):
            restored, of_engines = self._fill(pinned, filled, options), tuple(f"{key}." for key in engines)
            others = (each for name, each in restored.items() if not name.startswith(of_engines))
            with_masters = {identity_of(each) for key in engines for each in state[key].module.parameters()}
            weights = [each for each in others if identity_of(each) not in with_masters]
            refresh_partitions(split, weights)
            refresh_masters(weights)
        cast(dict[str, Any], state).update({key: value for key, value in filled.items() if key not in engines})
        for key, engine in engines.items():
            engine.load(filled[key], contents)

    def wait_before_step(self, optimizer: Any) -> RemovableHandle:
        """It also takes an engine."""
        is_engine = isinstance(optimizer, DeepSpeedEngine)
        return super().wait_before_step(optimizer.optimizer.optimizer if is_engine else optimizer)


def _modules_in(value: object, prefix: str = "") -> Iterator[tuple[str, torch.nn.Module]]:
    if isinstance(value, torch.nn.Module) and not isinstance(value, DeepSpeedEngine):
        yield prefix[:-1], value
    for key, item in items_of(value) if isinstance(value, Mapping | list) else ():
        yield from _modules_in(item, f"{prefix}{key}.")


def _has_plain_partition(weight: Any) -> bool:
    """One that stage 3 has quantized or put on NVMe cannot be written to. It stays empty, so the restore raises."""
    if (partition := getattr(weight, "ds_tensor", None)) is None:
        return False
    return partition.final_location != "nvme" and not hasattr(partition, "ds_quant_scale")


@contextlib.contextmanager
def _whole_weights(weights: Iterable[Any]) -> Iterator[None]:
    """Stage 3 leaves a large weight empty. Give each room in the host's memory, from which its partition is taken."""
    emptied = {each: each.data for each in weights if not each.numel()}
    try:
        for each in emptied:
            each.data = torch.empty(each.ds_shape, dtype=each.dtype, device="cpu")
        yield
    finally:
        for each, data in emptied.items():
            each.data = data


def _engines_in(state: State, saved: Contents | None = None) -> dict[str, EngineState]:
    if not isinstance(state, Mapping):
        raise InvalidInputError(
            f"The state must be a dict, such as {{'engine': engine}}, not a {type(state).__name__}."
        )
    for key, value in state.items():
        _refuse_engines_within(f"{key}", value)
    keys = sorted((key for key, value in state.items() if isinstance(value, DeepSpeedEngine)), key=str)
    return {key: EngineState(f"{key}", state[key], saved is not None and is_older(f"{key}", saved)) for key in keys}


def _refuse_engines_within(name: str, value: object) -> None:
    """One would be taken for a module, and saved without its optimizer."""
    for key, item in items_of(value) if isinstance(value, Mapping | list) else ():
        if isinstance(item, DeepSpeedEngine):
            raise InvalidInputError(f"'{name}.{key}' is a DeepSpeed engine, which must be at the state's top level.")
        _refuse_engines_within(f"{name}.{key}", item)
