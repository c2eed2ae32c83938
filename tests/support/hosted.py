"""A folder or a bucket as the store, with the calls of `Cluster` that start jobs."""

import contextlib
import os
import socket
from unittest import mock

import psutil
from harness import Cluster

from shardline.catalog.run_log import RunLog
from shardline.hosting.seats import unpack_seat
from shardline.objects.opening import open_objects
from shardline.rpc.config import check_store
from shardline.runtime.tasks import run_on_new_loop


class Hosted(Cluster):
    token = None

    def __init__(self, address, logs, **env):
        self.store = check_store(address)
        self.env = {"SHARDLINE_LOG_DIR": str(logs), "SHARDLINE_WARM": "False", "SHARDLINE_ADDRESS": "127.0.0.1"} | env
        self._logs = logs
        self._hosts = {socket.gethostname()}
        self._cleanup = contextlib.ExitStack()

    def __enter__(self):
        self._cleanup.enter_context(mock.patch.dict(os.environ, self.env))
        os.environ.pop("SHARDLINE_TOKEN", None)
        self._cleanup.callback(self.stop_agents)
        return self

    def entry(self, run):
        """The run's newest record."""
        return run_on_new_loop(RunLog(open_objects(self.store), run).newest())

    def seat(self, run):
        return unpack_seat(self.entry(run).seat)

    def steps(self, run):
        return [each.step for each in self.entry(run).run.checkpoints]

    def log(self, host):
        return (self._logs / f"agent-{host}.log").read_text()

    def stop_agents(self):
        """A test may have replaced the folder or the credentials, and so the agents' addresses."""
        for process in psutil.process_iter(["cmdline"]):
            if ["agent", "--store", self.store] == (process.info["cmdline"] or [])[3:6]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
