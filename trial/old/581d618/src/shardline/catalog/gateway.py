"""Calls to one etcd member's JSON gateway.

The gateway sends keys and values as base64 and 64-bit numbers as strings, and omits false and zero fields.
"""

import json
import re
from base64 import b64encode
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any, Self
from urllib.parse import urlsplit

from shardline.errors import InvalidInputError, UnavailableError, VersionError

ATTEMPT_SECONDS = 1.0
"""A paused member accepts connections and never answers, so every wait needs an end."""

GRPC_INVALID_ARGUMENT = 3


class Gateway:
    """One connection to the member at `url`, made on first use. Nothing is ever sent twice."""

    def __init__(self, url: str, timeout: float = ATTEMPT_SECONDS) -> None:
        scheme, address = split_url(url)
        self._url = url
        self._connection = (HTTPSConnection if scheme == "https" else HTTPConnection)(address, timeout=timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()

    def get(self, path: str) -> Any:
        return self._request("GET", path, None, {})

    def call(self, method: str, request: dict[str, Any]) -> Any:
        # With this header a member that has no leader refuses at once, where it would have us wait.
        headers = {"Grpc-Metadata-hasleader": "true"}
        return self._request("POST", f"/v3/{method}", json.dumps(request).encode(), headers)

    def _request(self, verb: str, path: str, body: bytes | None, headers: dict[str, str]) -> Any:
        try:
            self._connection.request(verb, path, body, headers)
            response = self._connection.getresponse()
            reply = json.loads(response.read())
        except (OSError, HTTPException, ValueError) as error:
            raise UnavailableError(f"etcd at {self._url} did not answer: {error}") from error
        if response.status == 200:
            return reply
        refusal = f"etcd at {self._url} refused {path}: {reply.get('message')}"
        raise (InvalidInputError if reply.get("code") == GRPC_INVALID_ARGUMENT else UnavailableError)(refusal)


def split_url(url: str) -> tuple[str, str]:
    """Return the scheme and the host:port of an etcd URL."""
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not re.fullmatch(r".+:\d+", parts.netloc):
        raise InvalidInputError(f"{url!r} is not an etcd URL such as http://127.0.0.1:2379.")
    return parts.scheme, parts.netloc


def encode(data: bytes) -> str:
    return b64encode(data).decode()


def require_safe_version(version: str) -> None:
    """Refuse the releases in which a crash can lose an acknowledged write or make members diverge."""
    number = tuple(int(part) for part in re.findall(r"\d+", version)[:3])
    if number < (3, 4, 22) or (3, 5, 0) <= number <= (3, 5, 5):
        raise VersionError(f"etcd {version} can lose acknowledged writes. Use 3.4.22+, 3.5.6+ or a later series.")
