"""What the writer and the reader both give back to DCP."""

from dataclasses import replace
from typing import TypeVar

import torch.distributed.checkpoint as dcp
from torch.futures import Future

from shardline import InvalidInputError
from shardline.torch.dcp.launches import RankInfo

T = TypeVar("T")
Plan = TypeVar("Plan", dcp.SavePlan, dcp.LoadPlan)


def seated(plans: list[Plan], launch: str) -> list[Plan]:
    return [replace(plan, storage_data=RankInfo(rank, len(plans), launch)) for rank, plan in enumerate(plans)]


def refuse_checkpoint_id(checkpoint_id: object) -> None:
    if checkpoint_id:
        raise InvalidInputError("Shardline names a checkpoint by its run and step. Leave `checkpoint_id` out.")


def done(result: T) -> Future[T]:
    future: Future[T] = Future()
    future.set_result(result)
    return future
