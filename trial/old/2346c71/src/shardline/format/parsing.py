"""Reads bytes that may be hostile: in bounded memory, and with no error but ours."""

import zlib
from typing import TypeVar

import msgspec

from shardline.errors import InvalidInputError

T = TypeVar("T")


def parse(decoder: msgspec.msgpack.Decoder[T], data: bytes | bytearray | memoryview) -> T:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, ValueError, TypeError, OverflowError, RecursionError) as error:
        raise InvalidInputError(f"Malformed data: {error}") from error


def inflate(data: bytes, most_bytes: int) -> bytes:
    inflater = zlib.decompressobj()
    try:
        plain = inflater.decompress(data, most_bytes + 1)
    except zlib.error as error:
        raise InvalidInputError(f"Malformed data: {error}") from error
    require(inflater.eof and len(plain) <= most_bytes, f"it is cut short, or expands to over {most_bytes} bytes")
    return plain


def require(is_sound: object, flaw: str) -> None:
    if not is_sound:
        raise InvalidInputError(f"Malformed data: {flaw}.")
