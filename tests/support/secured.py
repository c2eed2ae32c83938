"""One end of a link as a blocking socket, and the handshake of somebody who ends TLS between two others."""

import contextlib
import select
import socket
import struct

import msgspec
from harness import PATIENCE

from shardline.protocol.messages import Identity
from shardline.rpc.auth import handshake
from shardline.rpc.auth.tls import tls_from_environment
from shardline.rpc.auth.tokens import job_token, store_key
from shardline.rpc.stream import Stream

GREETING_BYTES, PROOF_BYTES = 27, 32
HEADER = struct.Struct("<IQ")


def frame(body, size=None, payload_size=0):
    return HEADER.pack(len(body) if size is None else size, payload_size) + body


class Secured:
    def __init__(self, stream, seconds=PATIENCE):
        self._stream, self._seconds, self._ahead = stream, seconds, b""
        self.shutdown, self.setsockopt = stream.socket.shutdown, stream.socket.setsockopt

    @classmethod
    def after_greeting(cls, sock, is_server, seconds=PATIENCE, tls=None):
        end = cls(stream := Stream(sock), seconds)
        stream.begin_tls((tls or tls_from_environment()).context(is_server), is_server)
        end.binding = end._until(select.POLLIN, stream.shake_hands)
        end.sendall(b"")
        return end

    def sendall(self, data):
        try:
            self._stream.send(data)
        except BlockingIOError:
            self._until(select.POLLOUT, lambda: self._stream.send(b""))

    def recv(self, most):
        if not self._ahead:
            with contextlib.suppress(ConnectionResetError):
                self._ahead = self._until(select.POLLIN, self._stream.receive)
        with contextlib.suppress(OSError):
            while len(self._ahead) < most:
                self._ahead += self._stream.receive()
        data, self._ahead = self._ahead[:most], self._ahead[most:]
        return data

    def read(self, size):
        data = b""
        while len(data) < size:
            if not (part := self.recv(size - len(data))):
                raise ConnectionResetError
            data += part
        return data

    def read_identity(self):
        return msgspec.msgpack.decode(self.read(HEADER.unpack(self.read(HEADER.size))[0]), type=Identity)

    def _until(self, event, call):
        while True:
            with contextlib.suppress(BlockingIOError):
                return call()
            (poller := select.poll()).register(self._stream.socket, event)
            if not poller.poll(self._seconds and self._seconds * 1000):
                raise TimeoutError


class Middle:
    """It passes the greeting on, ends TLS on both sides, and hears the client's proof."""

    def __init__(self, client, server, seconds=PATIENCE, tls=None):
        client.sendall(greeting := server.recv(GREETING_BYTES, socket.MSG_WAITALL))
        self.client = Secured.after_greeting(client, True, seconds, tls)
        self.server = Secured.after_greeting(server, False, seconds, tls)
        self.says, self.proof = self.client.read(1), self.client.read(PROOF_BYTES)
        self._with_client, self._with_server = (greeting + self.says + e.binding for e in (self.client, self.server))

    def answer_server(self, token=None):
        """Without a token, it lends the client's proof. Return the server's."""
        self.server.sendall(
            self.says + (handshake._prove(token, b"client", self._with_server) if token else self.proof)
        )
        return self.server.read(PROOF_BYTES)

    def answer_client(self, token, identity, key=None):
        if key:
            identity.proof = key.prove(handshake._with_identity(self._with_client, identity))
        proof = handshake._prove(token, b"server", self._with_client)
        self.client.sendall(proof + frame(msgspec.msgpack.encode(identity)))

    def join_as_operator(self, operators_token):
        """With that token it can play both parts, so the two ends go on as if they had met."""
        token = job_token(operators_token) if self.says[0] & 1 else operators_token
        if self.proof != handshake._prove(token, b"client", self._with_client) or not any(self.answer_server(token)):
            self.client.sendall(bytes(PROOF_BYTES))
            raise ConnectionRefusedError
        self.answer_client(token, self.server.read_identity(), store_key(operators_token))
        return self.client, self.server
