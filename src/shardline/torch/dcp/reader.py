"""The backend of `dcp.load`. DCP says which boxes each rank wants, and Shardline picks one step and fills them."""

import contextlib
import logging
import os
import secrets
import time
from collections import defaultdict
from collections.abc import Container
from dataclasses import replace
from functools import cached_property, partial
from typing import Any, Literal, cast

import numpy as np
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.default_planner import _EmptyStateDictLoadPlanner
from torch.distributed.checkpoint.planner import LoadItemType
from torch.futures import Future

from shardline import Admin, Checkpointer, InvalidInputError, NotFoundError, Shard, ShardlineError, UnavailableError
from shardline.adapter import (
    PER_RANK,
    Contents,
    StoreAddress,
    Tensor,
    Tree,
    Unreadable,
    check_run_name,
    check_store,
    gains_keys,
    is_hidden,
    is_outline,
    keep_from_saves,
    numpy_dtype,
    renamed,
    require_saved_keys,
)
from shardline.torch.by_name import optimizer_of_group
from shardline.torch.dcp import presence
from shardline.torch.dcp.backend import done, refuse_checkpoint_id, seated
from shardline.torch.dcp.endings import Load, frame_of
from shardline.torch.dcp.launches import RankInfo
from shardline.torch.dcp.paths import LaterPaths, paths_in
from shardline.torch.dcp.places import refuse_misplaced
from shardline.torch.dcp.targets import (
    branches_of,
    entries_to_load,
    has_arrays,
    items_under,
    load_value,
    nest_anew,
    warn_of_unasked,
)
from shardline.torch.extra_state import (
    is_extra_state,
    is_no_pickle,
    require_safe_extra_state,
)
from shardline.torch.insides import check_release_for_dcp
from shardline.torch.loaders import let_loaders_be_asked
from shardline.torch.modules import renames
from shardline.torch.optimizers import refuse_fresh_optimizer, refuse_reordered_groups
from shardline.torch.tensors import data_of, dtype_named
from shardline.torch.values import from_plain

log = logging.getLogger("shardline")

_LISTING_SECONDS = 30.0


class _PlannedLoad(Checkpointer):
    planned_by: tuple[int, int] | None = None
    """The checkpoint by which DCP's coordinator has planned."""

    def choice_of_rank_0(self, own: tuple[int, int]) -> tuple[int, int] | None:
        return self.planned_by


class StorageReader(dcp.StorageReader):
    """Pass this as the `storage_reader` of `dcp.load`. It loads `step`, or else the latest, and then sets `step`.

    `step` may also be "held" or "sound", as for `Checkpointer.restore`.
    """

    def __init__(
        self, store: StoreAddress, run: str, step: int | Literal["held", "sound"] | None = None, **options: Any
    ) -> None:
        check_release_for_dcp()
        if options.get("start_from") is not None:
            raise InvalidInputError(
                "A StorageReader only reads, so it cannot have the store keep the step in `start_from`. Restore with "
                "`shardline.torch.Checkpointer`, or `shardline keep` that step and load it from its own run."
            )
        self.step = step
        self._store, self._run, self._asked_step = check_store(store), check_run_name(run), step
        self.load_id = secrets.token_hex(16)
        self._options = options
        self._failure: ShardlineError | None = None

    def read_metadata(self) -> dcp.Metadata:
        """A load swallows what this raises, and in some releases even the message. So there the next hook raises it."""
        self._failure = None
        try:
            return self._metadata()
        except ShardlineError as error:
            if not frame_of("_load_state_dict"):
                raise
            self._failure = error
            return dcp.Metadata({}, {})

    def _metadata(self) -> dcp.Metadata:
        """Ranks may see different steps here, so this is only for planning. `read_data` picks one step for all."""
        let_loaders_be_asked()
        found, tensors = self._list()
        self._planned_by = found
        self._planned_names = {tensor.name for tensor in tensors}
        tensors = [
            each for each in tensors if not (each.dtype == PER_RANK or is_outline(each.name) or is_hidden(each.name))
        ]
        to_load = entries_to_load()
        of_modules = (name for name, value in to_load if isinstance(value, torch.Tensor) or is_extra_state(name))
        self._rename = renames(of_modules, Contents.of({each.name: each for each in tensors}))
        tensors = [Tensor(renamed(self._rename, each.name), each.dtype, each.shape) for each in tensors]
        self._saved = {each.name: each for each in tensors}
        described = _Entries((name, _describe(tensor)) for name, tensor in self._saved.items())
        self._lists: dict[str, dict[str, list[int]]] = {}
        """For each list that DCP asks for whole, the names under which its items were saved, with their positions."""
        for name, value in (entry for entry in to_load if has_arrays(entry[1])):
            if isinstance(value, list) and name not in self._saved and (items := items_under(name, self._saved)):
                self._lists[name] = items
            if name in self._lists or (name in self._saved and isinstance(value, np.ndarray)):
                described[name] = dcp.BytesStorageMetadata()
        paths: Any = {name: _path_of(name, described.keys()) for name in described}
        if not frame_of("_load_state_dict"):
            paths = LaterPaths(partial(self._saved_paths, found.step, paths))
        name = f"{self._run}/{found.step}"
        meta = dcp.metadata.StorageMeta(checkpoint_id=name, save_id=f"{name}/{found.epoch}", load_id=self.load_id)
        return dcp.Metadata(described, paths, storage_meta=meta)

    def set_up_storage_reader(self, metadata: dcp.Metadata, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        if self._failure:
            raise self._failure

    def prepare_local_plan(self, plan: dcp.LoadPlan) -> dcp.LoadPlan:
        return plan

    def prepare_global_plan(self, plans: list[dcp.LoadPlan]) -> list[dcp.LoadPlan]:
        asked = {item.storage_index.fqn for plan in plans for item in plan.items}
        warn_of_unasked(self._saved.keys() - asked.union(*self._lists.values()))
        choice = self._planned_by.step, self._planned_by.serial
        return [replace(plan, storage_data=(plan.storage_data, choice)) for plan in seated(plans, secrets.token_hex(8))]

    def read_data(self, plan: dcp.LoadPlan, planner: dcp.LoadPlanner) -> Future[None]:
        rank_info, choice = plan.storage_data
        this_load = Load(self._store, self._run)
        with _PlannedLoad(
            self._store, self._run, read_only=True, **rank_info._asdict(), **self._options
        ) as checkpointer:
            checkpointer.planned_by = choice
            refuse_misplaced(planner)
            branches = list(branches_of("", getattr(planner, "original_state_dict", {})))
            for name, branch in branches:
                refuse_fresh_optimizer(name, branch, self._saved)
                if gains_keys(branch):
                    require_saved_keys(name, branch, self._saved.values())
            state: dict[str, Any] = defaultdict(list)
            tensors = [self._aim(item, planner, state) for item in plan.items if item.type == LoadItemType.TENSOR]
            values = [item for item in plan.items if item.type == LoadItemType.BYTE_IO]
            for name in (item.storage_index.fqn for item in values):
                state.update((each, self._room_for_value(each)) for each in self._lists.get(name, [name]))
            with checkpointer.pin(self._asked_step) as pinned:  # it counts as a restore only if nothing raises
                if pinned is None:
                    raise NotFoundError(f"Run {self._run!r} has no checkpoint any more.")
                if (pinned.listed_step, pinned.committed_at) != (self._planned_by.step, self._planned_by.committed_at):
                    self._refuse_unplanned({*pinned.tensors, *pinned.values}, pinned.step, planner, branches)
                own = pinned.saved(pinned.contents(rename=self._rename), state).own_values if values else {}
                targets = [data for *_, data in tensors]
                with pinned.filling(targets):
                    if load := frame_of("load"):  # It calls the objects' `load_state_dict` after this has returned.
                        keep_from_saves(load, targets)
                    pinned.fill_from_any_copy(state, {}, rename=self._rename)  # DCP refuses no value that differed.
                    state.update((name, own[name]) for name in state.keys() & own if type(own[name]) is not Unreadable)
                    for name, branch in branches:
                        refuse_reordered_groups(name, branch, state)
                    for item, target, filled, _ in tensors:
                        if filled is not target:
                            target.copy_(filled)
                        if isinstance(planner, _EmptyStateDictLoadPlanner) or not is_no_pickle(target):
                            require_safe_extra_state(item.dest_index.fqn, target)
                        planner.commit_tensor(item, target)
                    if isinstance(planner, _EmptyStateDictLoadPlanner) and planner.flatten_state_dict:
                        nest_anew(planner, paths_in(Tree.joined(pinned.trees()), self._saved))
                    for item in values:
                        load_value(planner, item, self._value_in(state, item.storage_index.fqn))
            if rank_info.rank == 0:
                presence.stay(self._store, self._run, self._options)
        this_load.count_at_its_end()
        self.step = pinned.step
        return done(None)

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        refuse_checkpoint_id(checkpoint_id)

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return False

    def _list(self) -> tuple[Any, list[Tensor]]:
        """Wait out an outage as a restore does. Each try is short, so that a silent coordinator is soon passed over."""
        deadline = time.monotonic() + (seconds := self._options.get("timeout", 600))
        while True:
            admin = Admin(self._store, timeout=min(seconds, _LISTING_SECONDS))
            try:
                if self._asked_step == "held" and (held := admin.held_contents(self._run)):
                    return held
                step = None if isinstance(self._asked_step, str) else self._asked_step
                # A job that has just failed may have left a newer step in its hosts' memory, which `read_data` gets.
                admin.await_rescue(self._run, step, seconds)
                return admin.contents(self._run, "sound" if self._asked_step == "sound" else step)
            except UnavailableError:
                if (seconds := deadline - time.monotonic()) <= 0:
                    raise

    def _saved_paths(self, step: int, by_dots: dict[str, Any]) -> dict[str, Any]:
        alone = RankInfo(0, 1, secrets.token_hex(8))._asdict()
        with (
            Checkpointer(self._store, self._run, read_only=True, **alone, **self._options) as reader,
            contextlib.suppress(NotFoundError),  # The step may have been retired since it was listed.
        ):
            asked: Any = "held" if self._asked_step == "held" else step
            trees = reader.peek_with(lambda pinned: pinned.trees(), asked)
            return paths_in(Tree.joined(trees or []), by_dots)
        return by_dots

    def _refuse_unplanned(
        self, names: set[str], step: int, planner: dcp.LoadPlanner, branches: list[tuple[str, Any]]
    ) -> None:
        """A step was committed after the planning. Raise if the load would have taken an entry that only it has."""
        growing = tuple(f"{name}." for name, branch in branches if gains_keys(branch) or name in self._lists)
        has_template = hasattr(planner, "state_dict") and not isinstance(planner, _EmptyStateDictLoadPlanner)
        for name in sorted(names - self._planned_names):
            if not has_template or name in cast(Any, planner).state_dict or name.startswith(growing):
                raise UnavailableError(
                    f"Run {self._run!r} committed step {step} while this load was planned by step "
                    f"{self._planned_by.step}, which has no {name!r}. Nothing was loaded. Load again."
                )

    def _room_for_value(self, name: str) -> Any:
        saved = self._saved[name]
        return np.empty(saved.shape, numpy_dtype(saved.dtype)) if saved.is_array else None

    def _value_in(self, state: dict[str, Any], name: str) -> Any:
        if name not in self._lists:
            return from_plain(name, state[name])
        whole: list[Any] = []
        for each, positions in self._lists[name].items():
            inner = whole
            for position in positions[:-1]:
                inner += [[]] * (position == len(inner))
                inner = inner[position]
            inner.append(from_plain(each, state[each]))
        return whole

    def _aim(
        self, item: dcp.ReadItem, planner: dcp.LoadPlanner, state: dict[str, Any]
    ) -> tuple[dcp.ReadItem, torch.Tensor, torch.Tensor, Any]:
        """Add the item to the state. Return it, its target, the tensor to fill and the target's memory.

        If the dtypes differ, the tensor to fill is a temporary one.
        """
        saved, target = self._saved[item.storage_index.fqn], planner.resolve_tensor(item).detach()
        dtype = dtype_named(saved.dtype, saved.name)
        filled = target if target.dtype == dtype else torch.empty_like(target, dtype=dtype)
        state[saved.name].append(Shard(data := data_of(saved.name, filled), saved.shape, tuple(item.storage_offsets)))
        return item, target, filled, data if filled is target else data_of(saved.name, target)


class _Entries(dict[str, Any]):
    """The metadata's entries. DCP looks names up here before the reader sees the state, so this explains a miss."""

    def __contains__(self, name: object) -> bool:
        if super().__contains__(name):
            return True
        for optimizer in self._optimizers_by_name:
            if str(name).startswith((f"{optimizer}.state.", f"{optimizer}.param_groups.")):
                raise InvalidInputError(
                    f"{optimizer!r} was saved under its parameters' names, so `dcp.load` cannot find {name!r}. In "
                    "place of this load, use `shardline.torch.Checkpointer`: `with Checkpointer(store, run, "
                    "read_only=True) as ckpt: ckpt.restore(state)`, where `state` has the model and the optimizer "
                    "themselves, under their saved keys. A `StorageWriter` may follow that. To save for `dcp.load`, "
                    "give the Checkpointer `get_optimizer_state_dict(model, optimizer)` in place of the optimizer."
                )
        return False

    @cached_property
    def _optimizers_by_name(self) -> set[str]:
        return set(filter(None, map(optimizer_of_group, self)))


def _path_of(name: str, names: Container[str]) -> tuple[str, ...]:
    """A load with no template selects entries by the beginnings of these paths. `read_data` nests them as saved.

    A listing has only dotted names, so each dot starts a level, except after the name of another entry.
    """
    parts = name.split(".")
    depth = next(depth for depth in range(len(parts)) if ".".join(parts[: depth + 1]) in names)
    return *parts[:depth], ".".join(parts[depth:])


def _describe(tensor: Tensor) -> dcp.TensorStorageMetadata | dcp.BytesStorageMetadata:
    """Describe a tensor as one chunk, so that DCP asks for each local box whole, and leaves the resharding to us."""
    if not (tensor.is_array and isinstance(getattr(torch, tensor.dtype, None), torch.dtype)):  # such as NumPy's text
        return dcp.BytesStorageMetadata()
    properties, size = dcp.metadata.TensorProperties(dtype_named(tensor.dtype, tensor.name)), torch.Size(tensor.shape)
    return dcp.TensorStorageMetadata(properties, size, [dcp.ChunkStorageMetadata(torch.Size([0] * len(size)), size)])
