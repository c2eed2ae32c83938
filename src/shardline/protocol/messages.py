"""What all messages have in common, and how errors cross the wire."""

import logging
import socket
from typing import Self

import msgspec

from shardline import errors
from shardline.errors import InternalError, ShardlineError
from shardline.protocol.scope import Scope

log = logging.getLogger(__name__)


class Message(msgspec.Struct, tag=True, omit_defaults=True):
    pass


class Done(Message):
    pass


class Identity(Message):
    """What a server says of itself as the handshake ends."""

    role: str = ""
    name: str = ""
    """A node's name, or the hash of an agent's key. Coordinators have none, since a client takes any of them."""
    proof: bytes = b""
    """The store's or the agent's public key, and its signature of this handshake and of the other fields."""


class Credential(Message):
    """The client's answer to that, if either end has a run token (rpc/auth/run_tokens.py)."""

    scope: Scope
    grant: bytes
    proof: bytes


class Queued(Message):
    """A keepalive before the reply. The server is alive, and the request is waiting for something else."""


class Proceed(Message):
    """Not yet the reply: the server is ready for the request's payload."""


class Payload(Message):
    pass


class Received(Message):
    """Not yet the reply: the server has taken one part of a payload that is streamed, and waits for `Continue`."""


class Continue(Message):
    has_more: bool
    """Whether the client has another part ready. If not, it ends its stream early."""


class Failure(Message):
    kind: str
    text: str

    @classmethod
    def of(cls, error: ShardlineError) -> Self:
        return cls(type(error).__name__, str(error))

    def error(self) -> ShardlineError:
        kind = getattr(errors, self.kind, None)
        is_ours = isinstance(kind, type) and issubclass(kind, ShardlineError)
        return kind(self.text) if kind and is_ours else ShardlineError(self.text)


def as_shardline_error(error: Exception, role: str) -> ShardlineError:
    """Return an error that can be sent to a waiting client, so that it does not wait for work that has crashed."""
    if isinstance(error, ShardlineError):
        return error
    log.error("An unexpected error", exc_info=error)
    cause = f"{type(error).__name__}: {error}"[:500].rstrip(".: ")
    return InternalError(f"The {role} on {socket.gethostname()} met {cause}. Its log has the traceback.")
