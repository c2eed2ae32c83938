"""A run token is a job token that opens only some runs.

An agent that has one team's token must judge a caller with another's, so no shared secret can prove a scope. Instead
the token has a private key, and a grant that gives this key its scope. Grants are signed with a key that is derived
from the job token. The token's secret, which all run tokens share, only keeps strangers out of the handshake.
"""

import base64
import hmac
from functools import lru_cache

import msgspec

from shardline.errors import AuthenticationError, InvalidInputError
from shardline.protocol.messages import Credential
from shardline.protocol.scope import Scope
from shardline.rpc.auth.names import ServerKey, signer_of
from shardline.rpc.auth.tokens import job_token

_PREFIX = "job-for-"
_KEY_DIGITS = 64
_SCOPE_BYTES_MAX = 1024
_GRANT, _CLIENT = b"grant", b"client"
"""What is signed begins with one of these. A server's signature begins with neither."""


class _Contents(msgspec.Struct, frozen=True, array_like=True):
    secret: bytes
    seed: bytes
    scope: Scope
    grant: bytes


def is_run_token(token: str) -> bool:
    return token.startswith(_PREFIX)


def run_token(token: str, scope: Scope) -> str:
    """Derive it from the operator's token or the job token. One scope always gives the same."""
    if is_run_token(token := job_token(token)):
        raise AuthenticationError("SHARDLINE_TOKEN holds a token for some runs. Making another takes the operator's.")
    if len(packed := msgspec.msgpack.encode(scope)) > _SCOPE_BYTES_MAX:
        raise InvalidInputError(f"A token's patterns may take {_SCOPE_BYTES_MAX} bytes, and these take {len(packed)}.")
    secret, issuer, seed = (
        hmac.digest(token.encode(), each, "sha256") for each in (b"shared", b"issuer", b"key" + packed)
    )
    grant = ServerKey(issuer).prove(_granted(ServerKey(seed).public, scope))
    contents = base64.urlsafe_b64encode(msgspec.msgpack.encode(_Contents(secret, seed, scope, grant))).rstrip(b"=")
    return _PREFIX + contents.decode() + token[-_KEY_DIGITS:]


def scope_of(token: str) -> Scope | None:
    """None stands for all runs."""
    return _opened(token)[0].scope if is_run_token(token) else None


def shared_secret(token: str) -> str:
    return _opened(token)[0].secret.hex()


def credential(token: str, said: bytes) -> Credential:
    """`said` is all of one handshake, so the server cannot show the result to another."""
    contents, key, _ = _opened(token)
    return Credential(contents.scope, contents.grant, key.prove(_CLIENT + said))


def check_credential(shown: Credential, said: bytes, own_token: str) -> Scope:
    holder = signer_of(shown.proof, _CLIENT + said)
    if not holder or signer_of(shown.grant, _granted(holder, shown.scope)) != _opened(own_token)[2]:
        raise ConnectionRefusedError("wrong credential")
    return shown.scope


@lru_cache(maxsize=64)
def _opened(token: str) -> tuple[_Contents, ServerKey, bytes]:
    """Return its contents, its key, and the public key that signs grants. The job token grants itself all runs."""
    text = (token if is_run_token(token) else run_token(token, Scope(("*",))))[len(_PREFIX) : -_KEY_DIGITS]
    try:
        contents = msgspec.msgpack.decode(base64.urlsafe_b64decode(text + "=="), type=_Contents)
        key = ServerKey(contents.seed)
        if issuer := signer_of(contents.grant, _granted(key.public, contents.scope)):
            return contents, key, issuer
    except (ValueError, msgspec.DecodeError):
        pass
    raise AuthenticationError("The token is damaged or cut short. Use all that `shardline token` prints.")


def _granted(holder: bytes, scope: Scope) -> bytes:
    return _GRANT + holder + msgspec.msgpack.encode(scope)
