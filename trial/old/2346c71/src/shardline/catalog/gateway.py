"""Calls to one etcd member's JSON gateway.

The gateway sends keys and values as base64 and 64-bit numbers as strings, and omits false and zero fields.
"""

import hashlib
import hmac
import io
import json
import re
import secrets
import socket
import ssl
import time
from base64 import b64encode
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Any, Self
from urllib.parse import unquote, urlsplit

from shardline.catalog.interface import TooLargeError
from shardline.errors import InvalidInputError, UnavailableError, VersionError
from shardline.rpc.auth.tls import etcd_context, etcd_tls_folder

ATTEMPT_SECONDS = 1.0
"""A paused member accepts connections and never answers, so every wait needs an end."""

CALL_SECONDS = 8.0
"""The wait for a member that has just shown itself alive, since its disk may be busy. etcd gives up after 7 s."""

GRPC_INVALID_ARGUMENT = 3

_TOO_LARGE = "etcdserver: request is too large", "received message larger than max"
"""etcd says the first before it proposes a write. gRPC says the second of one that is far too large to pass on."""

_WAITS_PER_REPLY = 4
"""A whole reply may take so many times as long as one wait. Otherwise a stranger could hold us with a trickle."""

CHALLENGE_HEADER, PROOF_HEADER = "Shardline-Challenge", "Shardline-Proof"
"""Members that Shardline runs send a challenge on each connection. Any other etcd sends none, and gets no proof."""

NEEDS_LEADER_HEADER = "Grpc-Metadata-hasleader"
"""With this header a member that has no leader refuses at once, where it would have us wait."""


class Proofs:
    """Proves each request and each reply of one connection to a gate, so that a stranger can add or change none."""

    def __init__(self, token: str, challenge: str, nonce: str) -> None:
        self.nonce = nonce
        # Without the prefix, an impostor could choose a challenge whose key is the job token or a handshake's proof.
        self._key = hmac.digest(token.encode(), json.dumps(["etcd connection", challenge, nonce]).encode(), "sha256")
        self._requests = 0

    def of_request(self, verb_and_path: str, needs_leader: bool, size: int, digest: str) -> str:
        """The body is named by its size and digest, so that the gate reads none that a stranger sends."""
        self._requests += 1
        return self._prove("request", verb_and_path, needs_leader, size, digest)

    def of_reply(self, member: str, status: int, body: bytes) -> str:
        return self._prove("reply", member, status, digest_of(body))

    def _prove(self, *said: object) -> str:
        return hmac.digest(self._key, json.dumps([self._requests, *said]).encode(), "sha256").hex()


class _HurriedReader(io.RawIOBase):
    def __init__(self, source: Any, seconds: float) -> None:
        self._source, self._deadline = source, time.monotonic() + seconds

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> Any:
        if time.monotonic() > self._deadline:
            raise TimeoutError("timed out")
        return self._source.readinto(buffer)

    def close(self) -> None:
        self._source.close()
        super().close()


class _HurriedResponse(HTTPResponse):
    def __init__(self, sock: socket.socket, *arguments: Any, **options: Any) -> None:
        super().__init__(sock, *arguments, **options)
        seconds = _WAITS_PER_REPLY * (sock.gettimeout() or CALL_SECONDS)
        self.fp = io.BufferedReader(_HurriedReader(self.fp.detach(), seconds))


class Gateway:
    """One connection to the member at `url`, made on first use. Nothing is ever sent twice.

    `timeout` bounds connecting and each `get`, which needs neither a disk nor a quorum. A `call` has longer.
    With `needs_gate`, only a member that Shardline runs is believed, and with `member`, only the one of that name.
    """

    def __init__(
        self,
        url: str,
        token: str,
        timeout: float = ATTEMPT_SECONDS,
        tls: ssl.SSLContext | None = None,
        *,
        needs_gate: bool = False,
        member: str = "",
    ) -> None:
        scheme, address = split_url(url)
        self._url = url
        self._token = token
        self._timeout = timeout
        self._needs_gate, self._member = needs_gate or bool(member), member
        self._proofs: Proofs | None = None
        if scheme == "https":
            if tls is None and (folder := etcd_tls_folder()):
                tls = etcd_context(folder, ssl.PROTOCOL_TLS_CLIENT)
            self._connection: HTTPConnection = HTTPSConnection(address, timeout=timeout, context=tls)
        else:
            self._connection = HTTPConnection(address, timeout=timeout)
        self._connection.response_class = _HurriedResponse

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()

    @property
    def has_gate(self) -> bool:
        return self._proofs is not None

    def get(self, path: str) -> Any:
        return self._request("GET", path, b"", False, self._timeout)

    def call(self, method: str, request: dict[str, Any], needs_leader: bool = True) -> Any:
        if self._connection.sock is None:
            self.get("/version")  # for the challenge
        body = json.dumps(request).encode()
        return self._request("POST", f"/v3/{method}", body, needs_leader, max(self._timeout, CALL_SECONDS))

    def _request(self, verb: str, path: str, body: bytes, needs_leader: bool, timeout: float) -> Any:
        """The first request gets the challenge. From then on, only a reply that carries its proof is believed.

        So the first request is a `get`, whose failure says only that the member is unavailable.
        """
        headers, proofs = {NEEDS_LEADER_HEADER: "true"} if needs_leader else {}, self._proofs
        if proofs:
            proof = proofs.of_request(f"{verb} {path}", needs_leader, len(body), digest := digest_of(body))
            headers[PROOF_HEADER] = f"{proofs.nonce} {digest} {proof}"
        try:
            if self._connection.sock:
                self._connection.sock.settimeout(timeout)
            self._connection.request(verb, path, body or None, headers)
            response = self._connection.getresponse()
            reply = json.loads(answer := response.read())
        except (OSError, HTTPException, ValueError, RecursionError, MemoryError, OverflowError) as error:
            raise UnavailableError(f"etcd at {self._url} did not answer: {error}") from error
        if proofs:
            self._require_proof(proofs, response.getheader(PROOF_HEADER) or "", response.status, answer)
        elif challenge := response.getheader(CHALLENGE_HEADER):
            self._proofs = Proofs(self._token, challenge, secrets.token_hex(16))
        elif self._needs_gate:
            advice = "" if self._member else " If you started that etcd yourself, give the coordinators --own-etcd."
            raise UnavailableError(f"What answers at {self._url} is not a member that Shardline runs.{advice}")
        if response.status == 200:
            return reply
        reply = reply if isinstance(reply, dict) else {}
        refusal = f"etcd at {self._url} refused {path}: {reply.get('message')}"
        if verb == "GET" or (self.has_gate and not proofs):
            raise UnavailableError(refusal)
        if any(words in refusal for words in _TOO_LARGE):
            raise TooLargeError(refusal)
        raise (InvalidInputError if reply.get("code") == GRPC_INVALID_ARGUMENT else UnavailableError)(refusal)

    def _require_proof(self, proofs: Proofs, header: str, status: int, body: bytes) -> None:
        proof, _, member = header.partition(" ")
        if not hmac.compare_digest(proof.encode(), proofs.of_reply(member, status, body).encode()):
            raise UnavailableError(
                f"etcd at {self._url} has not proved its answer. It takes the operator's token, the one that the "
                "member has in SHARDLINE_TOKEN, and the same release of Shardline."
            )
        if self._member and unquote(member) != self._member:
            raise UnavailableError(f"{unquote(member)} answers at {self._url}, which is the address of {self._member}.")


def digest_of(body: bytes) -> str:
    return hashlib.sha256(body).hexdigest()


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
