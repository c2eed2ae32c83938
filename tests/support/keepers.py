"""A keeper for the tests of a tier, whose storage has saves and no records."""

from shardline.objects import layout
from shardline.tiers.objects.keeper import ObjectKeeper
from shardline.tiers.objects.sweeper import Verdict


class KeeperWithoutRecords(ObjectKeeper):
    """A look costs one request, and finds the record that the keeper was last given."""

    def __init__(self, objects, background):
        async def look(run):
            await objects.get(layout.MARKER)
            return Verdict(self._serials.get(run), {})

        super().__init__(objects, background, look)
