"""A store has two tokens. The operator's may do anything. The job token, made from it, may only save and restore.

A job token is a secret that all jobs share, followed by the public half of the store's key.
"""

import hmac
import re
from functools import lru_cache

from shardline.errors import AuthenticationError
from shardline.rpc.auth.names import ServerKey
from shardline.rpc.config import token_from_environment

_JOB_PREFIX = "job-"
_GUEST_PREFIX = _JOB_PREFIX + "0" * 64
_WITHOUT_A_KEY = re.compile(_JOB_PREFIX + "[0-9a-f]{64}")


def is_job_token(token: str) -> bool:
    return token.startswith(_JOB_PREFIX)


def job_token(token: str) -> str:
    """Derive the job token from either token. The operator's token cannot be worked out from it."""
    if _WITHOUT_A_KEY.fullmatch(token):
        raise AuthenticationError(
            "SHARDLINE_TOKEN holds a job token of an earlier release, which cannot tell the store's servers from other "
            "jobs. Have the operator run `shardline token` again, and use what that prints."
        )
    if is_job_token(token):
        return token
    return _JOB_PREFIX + (hmac.digest(token.encode(), b"job token", "sha256") + store_key(token).public).hex()


def guest_token(key: str) -> str:
    """A job token with no secret in it. Its holder can still tell the server that has this public key from others."""
    return _GUEST_PREFIX + key


def reading_token(secret: str, key: str) -> str:
    """It opens the door of the coordinator with this public key, to one who has read the secret in the storage."""
    return _JOB_PREFIX + secret + key


def roster_token(roster: int) -> str:
    """A guest's token for the agents of a launch. A new coordinator shares no secret with them, but has the record."""
    return guest_token(f"{roster:x}")


def is_guest_token(token: str) -> bool:
    return token.startswith(_GUEST_PREFIX)


@lru_cache(maxsize=8)
def store_key(operators_token: str) -> ServerKey:
    return ServerKey(hmac.digest(operators_token.encode(), b"store key", "sha256"))


def is_store_key(public: bytes, token: str) -> bool:
    return job_token(token).endswith(public.hex())


def server_token_from_environment() -> str:
    token = token_from_environment()
    if is_job_token(token):
        raise AuthenticationError("SHARDLINE_TOKEN holds a job token. A server needs the operator's.")
    return token
