"""What may be asked at the door of a coordinator that an agent hosts, without the run's token."""

from typing import Annotated

import msgspec

from shardline.protocol.messages import Message

Share = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
"""One half of a key exchange (X25519)."""

LEASED_MAX = 256
"""A leader keeps this many checkpoints at most for all readers that cannot write, since its record lists each."""


class Hail(Message):
    """Answered by `Hailed` if this is the door of the seat with that id."""

    seat: str


class Hailed(Message):
    is_stuck: bool = False
    """Whether the storage fails the coordinator. It then only holds snapshots."""
    successor: str = ""
    """The seat that has taken its place, if it has been told of one."""
    look_seconds: float = 0
    """How long the coordinator needs to read the run's newest record."""


class Succeeded(Message):
    """Tells a stuck coordinator of its successor, for the hosts that cannot read the storage. Answered by `Done`."""

    successor: str
    signature: bytes
    """It takes the run's token to make this."""


class Knock(Message):
    """The caller has created the object that its share names. Answered by `Opened`."""

    share: Share


class Opened(Message):
    share: Share
    token: bytes
    """The run's token, encrypted for the holder of the share that has knocked."""


class Lease(Message):
    """Names all the checkpoints that one reader's coordinator needs kept. Answered by `Leased`.

    It takes the seat's reading token.
    """

    reader: Annotated[int, msgspec.Meta(ge=0)]
    """Another coordinator passes 0, and is told all that the leader keeps."""
    number: int
    """It rises with each request, so that one which was delayed undoes no later one."""
    serials: Annotated[list[int], msgspec.Meta(max_length=LEASED_MAX)]


class Leased(Message):
    serials: list[int]
    """The others had been retired already, or are too many."""
    by_reader: dict[int, list[int]] = {}
    """For a new leader, so that each reader can still release its own."""


class Look(Message):
    """Answered by the run's `Status`. It takes the seat's reading token, and no write to the storage."""

    store: str
    """Its address. A copy of the store has the same seat."""
