"""The addresses of a host's agents, and how a worker tells why a service agent on its machine is not its own."""

import contextlib
import hashlib
import os
from collections.abc import Callable
from pathlib import Path
from urllib.parse import quote, unquote

from shardline.objects.address import has_servers
from shardline.protocol import PROTOCOL_VERSION
from shardline.rpc.auth.tls import TLS_VARIABLE, tls_environment
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import parse_store
from shardline.rpc.host_token import AGENT_TOKEN_VARIABLE, lasting_identity

_PREFIX = "shardline-service-"
_STORE, _TOKEN = "store address", "token"


def agent_identity(store: str, host: str, token: str) -> dict[str, object]:
    """What a worker and its agent must have in common, under the names that a warning gives them."""
    return {
        "protocol version": PROTOCOL_VERSION,
        "user": os.geteuid(),
        _STORE: sorted({address.lower() for address in parse_store(store)}) if has_servers(store) else store,
        "host name": host,
        _TOKEN: job_token(token),
        TLS_VARIABLE: tls_environment().get(TLS_VARIABLE),
    }


def service_address(store: str, host: str, token: str) -> str:
    """Only `shardline agent --stay` listens here. The name has a digest of each part of its identity."""
    return "\0" + _PREFIX + "-".join(_digests(store, host, token).values())


def folder_name(store: str, host: str, token: str) -> str:
    """Where a host's agents keep their files. It outlasts an upgrade, so the next agent can remove what is left."""
    return _folder_name(agent_identity(store, host, token), host, lasting_identity(store, token))


def folder_test(store: str, token: str) -> Callable[[str], bool]:
    """Return a test of whether a folder's name is one for this user and this store, on a host of any name."""
    identity, of_the_store = agent_identity(store, "", token), lasting_identity(store, token)
    return lambda name: name == _folder_name(identity, unquote(name.partition("-")[2].rpartition("-")[0]), of_the_store)


def _folder_name(identity: dict[str, object], host: str, of_the_store: object) -> str:
    lasting = repr([identity["user"], identity[_STORE], host, of_the_store])
    return f"shardline-{quote(host, safe='')[:100]}-{hashlib.sha256(lasting.encode()).hexdigest()[:16]}"


def describe_nearest_service(store: str, host: str, token: str) -> str:
    """Say how a service agent that seems meant for this store differs from this worker, or return "" if none does."""
    ours, names = _digests(store, host, token), set()
    with contextlib.suppress(OSError):
        words = Path("/proc/net/unix").read_text(errors="replace").split()
        names = {word.removeprefix("@" + _PREFIX) for word in words if word.startswith("@" + _PREFIX)}
    services = [dict(zip(ours, name.split("-"), strict=False)) for name in sorted(names)]
    differences = [[part for part in ours if theirs.get(part) != ours[part]] for theirs in services]
    # One with another address and another token too is another store's, and no mistake.
    nearest = min((parts for parts in differences if not {_STORE, _TOKEN} <= set(parts)), key=len, default=None)
    if not nearest:
        return ""
    found = f"A service agent runs on this machine, but with another {' and another '.join(nearest)}."
    if _TOKEN in nearest and not has_servers(store):
        found += f" Its /dev/shm or its view of the storage differs, so give both the same {AGENT_TOKEN_VARIABLE}."
    return found


def _digests(store: str, host: str, token: str) -> dict[str, str]:
    parts = agent_identity(store, host, token).items()
    return {name: hashlib.sha256(repr(value).encode()).hexdigest()[:12] for name, value in parts}
