"""Hosts around one bucket. Some train, some cannot reach those that do, and one may only read."""

import asyncio
import math

from shardline.agent.server import Agent
from shardline.coordinator.run.coordinator import RunCoordinator
from shardline.errors import AuthenticationError, StorageError
from shardline.hosting.offices import Offices
from shardline.objects.patient import PATIENCE_SECONDS, Patient
from shardline.rpc.auth.tokens import job_token
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.network import Listener
from simulation.objects import FakeBucket, FakeObjects

FAR_HOSTS = ["far0", "far1"]
"""They reach each other and the bucket, but no training host."""
READ_ONLY_HOST = "guest"
NEAR_DESK, FAR_DESK = "laptop", "desk"


class _Connection(FakeObjects):
    def __init__(self, cluster, process):
        super().__init__(cluster.bucket)
        self._cluster, self._process = cluster, process
        if process.machine == READ_ONLY_HOST:
            self.write_error = AuthenticationError("This key may only read.")

    async def create(self, name, data):
        self._tell("create", name)
        return await super().create(name, data)

    async def put(self, name, *content):
        self._tell("put", name)
        await super().put(name, *content)

    async def get(self, name):
        self._tell("get", name)
        return await super().get(name)

    async def read(self, name, ranges, buffer):
        self._tell("read", name)
        return await super().read(name, ranges, buffer)

    async def _ask(self, verb, effect, error=None):
        cluster = self._cluster
        if seconds := cluster.slow_mounts.get(self._process.machine):
            await asyncio.sleep(seconds)
        self.is_cut_off = self._process.machine in cluster.cut_from_storage
        cluster.network.digest.update(f"{cluster.loop.now} {verb}".encode())
        if verb in ("create", "put") and len(cluster.bucket.objects) >= (cluster.quota_objects or math.inf):
            error = error or StorageError("The bucket's quota is full.")
        if error:
            cluster.refused_writes[self._process.machine] = cluster.loop.now
        return await super()._ask(verb, effect, error)

    def _tell(self, verb, name):
        for tap in list(self._cluster.storage_taps):
            tap(self._process, verb, name)


class BucketCluster(Cluster):
    def __init__(self, loop, hosts, **shape):
        super().__init__(loop, Shape(domains=0, coordinators=0, hosts=hosts, **shape))
        self.bucket = loop.outside.context.run(FakeBucket, self.random)
        self.store = self.bucket.address
        self.training_hosts = list(self.hosts)
        self.cut_from_storage = []
        self.slow_mounts = {}
        """By machine, how much longer each of its requests takes."""
        self.quota_objects = None
        self.refused_writes = {}
        """When the bucket last refused each machine a write."""
        self.storage_taps = []
        """Each is told of the process, the verb and the name of most requests to the bucket, as they are sent."""
        self._hosted = []
        self.excuse = lambda name, detail: False
        outside, inside = {*FAR_HOSTS, FAR_DESK}, {*self.hosts, NEAR_DESK}
        self.firewall = [(outside, inside), (inside, outside)]
        self.network.cuts += self.firewall

    def objects_of(self, process, patience_seconds=PATIENCE_SECONDS):
        return Patient(_Connection(self, process), patience_seconds)

    def may_lack_a_pin(self, launch):
        """One rank that cannot write reads without a pin. Several get an error."""
        return launch.world_size == 1 and any(
            self.refused_writes.get(host, -1) >= launch.started for host in launch.hosts
        )

    def violate(self, kind, name, detail):
        if not self.excuse(name, detail):
            super().violate(kind, name, detail)

    def is_tidy(self):
        """Whether no living coordinator has a deletion under way. A real worker's `close` waits for that."""
        return all(each.failure or each.is_tidy() for process, each in self._hosted if process.is_alive)

    def _new_agent(self, process, host):
        hosted = self._hosted

        class Listed(RunCoordinator):
            def __init__(self, *arguments):
                super().__init__(*arguments)
                hosted.append((process, self))

        def listen(_=False):
            return Listener(f"{host}:{self.random.randrange(1024, 65536)}")

        offices = Offices(self.objects_of(process), host, listen, Listed)
        folders = self.host_folders.of(process)
        return Agent(self.store, job_token(TOKEN), listen(), self.shape.is_warm, host, folders, offices)
