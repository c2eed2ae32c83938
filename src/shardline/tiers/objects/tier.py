"""A folder or a bucket as a host's `Tier`."""

from collections.abc import Callable

from shardline.format.records import SaveId
from shardline.limits import RESCUE_PATIENCE_SECONDS
from shardline.objects.interface import Objects
from shardline.objects.patient import Patient
from shardline.protocol.coordinator_api import NodeSet
from shardline.tiers.interface import Reader, Source
from shardline.tiers.objects.reader import ObjectReader
from shardline.tiers.objects.writer import ObjectWriter
from shardline.tiers.stats import NodeStats

_ROOM_SECONDS = 12.0
"""A leader hears the readers for 6 s, and must then delete the steps that it has spared."""


class ObjectTier:
    def __init__(self, objects: Objects, reader: Reader | None = None) -> None:
        self.reader = reader or ObjectReader(objects)
        self.for_saves = Patient(objects, RESCUE_PATIENCE_SECONDS, awaits_folder=True)
        """A restore repeats a read that has failed, but an error in a save fails the save. So that waits far longer."""

    def writer(
        self,
        save: SaveId,
        targets: Callable[[], NodeSet],
        stats: NodeStats | None = None,
        read: Source | None = None,
        seal: int | None = None,
        is_urgent: bool = False,
    ) -> ObjectWriter:
        objects = self.for_saves.awaiting_room(_ROOM_SECONDS) if targets().is_room_coming else self.for_saves
        return ObjectWriter(objects, save, stats or NodeStats(), read, seal)
