"""A store has two tokens. The operator's may do anything. The job token, made from it, may only save and restore."""

import hmac

from shardline.errors import AuthenticationError
from shardline.rpc.config import token_from_environment

_JOB_PREFIX = "job-"


def is_job_token(token: str) -> bool:
    return token.startswith(_JOB_PREFIX)


def job_token(token: str) -> str:
    """Derive the job token from either token. The operator's token cannot be worked out from it."""
    return token if is_job_token(token) else _JOB_PREFIX + hmac.digest(token.encode(), b"job token", "sha256").hex()


def server_token_from_environment() -> str:
    token = token_from_environment()
    if is_job_token(token):
        raise AuthenticationError("SHARDLINE_TOKEN holds a job token. A server needs the operator's.")
    return token
