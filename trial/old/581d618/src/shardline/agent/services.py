"""What all launches on a host share."""

from shardline.storage.reader import SegmentReader
from shardline.storage.writer import coding_buffers
from shardline.wire.client import Client, Leader


class Services:
    def __init__(self, store: str, token: str) -> None:
        self.client = Client(token)
        self.leader = Leader(self.client, store)
        self.reader = SegmentReader(self.client)
        self.coding_buffers = coding_buffers()
