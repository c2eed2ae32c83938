"""Copies a checkpoint to another store, with all its bytes passing through this process."""

from collections.abc import Callable
from itertools import starmap

import msgspec

from shardline.admin.access import Access
from shardline.admin.router import tier_of
from shardline.copying.checkpoint import CheckpointCopy, End
from shardline.format.records import Checkpoint
from shardline.protocol.copy_api import Piece, Terms
from shardline.rpc.agentless import while_pinned
from shardline.rpc.client import LeaderClient
from shardline.runtime.tasks import run_all

_PIECES_AT_ONCE = 8
_NOTE_SECONDS = 0.25


class CopyResult(msgspec.Struct):
    run: str
    step: int
    bytes: int
    bytes_copied: int
    """It is less than `bytes` if an earlier try had copied the rest."""
    was_there: bool
    is_latest: bool
    """Whether a job on the target resumes from it."""


async def copy(
    source: LeaderClient, access: Access, run: str, step: int | None, progress: Callable[[int, int], None]
) -> CopyResult:
    async def copy_pinned(checkpoint: Checkpoint) -> CopyResult:
        def advance(size: int) -> None:
            result.bytes_copied += size
            progress(job.resumed_bytes + result.bytes_copied, checkpoint.size)

        async def copy_piece(number: int, piece: Piece) -> None:
            job.copied[number] = await job.copier(advance).copy(number, piece)

        async def fill() -> None:
            await run_all(starmap(copy_piece, job.lacking.items()), _PIECES_AT_ONCE)

        result = CopyResult(run, checkpoint.step, checkpoint.size, 0, False, False)
        async with access.connect(makes_store=True) as target:
            job = CheckpointCopy(End(source, tier_of(source)), End(target, tier_of(target)), run, checkpoint)
            await job.run(Terms(), fill, _NOTE_SECONDS)
        result.was_there, result.is_latest = job.was_there, job.state.is_latest
        return result

    return await while_pinned(source, run, step, copy_pinned)
