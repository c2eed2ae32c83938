"""Certificates. A folder holds three files: ca.pem, cert.pem and key.pem."""

import os
import re
import ssl
from functools import cache
from pathlib import Path
from typing import NamedTuple

from shardline.errors import InvalidInputError

TLS_VARIABLE, ETCD_TLS_VARIABLE = "SHARDLINE_TLS", "SHARDLINE_ETCD_TLS"


class Tls(NamedTuple):
    client: ssl.SSLContext
    server: ssl.SSLContext
    certificate: bytes
    """Our own, as a peer sees it."""


def tls_environment() -> dict[str, str]:
    """The variables that are set, in a form that means the same to a child with another working directory."""
    names = TLS_VARIABLE, ETCD_TLS_VARIABLE
    return {name: os.path.abspath(folder) for name in names if (folder := os.environ.get(name))}


def tls_from_environment() -> Tls | None:
    folder = tls_environment().get(TLS_VARIABLE)
    return _between_roles(Path(folder)) if folder else None


def etcd_tls_folder() -> Path | None:
    folders = tls_environment()
    folder = folders.get(ETCD_TLS_VARIABLE) or folders.get(TLS_VARIABLE)
    return Path(folder) if folder else None


@cache
def etcd_context(folder: Path, protocol: ssl._SSLMethod) -> ssl.SSLContext:
    """A client checks the member's host name, and takes TLS 1.2 too: the etcd may be somebody else's."""
    return _load(folder, protocol)


@cache
def _between_roles(folder: Path) -> Tls:
    client, server = _load(folder, ssl.PROTOCOL_TLS_CLIENT), _load(folder, ssl.PROTOCOL_TLS_SERVER)
    client.minimum_version = server.minimum_version = ssl.TLSVersion.TLSv1_3
    client.check_hostname = False  # agents' addresses come and go; the token's proof is bound to the certificate
    server.num_tickets = 0  # a session ticket that arrived unasked would make an idle connection look hung up
    chain = re.findall(r"-+BEGIN CERTIFICATE-+.*?-+END CERTIFICATE-+", (folder / "cert.pem").read_text(), re.DOTALL)
    return Tls(client, server, ssl.PEM_cert_to_DER_cert(chain[0]))


def _load(folder: Path, protocol: ssl._SSLMethod) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(folder / "ca.pem")
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem", password="")  # or OpenSSL would prompt
    except OSError as error:
        raise InvalidInputError(
            f"TLS needs ca.pem, cert.pem and an unencrypted key.pem in {folder}, but: {error.strerror}."
        ) from error
    return context
