"""A backend for `dcp.save`, `dcp.async_save` and `dcp.load`. DCP still plans; Shardline stores and commits."""

import contextlib
import io
import os
import secrets
import time
import traceback
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from dataclasses import replace
from functools import cached_property, partial
from itertools import chain
from typing import Any, TypeVar, cast

import numpy as np
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.default_planner import _EmptyStateDictLoadPlanner
from torch.distributed.checkpoint.planner import LoadItemType, WriteItemType
from torch.distributed.checkpoint.storage import WriteResult
from torch.distributed.checkpoint.utils import _DistWrapper
from torch.distributed.tensor import DTensor
from torch.distributed.tensor._utils import compute_local_shape_and_global_offset
from torch.futures import Future

from shardline import Admin, Checkpointer, InvalidInputError, NotFoundError, RefusedError, Shard, UnavailableError
from shardline.adapter import (
    PER_RANK,
    Tensor,
    Whole,
    check_run_name,
    gains_keys,
    is_outline,
    keep_from_saves,
    numpy_dtype,
    parse_store,
    require_saved_keys,
)
from shardline.torch.by_name import optimizer_of_group
from shardline.torch.dcp.endings import Load, frame_of
from shardline.torch.dcp.launches import RankInfo, job_of
from shardline.torch.extra_state import is_no_pickle, require_restorable_extra_state, require_safe_extra_state
from shardline.torch.group import identity
from shardline.torch.optimizers import refuse_reordered_groups
from shardline.torch.tensors import Sharder, data_of, dtype_named
from shardline.torch.tree import refuse_fresh_optimizer
from shardline.torch.values import from_plain, to_plain

T = TypeVar("T")
Plan = TypeVar("Plan", dcp.SavePlan, dcp.LoadPlan)

_LISTING_SECONDS = 30.0
_AS_CACHED = ""
"""Stands for the launch in the plans that DCP has cached. A rank whose plan is unchanged can be told of no other."""
_OWN_CACHE = " for Shardline"
"""Ends the key of a planner's cache while it plans for us. A plan that another writer has cached names no launch."""
_cached_launches: dict[tuple[str, int], str] = {}
"""By the planner's class and the rank. DCP keeps one cache for each class, whatever the run."""


class StorageWriter(dcp.StorageWriter):
    """Pass this as the `storage_writer` of `dcp.save` or `dcp.async_save` to save one step.

    `dcp.save` returns once the step is committed, and raises if it is skipped or fails. `options` are those of
    `shardline.Checkpointer`. Later writers reuse the launch of the job's first save, and so its options.

    `overwrite=False` refuses a step that the run already has, as DCP's own writer does. Without the option that step
    is replaced. `overwrite=True` means more than in DCP: as in the Checkpointer, the job may begin the run again.
    """

    def __init__(self, store: str, run: str, step: int, **options: Any) -> None:
        parse_store(store)
        self.step = step
        self._store, self._run = store, check_run_name(run)
        self._must_be_new = options.get("overwrite") is False
        if self._must_be_new:
            del options["overwrite"]
        self._options = options
        self.save_id: str | None = None
        """Once the step is committed, its name together with the launch that saved it."""
        self._rank_info: RankInfo | None = None
        self._has_coordinator = self._is_coordinator = True

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        self._rank_info = job_of(self._store, self._run).rank_info_of(kwargs.get("rank", 0))
        self._is_coordinator, ranks = is_coordinator, _ranks_of_this_save()
        _set_cache_key(_local_of_this_save(dcp.SavePlanner), _OWN_CACHE)
        is_alone = not (dist.is_initialized() and ranks.use_dist)
        self._has_coordinator = kwargs.get("use_collectives", True) or is_alone
        if not self._has_coordinator and (not self._rank_info or self._rank_info.world_size != ranks.get_world_size()):
            self._rank_info = RankInfo(**identity(ranks.group))

    def storage_meta(self) -> dcp.metadata.StorageMeta:
        return dcp.metadata.StorageMeta(checkpoint_id=f"{self._run}/{self.step}", save_id=self.save_id)

    def prepare_local_plan(self, plan: dcp.SavePlan) -> dcp.SavePlan:
        """A refusal must come here. Later, DCP's coordinator would have cached a plan that the ranks never get."""
        if self._must_be_new and (self._is_coordinator or not self._has_coordinator):
            self._refuse_existing_step()
        return replace(plan, storage_data=self._rank_info)

    def prepare_global_plan(self, plans: list[dcp.SavePlan]) -> list[dcp.SavePlan]:
        """Go on with the launch if all ranks are still in it."""
        if not self._has_coordinator:
            return [replace(plan, storage_data=self._rank_info) for plan in plans]
        if not all(plan.usable for plan in plans):
            return _seated(plans, _AS_CACHED)
        launch = self._rank_info.launch if self._rank_info else ""
        if any(plan.storage_data != (rank, len(plans), launch) for rank, plan in enumerate(plans)):
            launch = secrets.token_hex(8)
        return _seated(plans, launch)

    def write_data(self, plan: dcp.SavePlan, planner: Any) -> Future[list[WriteResult]]:
        _set_cache_key(planner, "")  # The program may give the same planner to another writer next.
        launch = job_of(self._store, self._run).join(_seat_in(plan, planner), self._options)
        with launch.turns:
            save = launch.checkpointer.save(self.step, cast(Any, partial(_state_to_save, plan, planner)))
        outcome = save.wait(self._options.get("save_deadline", 600) + self._options.get("timeout", 600))
        if outcome.status != "committed":
            raise launch.checkpointer.error_for(outcome)
        self.save_id = f"{self._run}/{self.step}/{launch.checkpointer.epoch}"
        return _done([WriteResult(item.index, item.tensor_storage_size() or 0, None) for item in plan.items])

    def finish(self, metadata: dcp.Metadata, results: list[list[WriteResult]]) -> None:
        """The store has already committed, once every rank had written."""
        metadata.storage_meta = self.storage_meta()

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        _refuse(checkpoint_id)

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return False

    def _refuse_existing_step(self) -> None:
        with contextlib.suppress(NotFoundError):
            Admin(self._store, timeout=self._options.get("timeout", 600)).find(self._run, self.step)
            raise RefusedError(
                f"Checkpoint already exists: run {self._run!r} has step {self.step}. To replace it, omit `overwrite`."
            )

    def __getstate__(self) -> tuple[dict[str, Any], torch.Tensor]:
        """`async_save` pickles this for its background process, which must share the trainer's resume point."""
        job = job_of(self._store, self._run)
        job.leave_all()
        return vars(self), job.share_memory()

    def __setstate__(self, state: tuple[dict[str, Any], torch.Tensor]) -> None:
        vars(self).update(state[0])
        job_of(self._store, self._run).share_memory(state[1])


class StorageReader(dcp.StorageReader):
    """Pass this as the `storage_reader` of `dcp.load`. It loads `step`, or else the latest, and then sets `step`."""

    def __init__(self, store: str, run: str, step: int | None = None, **options: Any) -> None:
        parse_store(store)
        self.step = step
        self._store, self._run, self._asked_step = store, check_run_name(run), step
        self.load_id = secrets.token_hex(16)
        self._options = options

    def read_metadata(self) -> dcp.Metadata:
        """Ranks may see different steps here, so this is only for planning. `read_data` picks one step for all."""
        found, tensors = self._list()
        self._planned_by = found
        self._planned_names = {tensor.name for tensor in tensors}
        self._saved = {each.name: each for each in tensors if each.dtype != PER_RANK and not is_outline(each.name)}
        described = _Entries((name, _describe(tensor)) for name, tensor in self._saved.items())
        self._lists: dict[str, dict[str, list[int]]] = {}
        """For each list that DCP asks for whole, the names under which its items were saved, with their positions."""
        for name, value in _arrays_to_load():
            if isinstance(value, list) and name not in self._saved and (items := _items_under(name, self._saved)):
                self._lists[name] = items
            if name in self._lists or (name in self._saved and isinstance(value, np.ndarray)):
                described[name] = dcp.BytesStorageMetadata()
        paths = {name: _path_of(name, described.keys()) for name in described}
        name = f"{self._run}/{found.step}"
        meta = dcp.metadata.StorageMeta(checkpoint_id=name, save_id=f"{name}/{found.epoch}", load_id=self.load_id)
        return dcp.Metadata(described, paths, storage_meta=meta)

    def set_up_storage_reader(self, metadata: dcp.Metadata, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        pass

    def prepare_local_plan(self, plan: dcp.LoadPlan) -> dcp.LoadPlan:
        return plan

    def prepare_global_plan(self, plans: list[dcp.LoadPlan]) -> list[dcp.LoadPlan]:
        return _seated(plans, secrets.token_hex(8))

    def read_data(self, plan: dcp.LoadPlan, planner: dcp.LoadPlanner) -> Future[None]:
        rank_info: RankInfo = plan.storage_data
        this_load = Load(self._store, self._run)
        with Checkpointer(
            self._store, self._run, read_only=True, **rank_info._asdict(), **self._options
        ) as checkpointer:
            _refuse_strided(planner)
            branches = list(_branches_of("", getattr(planner, "original_state_dict", {})))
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
                if (pinned.step, pinned.committed_at) != (self._planned_by.step, self._planned_by.committed_at):
                    self._refuse_unplanned({*pinned.tensors, *pinned.values}, pinned.step, planner, branches)
                targets = [data_of(item.storage_index.fqn, target) for item, target, _ in tensors]
                with pinned.filling(targets):
                    if load := frame_of("load"):  # It calls the objects' `load_state_dict` after this has returned.
                        keep_from_saves(load, targets)
                    pinned.fill(state)
                    for name, branch in branches:
                        refuse_reordered_groups(name, branch, state)
                    for item, target, filled in tensors:
                        if filled is not target:
                            target.copy_(filled)
                        if isinstance(planner, _EmptyStateDictLoadPlanner) or not is_no_pickle(target):
                            require_safe_extra_state(item.dest_index.fqn, target)
                        planner.commit_tensor(item, target)
                    for item in values:
                        _load_value(planner, item, self._value_in(state, item.storage_index.fqn))
        this_load.count_at_its_end()
        self.step = pinned.step
        return _done(None)

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        _refuse(checkpoint_id)

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return False

    def _list(self) -> tuple[Any, list[Tensor]]:
        """Wait out an outage as a restore does. Each try is short, so that a silent coordinator is soon passed over."""
        deadline = time.monotonic() + (seconds := self._options.get("timeout", 600))
        while True:
            admin = Admin(self._store, timeout=min(seconds, _LISTING_SECONDS))
            try:
                # A job that has just failed may have left a newer step in its hosts' memory, which `read_data` gets.
                admin.await_rescue(self._run, self._asked_step, seconds)
                return admin.contents(self._run, self._asked_step)
            except UnavailableError:
                if (seconds := deadline - time.monotonic()) <= 0:
                    raise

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
    ) -> tuple[dcp.ReadItem, torch.Tensor, torch.Tensor]:
        """Add the item to the state. Return it, its target and the tensor to fill, a temporary one if dtypes differ."""
        saved, target = self._saved[item.storage_index.fqn], planner.resolve_tensor(item).detach()
        dtype = dtype_named(saved.dtype, saved.name)
        filled = target if target.dtype == dtype else torch.empty_like(target, dtype=dtype)
        state[saved.name].append(Shard(data_of(saved.name, filled), saved.shape, tuple(item.storage_offsets)))
        return item, target, filled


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


def _ranks_of_this_save() -> _DistWrapper:
    """DCP does not tell a writer its process group, so find that in the calls that led here.

    A collective on any other group could cross the trainer's own, or wait for ranks that take no part in the save.
    """
    ranks: _DistWrapper | None = _local_of_this_save(_DistWrapper)
    return ranks or _DistWrapper(None, dist.is_initialized(), 0)  # The program may take DCP's steps by itself.


def _local_of_this_save(kind: Any) -> Any:
    for frame, _ in traceback.walk_stack(None):
        if frame.f_globals is vars(dcp.state_dict_saver):
            for each in frame.f_locals.values():
                if isinstance(each, kind):
                    return each
    return None


def _set_cache_key(planner: Any, ending: str) -> None:
    if isinstance(planner, dcp.DefaultSavePlanner) and isinstance(key := vars(planner).get("_cached_plans_key"), str):
        planner._cached_plans_key = key.removesuffix(_OWN_CACHE) + ending


def _arrays_to_load() -> list[tuple[str, Any]]:
    """DCP asks for these NumPy arrays and lists of them as values, though a Checkpointer stores them as tensors."""
    frame = frame_of("_load_state_dict")
    state = frame.f_locals.get("state_dict", {}) if frame else {}
    return [
        (f"{prefix}{key}", value)
        for prefix, branch in [("", state), *((f"{name}.", branch) for name, branch in _branches_of("", state))]
        if not _is_one_value(branch)
        for key, value in (branch.items() if isinstance(branch, Mapping) else enumerate(branch))
        if _is_one_value(value) and any(isinstance(each, np.ndarray) for each in _flat(value))
    ]


def _is_one_value(value: object) -> bool:
    """As DCP decides."""
    return not any(isinstance(each, torch.Tensor | Mapping) for each in _flat(value))


def _flat(value: object) -> Iterator[object]:
    return chain.from_iterable(map(_flat, value)) if isinstance(value, list) else iter([value])


def _items_under(name: str, saved: Iterable[str]) -> dict[str, list[int]]:
    """Return the names in order, with their positions at each depth. Return none unless they are those of a list."""
    paths = {each: each.removeprefix(f"{name}.").split(".") for each in saved if each.startswith(f"{name}.")}
    if not all(part.isdecimal() for path in paths.values() for part in path):
        return {}
    items = {each: list(map(int, path)) for each, path in paths.items()}
    places = {tuple(path[: depth + 1]) for path in items.values() for depth in range(len(path))}
    has_gaps = any(last and (*outer, last - 1) not in places for *outer, last in places)
    return {} if has_gaps else dict(sorted(items.items(), key=lambda item: item[1]))


def _seat_in(plan: dcp.SavePlan, planner: object) -> RankInfo:
    if not isinstance(seat := plan.storage_data, RankInfo):
        raise InvalidInputError(
            "DCP has cached this plan for another kind of writer. It keeps one cache for each class of planner, so "
            "give the StorageWriter a subclass of its own."
        )
    key = getattr(planner, "_cached_plans_key", type(planner).__name__), seat.rank
    if seat.launch == _AS_CACHED:
        return seat._replace(launch=_cached_launches[key])
    if getattr(planner, "_enable_plan_caching", True):
        _cached_launches[key] = seat.launch
    return seat


def _state_to_save(plan: dcp.SavePlan, planner: Any) -> dict[str, Any]:
    state: dict[str, Any] = defaultdict(list)
    for item in plan.items:
        name = item.index.fqn
        if item.type == WriteItemType.BYTE_IO or item.tensor_data is None:
            data = planner.lookup_object(item.index)  # `resolve_data` would pickle it
            state[name] = Whole(to_plain(name, data))
        else:
            data, chunk = planner.resolve_data(item), item.tensor_data.chunk
            data = data if data.numel() else data.new_empty(chunk.sizes)
            state[name].append(Shard(data_of(name, data), tuple(item.tensor_data.size), tuple(chunk.offsets)))
        require_restorable_extra_state(name, data, {})
    return state


def _load_value(planner: Any, item: dcp.ReadItem, value: object) -> None:
    """DCP's planner would put a value whose key is 3 under a new key "3", and leave the old value where it was."""
    require_safe_extra_state(item.dest_index.fqn, value)
    node, is_misplaced = getattr(planner, "original_state_dict", None), False
    for key in getattr(planner, "mappings", {}).get(item.dest_index.fqn, ()):
        if isinstance(node, Mapping) and key not in node:
            key, is_misplaced = next((each for each in node if str(each) == key), key), True
        try:
            parent, node = node, node[key]  # type: ignore[index]
        except (LookupError, TypeError):  # A planner of the program's own has its paths in another form.
            is_misplaced = False
            break
    if is_misplaced:
        parent[key] = value  # type: ignore[index]
    else:
        torch.save(value, buffer := io.BytesIO())  # Planners expect a pickle. This one is made from a plain value.
        planner.load_bytes(item, io.BytesIO(buffer.getvalue()))


def _refuse_strided(planner: object) -> None:
    """Raise unless a rank holds just the box of a DTensor that DCP plans for. It would load wrong bytes silently."""
    sharder = Sharder()
    for name, value in getattr(planner, "state_dict", {}).items():
        if not isinstance(value, DTensor) or not (placing := sharder.placing(name, value)):
            continue
        held = [(tuple(offset), tuple(placing.local_shape)) for offset, _ in placing.boxes if all(placing.local_shape)]
        sizes, offsets = compute_local_shape_and_global_offset(value.shape, value.device_mesh, value.placements)
        if held != ([(tuple(offsets), tuple(sizes))] if all(sizes) else []):
            raise InvalidInputError(f"DCP misplaces the strided shards of {name!r}. Use shardline.torch.Checkpointer.")


def _branches_of(prefix: str, parent: Any) -> Iterator[tuple[str, Any]]:
    """Yield every dict and list within `parent`, with its dotted name."""
    for key, value in parent.items() if isinstance(parent, Mapping) else enumerate(parent):
        if isinstance(value, Mapping | list):
            yield f"{prefix}{key}", value
            yield from _branches_of(f"{prefix}{key}.", value)


def _path_of(name: str, names: Container[str]) -> tuple[str, ...]:
    """Say where a load with no template puts an entry. DCP also selects entries by the beginnings of these paths.

    A checkpoint has only dotted names, so each dot starts a level, except after the name of another entry.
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


def _seated(plans: list[Plan], launch: str) -> list[Plan]:
    return [replace(plan, storage_data=RankInfo(rank, len(plans), launch)) for rank, plan in enumerate(plans)]


def _refuse(checkpoint_id: object) -> None:
    if checkpoint_id:
        raise InvalidInputError("Shardline names a checkpoint by its run and step. Leave `checkpoint_id` out.")


def _done(result: T) -> Future[T]:
    future: Future[T] = Future()
    future.set_result(result)
    return future
