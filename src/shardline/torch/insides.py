"""All that differs between the releases of PyTorch, and the names that it keeps private.

Any release may move a private name, so a missing one stops only the call that uses it. A vendor's build such as
2.13.0a0 lies somewhere between two releases, so this file looks for a feature wherever it can, and not at the number.
"""

import contextlib
import gc
import importlib
import logging
import math
import os
import sys
import zipfile
from collections.abc import Iterator, Sequence
from functools import cache
from multiprocessing.resource_sharer import DupFd
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch.optim.swa_utils import SWALR

from shardline import VersionError
from shardline.torch import kinds

log = logging.getLogger("shardline")

OLDEST, NEWEST_TESTED = (2, 6), (2, 14)


def release() -> tuple[int, ...]:
    return tuple(map(int, torch.__version__.split(".")[:2]))


def find(module: str, name: str) -> Any:
    """Return None if it is missing."""
    try:
        return getattr(importlib.import_module(module), name, None)
    except ImportError:
        return None


def private(module: str, name: str) -> Any:
    """Call this where the name is needed, and not on import."""
    if (found := find(module, name)) is None:
        raise lacking(f"{module}.{name}")
    return found


def lacking(name: str) -> VersionError:
    return VersionError(f"This needs {name}, which torch {torch.__version__} lacks. Use a release that is tested.")


def needing(oldest: tuple[int, int], what: str) -> VersionError:
    return VersionError(f"{what} needs torch {oldest[0]}.{oldest[1]} or later, and this is {torch.__version__}.")


def private_class(module: str, name: str) -> Any:
    """If it is missing, return a class that has no instances."""

    def refuse(*_: object, **__: object) -> NoReturn:
        raise lacking(f"{module}.{name}")

    return find(module, name) or type(name, (), {"__init__": refuse})


def accelerator_type() -> str | None:
    """2.6 raises if there is none, and later releases name the one that they were built for."""
    accelerator = torch.accelerator.current_accelerator() if torch.accelerator.is_available() else None
    return accelerator.type if accelerator else None


def may_have_other_users(storage_id: int) -> bool:
    """A storage's first two users are its tensor and its Python object. Before 2.8 nothing counts them."""
    count_users = find("torch._C", "_storage_Use_Count")
    return not count_users or count_users(storage_id) > 2


def without_code(stateful: object, state: Any) -> Any:
    """Before 2.10, the state of SWALR has the function that its constructor has chosen."""
    if isinstance(stateful, SWALR):
        state.pop("anneal_func", None)
    return state


def store_of(group: dist.ProcessGroup) -> dist.Store:
    if hasattr(group, "get_group_store"):  # from 2.9 on
        return group.get_group_store()
    return dist.distributed_c10d._get_process_group_store(group)


def shard_order(spec: Any) -> dict[int, tuple[int, ...]]:
    """The mesh's axes in the order in which they cut each dimension, which a DTensor can state from 2.10 on.

    2.10 also fills in the order that it reads from strided placements. To apply both would misplace the rows.
    """
    is_strided = any(isinstance(each, kinds.StridedShard) for each in spec.placements)
    if is_strided and getattr(spec, "use_strided_shard_as_shard_order", True):
        return {}
    return dict(getattr(spec, "shard_order", None) or ())


def strided_shard(dimension: int, split_factor: int) -> Any:
    return private("torch.distributed.tensor.placement_types", "_StridedShard")(dimension, split_factor=split_factor)


def beyond_placements(spec: Any) -> object:
    """Tells apart the layouts whose placements are equal. Before 2.10, a strided placement equals a plain one."""
    try:
        return spec.shard_order
    except AttributeError:
        return hash(spec)


@cache
def _lister_of_fsdp_classes() -> Any:
    return find("torch.distributed.fsdp._fully_shard._fully_shard", "get_cls_to_fsdp_cls")


def may_have_met_fsdp(mesh: Any) -> bool:
    """FSDP derives one mesh from another, which shows even in another process's tensor. Before 2.10 nothing tells."""
    return bool(not (classes := _lister_of_fsdp_classes()) or classes() or mesh._root_mesh is not None)


def parts_stated_by_fsdp(spec: Any, dimension: int, axes: Sequence[int], inner: Sequence[int]) -> int:
    """The split factor that FSDP gives its cut, if `axes` cut this dimension and `inner` had cut it before FSDP.

    2.10 overlooks strided placements here, so its cut over a fused weight looks like a plain one that comes first.
    """
    counts_all = spec.num_shards_map[dimension] == math.prod(map(spec.mesh.size, axes))
    counted = (axis for axis in inner if counts_all or not isinstance(spec.placements[axis], kinds.StridedShard))
    return math.prod(map(spec.mesh.size, counted))


@cache
def cuts_strides_at_once() -> bool:
    """Whether a strided placement cuts all its pieces in one go, as before 2.10, and not its parts first.

    The two differ only for uneven pieces, which releases before 2.8 refuse.
    """
    with contextlib.suppress(AssertionError):
        shards, _ = strided_shard(0, 2)._split_tensor(torch.arange(5, device="cpu"), 2, with_padding=False)
        return bool(shards[0].tolist() == [0, 1, 4])
    return True


def parameters_of_fsdp() -> Iterator[Any]:
    """Yield FSDP's record of each parameter that it has cut in this process. A module once had at most one group."""
    for reference in list(private("torch.distributed._composable_state", "_module_state_mapping").values()):
        groups = getattr(state := reference(), "_fsdp_param_groups", None)
        for group in filter(None, [getattr(state, "_fsdp_param_group", None)] if groups is None else groups):
            yield from group.fsdp_params


def check_release_for_dcp() -> None:
    """The DCP backend relies on more than DCP promises."""
    if release() < OLDEST:
        raise needing(OLDEST, "The DCP backend")
    if release() > NEWEST_TESTED:
        _warn_once(torch.__version__)


@cache
def _warn_once(version: str) -> None:
    log.warning("The DCP backend is tested up to torch %d.%d, and this is %s.", *NEWEST_TESTED, version)


def is_from_cache(plan: object) -> bool:
    """2.6 has no cache of plans."""
    return not getattr(plan, "usable", True)


def avoid_unsafe_cache(planner: Any) -> None:
    """Before 2.12, a rank caches its plan before the others have it. If that save fails, the next loses new entries.

    A vendor's 2.12.0a0 may be older than the fix.
    """
    if release() < (2, 13) and getattr(planner, "_enable_plan_caching", False):
        planner._enable_plan_caching = False


def default_stager() -> Any:
    """Return the stager that `async_save` would make for itself, or None before 2.9."""
    if not (options := find("torch.distributed.checkpoint.staging", "StagingOptions")):
        return None
    return private("torch.distributed.checkpoint.staging", "DefaultStager")(options(False, False, False, False))


def unpacked_bytes(archive: Any, file: Any) -> int:
    """Ask torch's own reader if it can tell, as from 2.13 on. Another may find another index in a forged archive."""
    if hasattr(archive, "get_record_size"):
        return sum(map(archive.get_record_size, archive.get_all_records()))
    return sum(member.file_size for member in zipfile.ZipFile(file).infolist())


def free_saved_tensors() -> None:
    """Before 2.10, `torch.save` leaves a cycle that keeps their memory until Python happens to collect it."""
    if release() <= (2, 10):  # A vendor's 2.10.0a0 may be older than the fix.
        gc.collect()


def decoders_of(place: object) -> list[Any]:
    """Return what undoes the transforms, such as compression, of an item in a DCP folder."""
    if not (descriptors := getattr(place, "transform_descriptors", None)):
        return []
    if not (registry := find("torch.distributed.checkpoint._extension", "ExtensionRegistry")):
        raise needing((2, 7), "A compressed DCP folder")
    return list(registry().from_descriptor_list(descriptors))


def prepare_for_exit() -> None:
    """`async_save` passes tensors to its process through a thread of `multiprocessing`, which starts on first use.

    Three releases of Python refuse that thread once the main module has ended, so there we use it beforehand.
    """
    if (3, 12) <= sys.version_info < (3, 12, 3):
        with contextlib.suppress(RuntimeError), open(os.devnull) as file:  # If it has ended, `async_save` raises too.
            os.close(DupFd(file.fileno()).detach())
