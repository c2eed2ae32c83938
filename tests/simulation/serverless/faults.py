"""What goes wrong around a bucket. Most faults wait for a request to the storage, and strike its sender."""

import asyncio
from collections import Counter

from shardline.errors import StorageError
from shardline.runtime.tasks import wait_for_event
from simulation.faults import among
from simulation.local_disks import kill_all, strike_a_disk
from simulation.objects import STORM, Weather
from simulation.serverless.cluster import FAR_HOSTS

_MOMENTS = [("create", "/records/")] * 4 + [("get", "/records/"), ("put", "/saves/"), ("read", "/saves/")]


async def next_request(cluster, verb, part, seconds):
    """Return the process that is sending such a request, or None after `seconds`."""
    senders, is_sent = [], asyncio.Event()

    def look(process, its_verb, name):
        if its_verb == verb and part in name and not name.endswith("origin"):
            senders.append(process)
            is_sent.set()

    with among(cluster.storage_taps, look):
        await wait_for_event(is_sent, seconds)
    return senders[0] if senders else None


class BucketStorm:
    def __init__(self, cluster):
        self.counts = Counter()
        self._cluster, self._random = cluster, cluster.random
        self._hosts = [*cluster.training_hosts, *FAR_HOSTS]
        self._is_over = asyncio.Event()
        self._longest = self._random.choice([2, 5, 20, 40])
        self.has_long_outages = self._random.random() < 0.15
        """They outlast the patience of each request, so that leaders get stuck, and are deposed without knowing it."""
        self._calm, self._weathers = cluster.bucket.weather, []

    async def rage(self, seconds, mean_gap):
        """Return when it is over and every fault has been undone. Late writes may still be on their way."""
        random = self._random
        kinds = {
            self._kill: 2,
            self._kill_worker: 1,
            self._stop_agent: 0.5,
            self._pause: 4,
            self._pause_host: 1,
            self._power_loss: 2,
            self._partition: 2,
            self._reset_connections: 1,
            self._cut_from_storage: 1.5,
            self._outage: 0.4,
            self._bad_weather: 3,
            self._late_writes: 2,
            self._slow_storage: 1,
            self._full_quota: 0.5,
        }
        if self._cluster.shape.has_local_disks:
            kinds |= {self._sick_local_disk: 4, self._kill_all: 1}
        weights = [weight * random.choice([0, 1, 1, 1, 3]) + 1e-9 for weight in kinds.values()]
        self._cluster.loop.call_later(seconds, self._is_over.set)
        async with asyncio.TaskGroup() as group:
            while not self._is_over.is_set():
                group.create_task(self._at_a_bad_moment(random.choices(list(kinds), weights)[0]))
                await wait_for_event(self._is_over, random.expovariate(1 / mean_gap))

    async def _at_a_bad_moment(self, fault):
        cluster, random = self._cluster, self._random
        process = await next_request(cluster, *random.choice(_MOMENTS), 2) if random.random() < 0.7 else None
        await asyncio.sleep(random.choice([0, 0.02, 0.06]) * random.random())
        host = process.machine if process and process.machine in self._hosts else random.choice(self._hosts)
        if not self._is_over.is_set():
            self.counts[kind := fault.__name__.strip("_").replace("_", " ")] += 1
            cluster.note(f"{kind}: {(process and process.name) or host}", "FAULT")
            await fault(host, process or cluster.processes.get(f"agent@{host}"))
            cluster.note(f"over: {kind}: {host}", "fault")

    async def _last(self):
        await wait_for_event(self._is_over, self._longest * self._random.random() ** 2)

    async def _kill(self, host, _):
        self._cluster.kill(f"agent@{host}")

    async def _kill_all(self, *_):
        kill_all(self._cluster, self._cluster.training_hosts)

    async def _sick_local_disk(self, host, _):
        await strike_a_disk(self._cluster, host, self._last)

    async def _kill_worker(self, host, _):
        for process in [each for each in self._processes_on(host) if each.name.startswith("launch")][:1]:
            process.kill()

    async def _stop_agent(self, host, _):
        if host in self._cluster.living_agents():
            self._cluster.stop_agent(host)

    async def _pause(self, _, process):
        await self._hold([process] if process else [])

    async def _pause_host(self, host, _):
        await self._hold(self._processes_on(host))

    async def _hold(self, processes):
        processes = [each for each in processes if each.is_running]
        for process in processes:
            process.pause()
        await self._last()
        for process in processes:
            process.resume()

    async def _power_loss(self, host, _):
        if host not in self._cluster.network.dark:
            self._cluster.power_off(host)
            await self._last()
            self._cluster.power_on(host)

    async def _partition(self, host, _):
        network, others = self._cluster.network, [each for each in self._hosts if each != host]
        these = {host, *self._random.sample(others, self._random.randrange(len(others) // 2 + 1))}
        cuts = [(these, set(others) - these), (set(others) - these, these)][: self._random.choice([1, 2, 2])]
        network.cuts += cuts
        await self._last()
        for cut in cuts:
            network.cuts.remove(cut)
        network.retransmit()

    async def _reset_connections(self, host, _):
        self._cluster.network.reset(host)

    async def _cut_from_storage(self, host, _):
        await self._cut_off([host])

    async def _outage(self, *_):
        await self._cut_off(self._hosts)

    async def _cut_off(self, hosts):
        self._cluster.cut_from_storage += hosts
        await (wait_for_event(self._is_over, self._random.uniform(30, 80)) if self.has_long_outages else self._last())
        for host in hosts:
            self._cluster.cut_from_storage.remove(host)

    async def _bad_weather(self, *_):
        await self._have(STORM)

    async def _late_writes(self, *_):
        await self._have(Weather(self._calm.seconds, late=0.3, late_seconds=self._random.choice([3, 10, 30])))

    async def _slow_storage(self, *_):
        await self._have(Weather((0.01, self._random.choice([0.2, 1]))))

    async def _have(self, weather):
        self._weathers.append(weather)
        self._cluster.bucket.weather = weather
        await self._last()
        self._weathers.remove(weather)
        self._cluster.bucket.weather = [self._calm, *self._weathers][-1]

    async def _full_quota(self, *_):
        self._cluster.bucket.write_error = StorageError("The bucket's quota is full.")
        await self._last()
        self._cluster.bucket.write_error = None

    def _processes_on(self, host):
        return [each for each in self._cluster.processes.values() if each.is_alive and each.machine == host]
