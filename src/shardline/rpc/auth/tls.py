"""What an end shows and demands in TLS. A user's folder holds three files: ca.pem, cert.pem and key.pem."""

import contextlib
import os
import ssl
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

from shardline.errors import InvalidInputError
from shardline.native.openssl import Context
from shardline.rpc.auth.certificate import throwaway_certificate

# The first variable names a folder of certificates, which all ends must then have as well as the token. The second
# gives etcd another authority, which is needed only where jobs can reach an etcd that you started yourself.
TLS_VARIABLE, ETCD_TLS_VARIABLE = "SHARDLINE_TLS", "SHARDLINE_ETCD_TLS"
# In place of a folder, this sends payloads in clear text to an end that has it too. That spares each end 0.25 to 0.55 s
# of CPU a GB, but whoever can watch the network then reads checkpoints, and whoever can change packets forges them. Use
# it only if you trust the network and every user of its machines. See journal/encrypted-by-default.md.
OFF = "off"
CHEAP_GROUP = "prime256v1"
"""A server must name its groups, or a stranger could choose a costly one. Python's `ssl` takes only one, and all
clients have this, which is P-256."""


class Tls(NamedTuple):
    folder: Path | None
    """None if the user has no certificates."""
    allows_clear_payloads: bool

    def context(self, is_server: bool) -> Context:
        return _with_certificates(self.folder) if self.folder else _without_certificates(is_server)


def tls_environment() -> dict[str, str]:
    """The variables that are set, in a form that means the same to a child with another working directory."""
    values = {name: os.environ.get(name) for name in (TLS_VARIABLE, ETCD_TLS_VARIABLE)}
    return {name: value if value == OFF else os.path.abspath(value) for name, value in values.items() if value}


def tls_from_environment() -> Tls:
    """Raise if the user's certificates are bad."""
    value = tls_environment().get(TLS_VARIABLE)
    if folder := _as_folder(value):
        _with_certificates(folder)
    return Tls(folder, allows_clear_payloads=value == OFF)


def etcd_tls_folder() -> Path | None:
    values = tls_environment()
    return _as_folder(values.get(ETCD_TLS_VARIABLE) or values.get(TLS_VARIABLE))


def _as_folder(value: str | None) -> Path | None:
    return Path(value) if value and value != OFF else None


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
def _with_certificates(folder: Path) -> Context:
    """No host name is checked, since agents' addresses change. The token's proof is bound to the session."""
    with _loading(folder):
        (context := Context()).show_and_demand(folder / "ca.pem", folder / "cert.pem", folder / "key.pem")
    return context


@cache
def _without_certificates(is_server: bool) -> Context:
    context = Context()
    if is_server:
        context.show(*throwaway_certificate())
    return context


@contextlib.contextmanager
def _loading(folder: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInputError(
            f"TLS needs ca.pem, cert.pem and an unencrypted key.pem in {folder}, but: {error.strerror or error}."
        ) from error
