"""Certificates. A folder holds three files: ca.pem, cert.pem and key.pem."""

import contextlib
import os
import re
import ssl
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

from shardline.errors import InvalidInputError
from shardline.native.openssl import Context

# TLS keeps checkpoints from those who can watch the network. It is off because it needs certificates, and costs speed:
# an agent took 3.11 GB/s from its peers with it, and 4.32 without. Turn it on unless you trust the network and every
# user of its machines. The second variable gives etcd another authority, which is needed only where jobs can reach an
# etcd that you started yourself. See journal/security.md and journal/tls-on-threads.md.
TLS_VARIABLE, ETCD_TLS_VARIABLE = "SHARDLINE_TLS", "SHARDLINE_ETCD_TLS"
CHEAP_GROUP = "prime256v1"
"""A server must name its groups, or a stranger could choose a costly one. Python's `ssl` takes only one, and all
clients have this, which is P-256."""


class Tls(NamedTuple):
    context: Context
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
    context = ssl.SSLContext(protocol)
    context.verify_mode = ssl.CERT_REQUIRED
    if protocol == ssl.PROTOCOL_TLS_SERVER:
        context.set_ecdh_curve(CHEAP_GROUP)
    with _loading(folder):
        context.load_verify_locations(folder / "ca.pem")
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem", password="")  # or OpenSSL would prompt
    return context


@cache
def _between_roles(folder: Path) -> Tls:
    """No host name is checked, since agents' addresses change. The token's proof is bound to the certificate."""
    with _loading(folder):
        context = Context(folder / "ca.pem", folder / "cert.pem", folder / "key.pem")
    chain = re.findall(r"-+BEGIN CERTIFICATE-+.*?-+END CERTIFICATE-+", (folder / "cert.pem").read_text(), re.DOTALL)
    return Tls(context, ssl.PEM_cert_to_DER_cert(chain[0]))


@contextlib.contextmanager
def _loading(folder: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInputError(
            f"TLS needs ca.pem, cert.pem and an unencrypted key.pem in {folder}, and OpenSSL 3, but: "
            f"{error.strerror or error}."
        ) from error
