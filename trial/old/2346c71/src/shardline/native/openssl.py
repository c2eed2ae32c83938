"""TLS 1.3 between two ends that both show a certificate, through the public C interface of OpenSSL 3.

Python's `ssl` module moves one record of 16 KiB in each call, which holds a process to what one core can encrypt.
"""

import ctypes
import os
import ssl
import threading
import weakref
from collections.abc import Callable
from ctypes import POINTER, byref, c_char_p, c_int, c_int64, c_long, c_size_t, c_uint64, c_ulong, c_void_p
from functools import cache, partial
from pathlib import Path
from typing import Any

from shardline.native.library import kernels, pointer_to

_SET_MODE, _SET_CHAIN_BYTES_MAX, _CLEAR_MODE, _SET_LOWEST_VERSION = 33, 51, 78, 123
_SET_GROUPS, _GROUPS = 92, (b"X25519:P-256", b"P-256")  # In FIPS mode, OpenSSL may lack the first.
_CHAIN_BYTES_MAX = 32 << 10  # OpenSSL takes memory for the size that a stranger claims for its certificates.
_READING_CLIENT_HELLO = b"TRCH"
_PARTIAL_WRITES, _MOVING_WRITE_BUFFER, _AUTO_RETRY, _RELEASE_IDLE_BUFFERS = 0x1, 0x2, 0x4, 0x10
_IGNORE_UNEXPECTED_EOF = 0x80
_SECURITY_LEVEL_MIN = 2  # It refuses RSA keys below 2,048 bits, which OpenSSL 3.0 allows by default.
_VERIFY_PEER, _REQUIRE_CERTIFICATE = 0x1, 0x2
_PEM = 1
_NO_PASSWORD = c_char_p(b"")

_SIGNATURES: dict[str, tuple[Any, ...]] = {  # the result, and then the arguments
    "ERR_clear_error": (None,),
    "ERR_get_error": (c_ulong,),
    "ERR_reason_error_string": (c_char_p, c_ulong),
    "SSL_CTX_ctrl": (c_long, c_void_p, c_int, c_long, c_void_p),
    "SSL_CTX_get_security_level": (c_int, c_void_p),
    "SSL_CTX_load_verify_file": (c_int, c_void_p, c_char_p),
    "SSL_CTX_new": (c_void_p, c_void_p),
    "SSL_CTX_set_default_passwd_cb_userdata": (None, c_void_p, c_char_p),
    "SSL_CTX_set_num_tickets": (c_int, c_void_p, c_size_t),
    "SSL_CTX_set_options": (c_uint64, c_void_p, c_uint64),
    "SSL_CTX_set_security_level": (None, c_void_p, c_int),
    "SSL_CTX_set_verify": (None, c_void_p, c_int, c_void_p),
    "SSL_CTX_use_PrivateKey_file": (c_int, c_void_p, c_char_p, c_int),
    "SSL_CTX_use_certificate_chain_file": (c_int, c_void_p, c_char_p),
    "SSL_CTX_check_private_key": (c_int, c_void_p),
    "SSL_do_handshake": (c_int, c_void_p),
    "SSL_free": (None, c_void_p),
    "SSL_get0_peer_certificate": (c_void_p, c_void_p),
    "SSL_get_error": (c_int, c_void_p, c_int),
    "SSL_get_verify_result": (c_long, c_void_p),
    "SSL_has_pending": (c_int, c_void_p),
    "SSL_new": (c_void_p, c_void_p),
    "SSL_set_accept_state": (None, c_void_p),
    "SSL_set_connect_state": (None, c_void_p),
    "SSL_set_fd": (c_int, c_void_p, c_int),
    "SSL_state_string": (c_char_p, c_void_p),
    "TLS_method": (c_void_p,),
    "X509_verify_cert_error_string": (c_char_p, c_long),
    "i2d_X509": (c_int, c_void_p, c_void_p),
}


class CertificateRefusedError(ConnectionError):
    """One end does not trust the other's certificate."""


@cache
def _library() -> ctypes.CDLL:
    library = ctypes.CDLL("libssl.so.3", use_errno=True)
    for name, (result, *arguments) in _SIGNATURES.items():
        function = getattr(library, name)
        function.restype, function.argtypes = result, arguments
    kernels.move_records.restype = c_int64
    kernels.move_records.argtypes = [c_void_p, c_void_p, c_void_p, c_int, c_void_p, c_int64, c_int, POINTER(c_int)]
    return library


class Context:
    """An end's certificate and key, and the authority that it trusts. It lasts as long as the process."""

    def __init__(self, authority: Path, certificate: Path, key: Path) -> None:
        library = _library()
        library.ERR_clear_error()
        self.handle = handle = _require(library.SSL_CTX_new(library.TLS_method()))
        _require(library.SSL_CTX_ctrl(handle, _SET_LOWEST_VERSION, ssl.TLSVersion.TLSv1_3, None))
        library.SSL_CTX_set_security_level(handle, max(library.SSL_CTX_get_security_level(handle), _SECURITY_LEVEL_MIN))
        library.SSL_CTX_ctrl(handle, _SET_CHAIN_BYTES_MAX, _CHAIN_BYTES_MAX, None)
        # A stranger chooses among these, before it shows a certificate. A large one would hold up the event loop.
        _require(any(library.SSL_CTX_ctrl(handle, _SET_GROUPS, 0, groups) for groups in _GROUPS))
        library.SSL_CTX_set_verify(handle, _VERIFY_PEER | _REQUIRE_CERTIFICATE, None)
        library.SSL_CTX_ctrl(handle, _SET_MODE, _PARTIAL_WRITES | _MOVING_WRITE_BUFFER | _RELEASE_IDLE_BUFFERS, None)
        # A peer that sent only key updates would otherwise keep one read, and so the event loop, busy for ever.
        library.SSL_CTX_ctrl(handle, _CLEAR_MODE, _AUTO_RETRY, None)
        # OpenSSL would otherwise answer a peer's close with an alert, and a request that has waited for long would look
        # fresh to `idle_seconds`. Each frame states its size, so a cut is noticed anyway.
        library.SSL_CTX_set_options(handle, _IGNORE_UNEXPECTED_EOF)
        # A ticket that came unasked would make an idle connection look closed.
        library.SSL_CTX_set_num_tickets(handle, 0)
        library.SSL_CTX_set_default_passwd_cb_userdata(handle, _NO_PASSWORD)  # OpenSSL would otherwise prompt for one.
        _require(library.SSL_CTX_load_verify_file(handle, bytes(authority)))
        _require(library.SSL_CTX_use_certificate_chain_file(handle, bytes(certificate)))
        _require(library.SSL_CTX_use_PrivateKey_file(handle, bytes(key), _PEM))
        _require(library.SSL_CTX_check_private_key(handle))


class Session:
    """One connection, over a socket that does not block. The caller keeps the socket open.

    A call that can do nothing yet raises BlockingIOError. After any other OSError, every call raises that again.
    """

    def __init__(self, context: Context, socket: int, is_server: bool) -> None:
        self._library, self._socket = _library(), socket
        self._handle = _require(self._library.SSL_new(context.handle))
        weakref.finalize(self, self._library.SSL_free, self._handle).atexit = False
        _require(self._library.SSL_set_fd(self._handle, socket))
        (self._library.SSL_set_accept_state if is_server else self._library.SSL_set_connect_state)(self._handle)
        self._failure: Callable[[], OSError] | None = None
        """Makes the error anew. A stored error would form a cycle with its traceback, and keep the caller's buffer."""
        self._lock = threading.Lock()
        """Two threads in one session would corrupt its memory."""
        self.wants_to_write = False
        """Whether the last BlockingIOError was for lack of room to send."""
        self.has_pending = False
        """Whether OpenSSL holds bytes that it has taken from the socket, so that polling the socket would miss them."""

    def shake_hands(self) -> bytes:
        """Return the peer's certificate."""
        library = self._library
        library.ERR_clear_error()
        if (result := library.SSL_do_handshake(self._handle)) != 1:
            code = library.SSL_get_error(self._handle, result)
            # OpenSSL has by now taken memory for the size that the ClientHello claims. An honest one fills one record.
            if code == ssl.SSL_ERROR_WANT_READ and library.SSL_state_string(self._handle) == _READING_CLIENT_HELLO:
                raise ConnectionResetError("a ClientHello does not end with its record")
            raise self._error_for(code)
        self.has_pending = bool(library.SSL_has_pending(self._handle))
        certificate = _require(library.SSL_get0_peer_certificate(self._handle))
        encoded = ctypes.create_string_buffer(library.i2d_X509(certificate, None))
        library.i2d_X509(certificate, byref(c_void_p(ctypes.addressof(encoded))))
        return encoded.raw

    def read(self, into: memoryview, patience_ms: int) -> int:
        if into.readonly:
            raise TypeError("cannot receive into read-only memory")
        self.has_pending = False
        count = self._move(self._library.SSL_read, into, patience_ms)
        self.has_pending = count == len(into) and bool(self._library.SSL_has_pending(self._handle))
        return count

    def write(self, data: memoryview, patience_ms: int) -> int:
        """OpenSSL may have kept a part of what follows the bytes that it has taken, so pass the same bytes next."""
        return self._move(self._library.SSL_write, data, patience_ms)

    def _move(self, move: Any, memory: memoryview, patience_ms: int) -> int:
        if self._failure:
            raise self._failure()
        self._library.ERR_clear_error()
        code, why = c_int(), self._library.SSL_get_error
        arguments = self._handle, self._socket, pointer_to(memory), len(memory), patience_ms, code
        with self._lock:
            count = int(kernels.move_records(move, why, *arguments))
        if code.value and not count:
            raise self._error_for(code.value)
        if code.value:
            self._error_for(code.value)  # The caller gets these bytes first, and a failure at its next call.
        return count

    def _error_for(self, code: int) -> OSError:
        """Call this on the thread on which the call failed, since each thread has its own queue of errors."""
        if code in (ssl.SSL_ERROR_WANT_READ, ssl.SSL_ERROR_WANT_WRITE):
            self.wants_to_write = code == ssl.SSL_ERROR_WANT_WRITE
            return BlockingIOError()
        reason = _last_reason() or "the connection was closed"
        if verdict := self._library.SSL_get_verify_result(self._handle):
            reason = f"{reason}: {self._library.X509_verify_cert_error_string(verdict).decode()}"
        is_refusal = verdict or " alert " in reason
        self._failure = partial(CertificateRefusedError if is_refusal else ConnectionResetError, reason)
        return self._failure()


def _last_reason() -> str:
    code = _library().ERR_get_error()
    _library().ERR_clear_error()
    if code >> 31 & 1:  # The error is the system's.
        return os.strerror(code & 0xFFFF)
    return str((_library().ERR_reason_error_string(code) or b"").decode()) if code else ""


def _require(result: int | None) -> int:
    if not result:
        raise OSError(_last_reason())
    return result
