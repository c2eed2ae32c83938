"""The certificate that opens our own etcd members. Whoever has the operator's token can derive it."""

import hmac
import os
import ssl
from collections.abc import Sequence
from datetime import datetime
from functools import cache
from ipaddress import ip_address


class TokenCertificate:
    """Both ends of a connection show this certificate, and trust no other."""

    def __init__(self, token: str, hosts: Sequence[str]) -> None:
        self._certificate, self._key = map(_file_in_memory, _derive(token, hosts))
        self.client, self.server = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        for context in (self.client, self.server):
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_verify_locations(self._certificate)
            context.load_cert_chain(self._certificate, self._key)

    def etcd_options(self, prefix: str = "") -> list[str]:
        """The options for etcd's client port, or with the prefix `peer-` for its peer port."""
        return [
            f"--{prefix}client-cert-auth",
            f"--{prefix}trusted-ca-file={self._certificate}",
            f"--{prefix}cert-file={self._certificate}",
            f"--{prefix}key-file={self._key}",
        ]


@cache
def client_port_certificate(token: str) -> TokenCertificate:
    """It names no real host, since a coordinator need not know all members and may reach one under any name."""
    certificate = TokenCertificate(token, ["localhost"])
    certificate.client.check_hostname = False
    return certificate


def _derive(token: str, hosts: Sequence[str]) -> tuple[bytes, bytes]:
    """Return a self-signed certificate and its key, the same bytes every time, and valid whatever a clock says."""
    from cryptography import x509  # slow to import, and only our own members and their clients need it
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

    def named(host: str) -> x509.GeneralName:
        try:
            return x509.IPAddress(ip_address(host))
        except ValueError:
            return x509.DNSName(host)

    key = Ed25519PrivateKey.from_private_bytes(hmac.digest(token.encode(), b"etcd peers", "sha256"))
    name = x509.Name.from_rfc4514_string("CN=Shardline etcd member")
    certificate = (
        x509.CertificateBuilder(issuer_name=name, subject_name=name, public_key=key.public_key(), serial_number=1)
        .not_valid_before(datetime(1970, 1, 1))
        .not_valid_after(datetime(9999, 12, 31))
        .add_extension(x509.SubjectAlternativeName(map(named, hosts)), critical=False)
        .sign(key, None)
    )
    return certificate.public_bytes(Encoding.PEM), key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())


def _file_in_memory(content: bytes) -> str:
    """Return a path that only our user can open. It outlasts `exec`, since etcd reads it for every connection."""
    descriptor = os.memfd_create("etcd-certificate", 0)
    os.write(descriptor, content)
    return f"/proc/{os.getpid()}/fd/{descriptor}"
