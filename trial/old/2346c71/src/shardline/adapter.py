"""The building blocks for an adapter that must be quicker, or know more, than `Checkpointer.adapt` and `pin` allow.

Most adapters need only what `shardline` itself exports, as those for JAX, Megatron and torchtitan show.
`shardline.torch` uses these too, so another library's adapter can do all that it does. They are public, but they may
change more often than the rest. No adapter in this project may import any other inner module, which `make test` checks.
"""

from shardline.format.records import check_run_name
from shardline.format.values import pack_value
from shardline.limits import MIB
from shardline.native.library import pointer_to
from shardline.plan.batches import batched_by_size
from shardline.plan.boxes import PER_RANK, Tensor
from shardline.rpc.config import parse_store
from shardline.worker.aliases import Filled, one_object_error
from shardline.worker.continuity import ProcessMemory, memory_of
from shardline.worker.devices import Index, PageLocker, Read
from shardline.worker.filling import keep_from_saves, refuse_half_filled
from shardline.worker.fitting import numpy_dtype
from shardline.worker.pinned import Contents, warn_of_passed_over
from shardline.worker.scalars import SCALAR_TYPES, Scalars
from shardline.worker.sources import LocatedState, Sources
from shardline.worker.staging import pack_plain
from shardline.worker.state import (
    AnyCopy,
    Box,
    FlatState,
    Whole,
    by_full_name,
    gains_keys,
    is_outline,
    outline_key,
    require_saved_keys,
    same_name_error,
)
from shardline.worker.taking import ClonesAndSamples

__all__ = [  # noqa: RUF022 (They are grouped by purpose.)
    # Listing a checkpoint, and checking a state against it
    "Contents",
    "Filled",
    "PER_RANK",
    "Tensor",
    "gains_keys",
    "is_outline",
    "keep_from_saves",
    "numpy_dtype",
    "one_object_error",
    "outline_key",
    "refuse_half_filled",
    "require_saved_keys",
    "same_name_error",
    "warn_of_passed_over",
    # Plain values
    "AnyCopy",
    "SCALAR_TYPES",
    "Scalars",
    "Whole",
    "by_full_name",
    "pack_plain",
    "pack_value",
    # Finding a state's memory ahead of the copy, and guarding it during an overlapped one
    "Box",
    "ClonesAndSamples",
    "FlatState",
    "LocatedState",
    "Sources",
    # Implementing a `DeviceArray`
    "Index",
    "MIB",
    "PageLocker",
    "Read",
    "batched_by_size",
    "pointer_to",
    # Keeping one job's identity across several Checkpointers
    "ProcessMemory",
    "check_run_name",
    "memory_of",
    "parse_store",
]
