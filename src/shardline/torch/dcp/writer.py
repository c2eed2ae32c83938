"""The backend of `dcp.save` and `dcp.async_save`. DCP still plans, and Shardline stores and commits."""

import contextlib
import io
import itertools
import logging
import os
import secrets
import sys
import traceback
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from typing import Any, cast

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.planner import WriteItemType
from torch.distributed.checkpoint.staging import AsyncStager
from torch.distributed.checkpoint.storage import WriteResult
from torch.distributed.checkpoint.utils import _DistWrapper
from torch.futures import Future

from shardline import Admin, InvalidInputError, NotFoundError, RefusedError, Shard
from shardline.adapter import (
    StoreAddress,
    Whole,
    check_run_name,
    check_store,
)
from shardline.torch.dcp.backend import done, refuse_checkpoint_id, seated
from shardline.torch.dcp.launches import RankInfo, job_of
from shardline.torch.dcp.paths import tree_entries
from shardline.torch.dcp.places import digests_of_moments, first_to_differ, refuse_misplaced, split_optimizer_error
from shardline.torch.dcp.staging import mend, staged
from shardline.torch.dcp.unpickling import ZIP_MAGIC
from shardline.torch.extra_state import (
    require_restorable_extra_state,
)
from shardline.torch.group import identity
from shardline.torch.insides import avoid_unsafe_cache, check_release_for_dcp, is_from_cache, prepare_for_exit
from shardline.torch.tensors import data_of
from shardline.torch.values import to_plain

log = logging.getLogger("shardline")

_AS_CACHED = ""
"""Stands for the launch in the plans that DCP has cached. A rank whose plan is unchanged can be told of no other."""
_OWN_CACHE = " for Shardline"
"""Ends the key of a planner's cache while it plans for us. A plan that another writer has cached names no launch."""
_cached_launches: dict[tuple[str, int], str] = {}
"""By the planner's class and the rank. DCP keeps one cache for each class, whatever the run."""
_calls = itertools.count(1)
_ZIP_END, _ZIP_END_BYTES = b"PK\x05\x06", 22


class StorageWriter(dcp.StorageWriter, AsyncStager):
    """Pass this as the `storage_writer` of `dcp.save` or `dcp.async_save` to save one step.

    `dcp.save` returns once the step is committed, and raises if it is skipped or fails. `options` are those of
    `shardline.Checkpointer`. Later writers reuse the launch of the job's first save, and so its options.
    `generation` is as in `Checkpointer.save`.

    `overwrite=False` refuses a step that the run already has, as DCP's own writer does. Without the option that step
    is replaced. `overwrite=True` means more than in DCP: as in the Checkpointer, the job may begin the run again.
    """

    _synchronize_after_execute = False

    def __init__(self, store: StoreAddress, run: str, step: int, *, generation: int = 0, **options: Any) -> None:
        check_release_for_dcp()
        prepare_for_exit()
        self.step, self._generation = step, generation
        self._store, self._run = check_store(store), check_run_name(run)
        self._must_be_new = options.get("overwrite") is False
        if self._must_be_new:
            del options["overwrite"]
        self._options = options
        self.save_id: str | None = None
        """Once the step is committed, its name together with the launch that saved it."""
        self._rank_info: RankInfo | None = None
        self._has_coordinator = self._is_coordinator = True
        self._split_moment: str | None = None
        self._call, self._is_called = next(_calls), False

    @property
    def checkpoint_id(self) -> None:
        """There is none. But DCP asks, for its log, and that is all that a writer sees of the program's own thread."""
        if not self._is_called:
            self._call, self._is_called = next(_calls), True
        mend(sys._getframe(1).f_locals.get("kwargs", {}).get("async_stager"))  # It would be used in place of `stage`.

    def stage(self, state_dict: dict[str, Any]) -> Any:
        return staged(state_dict)

    @property
    def _seconds_max(self) -> float:
        return float(self._options.get("save_deadline", 600) + self._options.get("timeout", 600))

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        self._is_coordinator, ranks = is_coordinator, _ranks_of_this_save()
        self._rank_info = job_of(self._store, self._run).rank_info_of(kwargs.get("rank", ranks.rank))
        avoid_unsafe_cache(planner := _local_of_this_save(dcp.SavePlanner))
        _set_cache_key(planner, _OWN_CACHE)
        is_alone = not (dist.is_initialized() and ranks.use_dist)
        self._has_coordinator = kwargs.get("use_collectives", True) or is_alone
        if not self._has_coordinator and (not self._rank_info or self._rank_info.world_size != ranks.get_world_size()):
            self._rank_info = RankInfo(**identity(ranks.group))

    def storage_meta(self) -> dcp.metadata.StorageMeta:
        return dcp.metadata.StorageMeta(checkpoint_id=f"{self._run}/{self.step}", save_id=self.save_id)

    def prepare_local_plan(self, plan: dcp.SavePlan) -> dcp.SavePlan:
        """A refusal must come here. Later, DCP's coordinator would have cached a plan that the ranks never get."""
        if self._must_be_new and (self._is_coordinator or not self._has_coordinator):
            with self._logging_errors():
                self._refuse_existing_step()
        return replace(plan, storage_data=(self._rank_info, digests_of_moments(_local_of_this_save(dcp.SavePlanner))))

    def prepare_global_plan(self, plans: list[dcp.SavePlan]) -> list[dcp.SavePlan]:
        """Go on with the launch if all ranks are still in it."""
        if not self._has_coordinator:
            return [replace(plan, storage_data=self._rank_info) for plan in plans]
        job_of(self._store, self._run).gate.enter(self._seconds_max)
        self._split_moment = first_to_differ(plan.storage_data[1] for plan in plans if plan.storage_data)
        if any(map(is_from_cache, plans)):
            return seated(plans, _AS_CACHED)
        launch = self._rank_info.launch if self._rank_info else ""
        if any(plan.storage_data[0] != (rank, len(plans), launch) for rank, plan in enumerate(plans)):
            launch = secrets.token_hex(8)
        return seated(plans, launch)

    def write_data(self, plan: dcp.SavePlan, planner: Any) -> Future[list[WriteResult]]:
        _set_cache_key(planner, "")  # The program may give the same planner to another writer next.
        job = job_of(self._store, self._run)
        with contextlib.ExitStack() as turn:
            turn.callback(job.gate.leave)
            with self._logging_errors():
                call, self._is_called, seat = self._call, False, _seat_in(plan, planner)
                turn.enter_context(job.turns_of(seat.rank).of_call(call))
                launch = job.join(seat, self._options)
                state = cast(Any, partial(_state_to_save, plan, planner, self._split_moment))
                save = launch.checkpointer.save(self.step, state, generation=self._generation)
            outcome = save.wait(self._seconds_max)
            if outcome.status != "committed":
                raise launch.checkpointer.error_for(outcome)
        self.save_id = f"{self._run}/{self.step}/{launch.checkpointer.epoch}"
        return done([WriteResult(item.index, item.tensor_storage_size() or 0, None) for item in plan.items])

    def finish(self, metadata: dcp.Metadata, results: list[list[WriteResult]]) -> None:
        """The store has already committed, once every rank had written."""
        metadata.storage_meta = self.storage_meta()

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        refuse_checkpoint_id(checkpoint_id)

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return False

    @contextlib.contextmanager
    def _logging_errors(self) -> Iterator[None]:
        """`async_save` leaves an error in its future, which a program that is ending never looks at."""
        try:
            yield
        except Exception as error:
            log.error("Step %s is not saved: %s", self.step, error)
            raise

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


def _value_of(item: dcp.WriteItem, planner: Any) -> Any:
    """`resolve_data` gives a pickle, so it is called only if the program has its own hook there."""
    hooks = {name: getattr(planner, name, None) for name in ("resolve_data", "transform_object")}
    if all(getattr(hook, "__func__", None) is getattr(dcp.DefaultSavePlanner, name) for name, hook in hooks.items()):
        return planner.lookup_object(item.index)
    data = planner.resolve_data(item).getvalue()
    if not (data.startswith(ZIP_MAGIC) and data[-_ZIP_END_BYTES:].startswith(_ZIP_END)):
        raise InvalidInputError(
            f"The planner encodes {item.index.fqn!r} in a form of its own. A load cannot hand that back, since "
            "planners unpickle what they get, and no checkpoint may run code. Have it return what `torch.save` "
            "writes, of your encoded bytes if you like."
        )
    return torch.load(io.BytesIO(data), weights_only=False)  # This process has just made the pickle.


def _state_to_save(plan: dcp.SavePlan, planner: Any, split_moment: str | None) -> dict[str, Any]:
    if split_moment:
        raise split_optimizer_error(split_moment)
    refuse_misplaced(planner)
    state: dict[str, Any] = defaultdict(list)
    for item in plan.items:
        name = item.index.fqn
        if item.type == WriteItemType.BYTE_IO or item.tensor_data is None:
            data = _value_of(item, planner)
            state[name] = Whole(to_plain(name, data))
        else:
            data, chunk = planner.resolve_data(item), item.tensor_data.chunk
            data = data if data.numel() else data.new_empty(chunk.sizes)
            state[name].append(Shard(data_of(name, data), tuple(item.tensor_data.size), tuple(chunk.offsets)))
        require_restorable_extra_state(name, data, {})
    return state | tree_entries(getattr(planner, "mappings", None))
