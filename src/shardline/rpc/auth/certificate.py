"""A throwaway certificate. TLS wants one, but nobody trusts it: the token proves who is at each end of a session.

It is written out in DER here, since importing `cryptography.x509` would add 60 ms to the start of every agent.
"""

import secrets

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

_INTEGER, _BITS, _OCTETS, _OID, _TEXT, _TIME, _LONG_TIME, _SEQUENCE, _SET = 2, 3, 4, 6, 12, 23, 24, 48, 49


def throwaway_certificate() -> tuple[bytes, bytes]:
    """Return a self-signed certificate (RFC 5280) and its key (RFC 8410)."""
    key = Ed25519PrivateKey.from_private_bytes(seed := secrets.token_bytes(32))
    ed25519 = _der(_SEQUENCE, _der(_OID, b"\x2b\x65\x70"))
    name = _der(_SEQUENCE, _der(_SET, _der(_SEQUENCE, _der(_OID, b"\x55\x04\x03"), _der(_TEXT, b"Shardline"))))
    always = _der(_SEQUENCE, _der(_TIME, b"700101000000Z"), _der(_LONG_TIME, b"99991231235959Z"))
    public = _der(_SEQUENCE, ed25519, _der(_BITS, b"\0", key.public_key().public_bytes_raw()))
    signed = _der(_SEQUENCE, _der(_INTEGER, b"\1"), ed25519, name, always, name, public)
    return (
        _der(_SEQUENCE, signed, ed25519, _der(_BITS, b"\0", key.sign(signed))),
        _der(_SEQUENCE, _der(_INTEGER, b"\0"), ed25519, _der(_OCTETS, _der(_OCTETS, seed))),
    )


def _der(kind: int, *parts: bytes) -> bytes:
    """The parts must have fewer than 256 bytes."""
    size = len(content := b"".join(parts))
    return bytes([kind, size] if size < 0x80 else [kind, 0x81, size]) + content
