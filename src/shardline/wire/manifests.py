"""Reads a manifest from the leader, by pages."""

from shardline.format.manifest import Root, read_tensor_pages
from shardline.format.records import SaveId
from shardline.plan.boxes import Tensor
from shardline.wire.client import Leader
from shardline.wire.coordinator_api import GetPages, Pages


async def get_root(leader: Leader, save: SaveId) -> Root:
    root = (await leader.call(GetPages(save, []), Pages)).root
    assert root is not None
    return root


async def get_pages(leader: Leader, save: SaveId, numbers: list[int]) -> dict[int, bytes]:
    return dict(zip(numbers, (await leader.call(GetPages(save, numbers), Pages)).pages, strict=True))


async def list_tensors(leader: Leader, save: SaveId, prefix: str = "") -> list[Tensor]:
    pages = await get_pages(leader, save, (await get_root(leader, save)).pages_of_prefix(prefix))
    return [tensor for tensor in read_tensor_pages(pages).tensors if tensor.name.startswith(prefix)]
