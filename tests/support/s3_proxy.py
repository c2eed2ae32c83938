"""Stands before the tests' S3 server on loopback, and throttles, fails or bends the requests that a test chooses."""

import contextlib
import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from shardline.local.ports import HOST

LOSE_ANSWER = "lose the answer"
SLOW_DOWN = 503, "SlowDown"


class S3Proxy(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, port: int, host: str = HOST):
        super().__init__((host, 0), _Handler)
        self.upstream_port = port
        self.endpoint = f"http://{host}:{self.server_port}"
        self.meddle = lambda method, path: None
        """Returns None to pass a request on, `LOSE_ANSWER`, or a status and a code with which to refuse it."""
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """Clients hang up."""


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def _serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fate = self.server.meddle(self.command, self.path)
        if isinstance(fate, tuple):
            error = f"<Error><Code>{fate[1]}</Code><Message>The proxy refuses.</Message></Error>"
            return self._answer(fate[0], [], error.encode())
        with contextlib.closing(http.client.HTTPConnection(HOST, self.server.upstream_port)) as upstream:
            upstream.request(self.command, self.path, body, dict(self.headers))
            answer = upstream.getresponse()
            data = answer.read()
        if fate == LOSE_ANSWER:
            self.close_connection = True
            return None
        return self._answer(answer.status, answer.getheaders(), data)

    do_GET = do_PUT = do_POST = do_DELETE = _serve

    def _answer(self, status, headers, data):
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_):
        pass
