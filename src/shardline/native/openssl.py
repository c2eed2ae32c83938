"""TLS 1.3 from the OpenSSL that `cryptography` brings, so it does not matter how Python itself was built.

Python's `ssl` module moves one record of 16 KiB in each call, which holds a process to what one core can encrypt. The
OpenSSL of many systems is also three times as slow. pyOpenSSL rests on the same bindings, and on each call made here.
journal/encrypted-by-default.md has the figures.
"""

import ctypes
import os
from pathlib import Path
from typing import Any

from cryptography.hazmat.bindings._rust import _openssl

from shardline.native.library import kernels

_ffi: Any = _openssl.ffi
_lib: Any = _openssl.lib
_FOR_THE_PUMP = (
    *("SSL_clear_mode", "SSL_do_handshake", "SSL_get_error", "SSL_pending"),
    *("SSL_read", "SSL_set_bio", "SSL_set_mode", "SSL_write"),
    *("BIO_get_mem_data", "BIO_new_mem_buf", "BIO_read", "BIO_set_mem_eof_return", "ERR_clear_error"),
)
_CIPHERS = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384"
_GROUPS = b"X25519:P-256", b"P-256"  # In FIPS mode, OpenSSL may lack the first.
_SECURITY_LEVEL = b"DEFAULT@SECLEVEL=2"  # It refuses RSA keys below 2,048 bits, which OpenSSL 3.0 allows by default.
_EXPORTER_LABEL, _BINDING_BYTES = b"EXPORTER-Channel-Binding", 32  # RFC 9266
_REFUSALS = "certificate", "unknown ca", "decrypt error"
"""Damage on the way gives none of these reasons."""


class CertificateRefusedError(ConnectionError):
    """One end does not trust the other's certificate."""


class Context:
    """What an end shows and what it demands. It lasts as long as the process."""

    def __init__(self) -> None:
        _lib.ERR_clear_error()
        self.handle = handle = _require(_lib.SSL_CTX_new(_lib.TLS_method()))
        _require(_lib.SSL_CTX_set_min_proto_version(handle, _lib.TLS1_3_VERSION))
        _require(_lib.SSL_CTX_set_cipher_list(handle, _SECURITY_LEVEL))
        _require(_lib.SSL_CTX_set_ciphersuites(handle, _CIPHERS))
        # A stranger chooses among these. A large one would hold up the event loop.
        _require(any(_lib.SSL_CTX_set1_curves_list(handle, groups) for groups in _GROUPS))
        _lib.SSL_CTX_set_mode(handle, _lib.SSL_MODE_RELEASE_BUFFERS)
        _lib.SSL_CTX_set_options(handle, _lib.SSL_OP_NO_TICKET)  # No session is ever resumed.
        _lib.SSL_CTX_set_session_cache_mode(handle, _lib.SSL_SESS_CACHE_OFF)

    def show(self, certificate: bytes, key: bytes) -> None:
        """Both are in DER."""
        parsed = _ffi.gc(_require(_lib.d2i_X509_bio(_reading(certificate), _ffi.NULL)), _lib.X509_free)
        _require(_lib.SSL_CTX_use_certificate(self.handle, parsed))
        self._use_key(_lib.d2i_PrivateKey_bio(_reading(key), _ffi.NULL))

    def show_and_demand(self, authority: Path, certificate: Path, key: Path) -> None:
        _lib.SSL_CTX_set_verify(self.handle, _lib.SSL_VERIFY_PEER | _lib.SSL_VERIFY_FAIL_IF_NO_PEER_CERT, _ffi.NULL)
        _require(_lib.SSL_CTX_load_verify_locations(self.handle, bytes(authority), _ffi.NULL))
        _require(_lib.SSL_CTX_use_certificate_chain_file(self.handle, bytes(certificate)))
        text, no_password = key.read_bytes(), _ffi.new("char[]", b"")  # OpenSSL would otherwise prompt for one.
        self._use_key(_lib.PEM_read_bio_PrivateKey(_reading(text), _ffi.NULL, _ffi.NULL, no_password))

    def _use_key(self, key: Any) -> None:
        key = _ffi.gc(_require(key), _lib.EVP_PKEY_free)
        _require(_lib.SSL_CTX_use_PrivateKey(self.handle, key))
        _require(_lib.SSL_CTX_check_private_key(self.handle))


class Session:
    """One end of one connection. It reads and writes memory, and native/pump.c makes it do so."""

    def __init__(self, context: Context, is_server: bool) -> None:
        self._handle = _ffi.gc(_require(_lib.SSL_new(context.handle)), _lib.SSL_free)
        arrived, sealed = (_require(_lib.BIO_new(_lib.BIO_s_mem())) for _ in range(2))
        _lib.SSL_set_bio(self._handle, arrived, sealed)
        (_lib.SSL_set_accept_state if is_server else _lib.SSL_set_connect_state)(self._handle)
        self.addresses = tuple(map(_address_of, (self._handle, arrived, sealed)))

    def binding(self) -> bytes:
        """Return a secret that the two ends of this session share, and that no other session can be made to have."""
        secret, label = _ffi.new("unsigned char[]", _BINDING_BYTES), _EXPORTER_LABEL
        arguments = secret, _BINDING_BYTES, label, len(label), _ffi.NULL, 0, 0
        _require(_lib.SSL_export_keying_material(self._handle, *arguments) == 1)
        return bytes(secret)

    def is_within_client_hello(self) -> bool:
        return bool(_ffi.string(_lib.SSL_state_string_long(self._handle)).endswith(b"read client hello"))

    def failure(self) -> ConnectionError:
        """Call this on the thread on which a call has failed, since each thread has its own queue of errors."""
        reason = _last_reason() or "the connection was closed"
        if reason == "certificate verify failed":
            verdict = _lib.X509_verify_cert_error_string(_lib.SSL_get_verify_result(self._handle))
            reason = f"{reason}: {_ffi.string(verdict).decode()}"
        is_refusal = any(words in reason for words in _REFUSALS)
        return (CertificateRefusedError if is_refusal else ConnectionResetError)(f"TLS: {reason}")


def _reading(data: bytes) -> Any:
    return _ffi.gc(_require(_lib.BIO_new_mem_buf(data, len(data))), _lib.BIO_free)


def _address_of(pointer: Any) -> int:
    return int(_ffi.cast("uintptr_t", pointer))


def _last_reason() -> str:
    code = _lib.ERR_get_error()
    _lib.ERR_clear_error()
    if code >> 31 & 1:  # The error is the system's.
        return os.strerror(code & 0xFFFF)
    return str(_ffi.string(reason).decode()) if (reason := _lib.ERR_reason_error_string(code)) else ""


def _require(result: Any) -> Any:
    if not result:
        raise OSError(_last_reason())
    return result


kernels.bind_openssl(
    (ctypes.c_void_p * len(_FOR_THE_PUMP))(*(_address_of(_ffi.addressof(_lib, name)) for name in _FOR_THE_PUMP))
)
