"""How members know each other on their peer ports: by one certificate, which each derives from the operator's token."""

import hmac
import os
import ssl
from collections.abc import Iterable
from datetime import datetime
from ipaddress import ip_address

from shardline import linux
from shardline.catalog.gateway import split_url
from shardline.rpc.auth.tls import CHEAP_GROUP
from shardline.rpc.config import parse_address


class PeerTls:
    def __init__(self, token: str, peer_urls: Iterable[str]) -> None:
        hosts = sorted({parse_address(split_url(url)[1])[0] for url in peer_urls})
        certificate, key = map(_file_in_memory, _derive(token, hosts))
        self.client, self.server = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        for context in (self.client, self.server):
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_verify_locations(certificate)
            context.load_cert_chain(certificate, key)
        self.server.set_ecdh_curve(CHEAP_GROUP)
        self.etcd_options = [
            "--peer-client-cert-auth",
            f"--peer-trusted-ca-file={certificate}",
            f"--peer-cert-file={certificate}",
            f"--peer-key-file={key}",
        ]


def _derive(token: str, hosts: list[str]) -> tuple[bytes, bytes]:
    """Return a self-signed certificate and its key, the same bytes every time, and valid whatever a clock says."""
    from cryptography import x509  # slow to import, and only members need it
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
    descriptor = linux.memfd_create("etcd-peers", inheritable=True)
    os.write(descriptor, content)
    return f"/proc/{os.getpid()}/fd/{descriptor}"
