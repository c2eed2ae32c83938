"""Azurite and SeaweedFS on loopback. The fixture `other_bucket` gives a test a prefix on each."""

import base64
import contextlib
import hmac
import json
import os
import secrets
import subprocess
import time
import unittest
import urllib.parse
import urllib.request

from s3_server import BUCKET, KEY, SECRET, find_program

from shardline.local.ports import HOST, Ports

_START_SECONDS = 120


class _Server(contextlib.ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.folder, self._ports = folder, self.enter_context(contextlib.closing(Ports()))

    def __enter__(self):
        with contextlib.ExitStack() as on_failure:
            on_failure.push(self)
            self._begin()
            on_failure.pop_all()
        return self

    def new_address(self):
        return f"{self.scheme}://{BUCKET}/{secrets.token_hex(4)}"

    def _start(self, command, is_ready, **env):
        with open(path := self.folder / "server.log", "a") as log:
            env |= {"HOME": str(self.folder), "TMPDIR": str(self.folder), "PATH": os.environ["PATH"]}
            process = subprocess.Popen(command, cwd=self.folder, env=env, stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)
        deadline = time.monotonic() + _START_SECONDS
        while not is_ready():
            assert process.poll() is None and time.monotonic() < deadline, path.read_text()
            time.sleep(0.1)


class Azurite(_Server):
    scheme = "az"

    def _begin(self):
        port, key = self._ports.claim_any(), base64.b64encode(SECRET.encode()).decode()
        endpoint = f"http://{HOST}:{port}/{KEY}"
        self.env = {
            "AZURE_STORAGE_ACCOUNT_NAME": KEY,
            "AZURE_STORAGE_ACCOUNT_KEY": key,
            "AZURE_STORAGE_ENDPOINT": endpoint,
        }
        # obstore makes no containers, so an account's signature does.
        terms = {
            "sp": "c",
            "ss": "b",
            "srt": "c",
            "st": "",
            "se": "2999-01-01T00:00:00Z",
            "sip": "",
            "spr": "",
            "sv": "2019-12-12",
        }
        signature = hmac.digest(SECRET.encode(), "\n".join([KEY, *terms.values(), ""]).encode(), "sha256")
        query = {name: value for name, value in terms.items() if value} | {"sig": base64.b64encode(signature)}
        container = f"{endpoint}/{BUCKET}?restype=container&{urllib.parse.urlencode(query)}"
        options = f"--blobHost {HOST} --blobPort {port} --skipApiVersionCheck --disableTelemetry --silent"
        command = [find_program("azurite-blob"), *options.split()]
        self._start(command, lambda: _succeeds("PUT", container), AZURITE_ACCOUNTS=f"{KEY}:{key}")


class SeaweedFS(_Server):
    scheme = "s3"

    def _begin(self):
        names = [f"{role}.port{kind}" for role in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
        ports = {name: self._ports.claim_any() for name in names}
        self._filer, endpoint = (
            f"{HOST}:{ports['filer.port']}.{ports['filer.port.grpc']}",
            f"http://{HOST}:{ports['s3.port']}",
        )
        self.env = {"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}
        user = {"name": KEY, "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]}
        (self.folder / "s3.json").write_text(json.dumps({"identities": [user]}))
        options = (
            f"-ip={HOST} -ip.bind={HOST} -dir=. -master.peers=none -master.volumeSizeLimitMB=256 -volume.max=64 -s3 "
            "-s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock"
        )
        command = [find_program("weed"), "server", *options.split(), *(f"-{name}={ports[name]}" for name in names)]
        first = f"http://{HOST}:{ports['filer.port']}/buckets/{BUCKET}/first"
        self._start(command, lambda: _succeeds("GET", f"{endpoint}/status") and _succeeds("PUT", first, bytes(1 << 16)))

    @contextlib.contextmanager
    def mount(self, point):
        """Each mount has a cache of its own, as on another host."""
        if os.geteuid() or not os.access("/dev/fuse", os.W_OK):
            raise unittest.SkipTest("a FUSE mount needs root and /dev/fuse")
        point.mkdir()
        options = (
            f"-filer={self._filer}",
            f"-dir={point}",
            f"-cacheDir={point}-cache",
            f"-localSocket={point.name}.sock",
        )
        self._start([find_program("weed"), "mount", *options], point.is_mount)
        try:
            yield point
        finally:
            subprocess.run(["umount", "--lazy", point], check=True)


def _succeeds(method, url, body=None):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        opener.open(urllib.request.Request(url, body, method=method), timeout=20).close()
    except OSError:
        return False
    return True
