"""A checksum around small records, so that a rotten one is never believed."""

import zlib


def seal(body: bytes) -> bytes:
    return body + zlib.crc32(body).to_bytes(4, "little")


def unseal(data: bytes) -> bytes | None:
    return data[:-4] if len(data) > 4 and seal(data[:-4]) == data else None
