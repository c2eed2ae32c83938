"""What all messages have in common, and how errors cross the wire."""

from typing import Self

import msgspec

from shardline import errors
from shardline.errors import ShardlineError


class Message(msgspec.Struct, tag=True, omit_defaults=True):
    pass


class Done(Message):
    pass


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
