"""SeaweedFS on loopback as a place for DCP's checkpoints: six volume servers, two copies of each chunk, and fsync."""

import shutil
import subprocess
import sysconfig
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from s3torchconnector import S3ClientConfig, S3ReaderConstructor
from s3torchconnector._s3client import S3Client
from s3torchconnector.dcp import S3FileSystem, S3StorageReader, S3StorageWriter

from shardline.local.ports import HOST, Ports

VOLUME_SERVERS = 6
TWO_COPIES = "001"
GRPC_PORT_OFFSET = 10_000
START_SECONDS = 60
REGION = "us-east-1"


@dataclass(frozen=True)
class Buckets:
    """Each step has its own bucket, since only the deletion of a whole bucket frees the disk at once."""

    master_port: int
    s3_port: int
    merge_reads: bool = True
    """Whether to read through the gaps between wanted ranges. Which is quicker depends on the layout."""

    def create(self, step: int) -> None:
        _request("PUT", self.s3_port, f"/step-{step}")
        # Left alone it would make volumes during the timed save, and too few to use every server.
        _request("GET", self.master_port, f"/vol/grow?collection=step-{step}&count={2 * VOLUME_SERVERS}")

    def delete(self, step: int) -> None:
        _request("DELETE", self.s3_port, f"/step-{step}")

    def writer(self, step: int) -> Any:
        writer = S3StorageWriter(REGION, f"s3://step-{step}/state")
        writer.fs = S3FileSystem(REGION, s3_client=self._client())
        return writer

    def reader(self, step: int) -> Any:
        ranged = S3ReaderConstructor.dcp_optimized(**({} if self.merge_reads else {"max_gap_size": 0}))
        reader = S3StorageReader(REGION, f"s3://step-{step}/state", reader_constructor=ranged)
        reader.fs = S3FileSystem(REGION, s3_client=self._client(), reader_constructor=ranged)
        return reader

    def _client(self) -> Any:
        config = S3ClientConfig(unsigned=True, force_path_style=True)
        return S3Client(REGION, endpoint=f"http://{HOST}:{self.s3_port}", s3client_config=config)


@contextmanager
def running(folder: Path) -> Iterator[Buckets]:
    weed = shutil.which("weed", path=sysconfig.get_path("scripts")) or "weed"
    with ExitStack() as stack:
        ports = Ports()
        stack.callback(ports.close)

        def free_port() -> int:
            while not ports.claim((port := ports.claim_any()) + GRPC_PORT_OFFSET):
                pass
            return port

        def serve(role: str, port: int, *options: str) -> None:
            home = folder / f"{role}-{port}"
            home.mkdir()
            command = [weed, "-logdir=.", role, f"-ip={HOST}", f"-ip.bind={HOST}", f"-port={port}", *options]
            log = stack.enter_context((home / "log").open("wb"))
            stack.callback(stack.enter_context(subprocess.Popen(command, cwd=home, stdout=log, stderr=log)).kill)

        master, s3 = free_port(), free_port()
        to_master = f"-master={HOST}:{master}"
        serve("master", master, "-mdir=.", "-peers=none", "-telemetry=false", f"-defaultReplication={TWO_COPIES}")
        _await("master", lambda: _request("GET", master, "/dir/status"))
        for _ in range(VOLUME_SERVERS):
            serve("volume", free_port(), to_master, "-dir=.", "-max=100")
        gateway = ["-s3", f"-s3.port={s3}", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0", "-s3.port.lance=0"]
        serve("filer", free_port(), to_master, "-localSocket=filer.sock", *gateway)
        _await("volume servers", lambda: _request("GET", master, "/dir/status").count('"Url"') == VOLUME_SERVERS)
        _await("S3 gateway", lambda: _request("GET", s3, "/"))
        # By default it acknowledges data that a power cut would lose.
        use_fsync = "fs.configure -locationPrefix=/buckets/ -fsync -apply\n"
        answer = subprocess.check_output([weed, "shell", to_master], input=use_fsync, text=True, timeout=START_SECONDS)
        if '"fsync":true' not in answer.replace(" ", ""):
            raise RuntimeError(f"SeaweedFS did not turn fsync on: {answer}")
        yield Buckets(master, s3)


def _request(method: str, port: int, path: str) -> str:
    connection = HTTPConnection(HOST, port, timeout=START_SECONDS)
    try:
        connection.request(method, path)
        response = connection.getresponse()
        body = response.read().decode()
    finally:
        connection.close()
    if response.status >= 300:
        raise OSError(f"{method} {path} gave {response.status}: {body}")
    return body


def _await(what: str, is_ready: Callable[[], object]) -> None:
    deadline = time.monotonic() + START_SECONDS
    while time.monotonic() < deadline:
        with suppress(OSError):
            if is_ready():
                return
        time.sleep(0.2)
    raise TimeoutError(f"SeaweedFS's {what} did not start.")
