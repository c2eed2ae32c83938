"""Tells a checkpoint that is lost from one that is only out of reach, before an operator may give it up."""

from collections.abc import Sequence

from shardline.coordinator.nodes.fragment_map import FragmentMap
from shardline.coordinator.nodes.manifests import MappedManifests
from shardline.coordinator.nodes.registry import NodeRegistry, consult
from shardline.errors import DataLossError, RefusedError, ShardlineError
from shardline.format.records import Checkpoint, SaveId
from shardline.format.segments import Segment
from shardline.tiers.checking import read_through
from shardline.tiers.interface import Keeper


async def require_lost(
    registry: NodeRegistry, manifest_store: MappedManifests, keeper: Keeper, run: str, checkpoint: Checkpoint
) -> None:
    """Raise unless some segment cannot be put together from all the nodes, each of which has said what it holds.

    A node that is down may have the missing ones. By draining it, the operator says that it will not come back.
    If a record has the save deleted meanwhile, its fragments say nothing, and this returns.
    """
    save, what = SaveId(run, checkpoint.serial), f"Nothing was removed: step {checkpoint.step} of run {run!r}"

    async def has_rotten_one(segments: Sequence[Segment]) -> bool:
        """Only a read shows whether the good blocks of damaged fragments are enough."""
        for segment in await consult(registry.up(), save, segments, _without_enough_intact):
            (placement,) = await keeper.locate(save, [segment])
            try:
                await read_through(keeper.reader, save, placement)
            except DataLossError:
                return True
        return False

    async def lacks_one_of(segments: Sequence[Segment]) -> bool:
        unheard = [*(node for node in registry.in_service() if not node.up), *registry.yet_to_list(save)]
        if not (await consult(registry.up(), save, segments, _has_lost_segment) or await has_rotten_one(segments)):
            return False
        if unheard:
            raise RefusedError(
                f"{what} may only be out of reach, on {', '.join(sorted(node.name for node in unheard))}. "
                "Start those nodes. If their disks are gone for good, start each on an empty disk under its --name, "
                "or `shardline drain` it where enough failure domains would be left."
            )
        return True

    try:
        await registry.learn(save)
        if not (await lacks_one_of(checkpoint.manifest) or await lacks_one_of(await manifest_store.segments(save))):
            raise RefusedError(
                f"{what} is not known to be lost, since the nodes have enough fragments. "
                "If you suspect damage, run `shardline verify` first. "
                "To remove it anyway, `shardline rewind` to another step and leave out --lost, or remove the whole run."
            )
    except ShardlineError:
        if not registry.is_dead(save):
            raise


def _without_enough_intact(fragment_map: FragmentMap) -> list[Segment]:
    rows = zip(fragment_map.segments, fragment_map.readable(), strict=True)
    return [segment for segment, intact in rows if len(intact) < segment.k]


def _has_lost_segment(fragment_map: FragmentMap) -> bool:
    """Damaged fragments count, since a restore can use the good blocks of each."""
    rows = zip(fragment_map.segments, fragment_map.copies(), strict=True)
    return any(len({index for index, _ in copies}) < segment.k for segment, copies in rows)
