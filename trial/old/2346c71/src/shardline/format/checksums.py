"""A checksum around small records, so that a rotten one is never believed."""

import zlib


def with_crc(body: bytes) -> bytes:
    return body + zlib.crc32(body).to_bytes(4, "little")


def without_crc(data: bytes) -> bytes | None:
    return data[:-4] if len(data) > 4 and with_crc(data[:-4]) == data else None
