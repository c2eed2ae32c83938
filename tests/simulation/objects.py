"""A bucket on virtual time, with the faults that `objects/interface.py` allows. It runs on a real loop too."""

import asyncio
import contextvars
from collections import Counter
from dataclasses import dataclass
from random import Random

from shardline.errors import UnavailableError
from shardline.objects.interface import Listing
from shardline.objects.mounts import Mount


@dataclass
class Weather:
    """How the service behaves. The last three are the chances of each request."""

    seconds: tuple[float, float] = (0.001, 0.02)
    """The bounds of a request's way there, and of its answer's way back."""
    late_seconds: float = 30.0
    refused: float = 0
    """It is throttled, or meets an error, and has no effect."""
    unanswered: float = 0
    """It has its effect, but the caller hears of an error."""
    late: float = 0
    """The caller hears of an error, and it has its effect up to `late_seconds` afterwards."""


STORM = Weather(refused=0.15, unanswered=0.1, late=0.05)


class FakeBucket:
    """The service. Each process reaches it through a `client()`."""

    def __init__(self, random: Random, address="s3://simulated/store"):
        self.random, self.address = random, address
        self.objects: dict[str, bytes] = {}
        self.weather = Weather()
        self.requests = Counter()
        self.faults = 0
        self.write_error: Exception | None = None
        """While it is set, `create` and `put` raise it, as they would with a full quota."""
        self.honours_conditions = True
        self.on_change = lambda name, data: None
        """Sees each change before it is made. `data` is None for a deletion."""
        self._context = contextvars.copy_context()
        """What has been sent arrives even if its sender dies or pauses, so it must not run as the sender."""

    def client(self):
        return FakeObjects(self)

    def later(self, seconds, effect):
        asyncio.get_running_loop().call_later(seconds, effect, context=self._context)

    def write(self, name, data):
        self.on_change(name, data)
        self.objects[name] = data

    def remove(self, names):
        for name in names:
            if name in self.objects:
                self.on_change(name, None)
                del self.objects[name]

    def under(self, folder):
        return sorted(name for name in self.objects if not folder or name.startswith(folder + "/"))


class FakeObjects:
    def __init__(self, bucket: FakeBucket):
        self.address, self._bucket = bucket.address, bucket
        self.is_cut_off, self.mounted = False, Mount()
        self.write_error: Exception | None = None
        """While it is set, all writes and deletions raise it, as they would with a key that may only read."""

    async def make(self):
        pass

    async def mount(self):
        return self.mounted

    async def create(self, name, data):
        def effect():
            if name not in self._bucket.objects or not self._bucket.honours_conditions:
                self._bucket.write(name, data)
            return self._bucket.objects[name] == data

        return await self._ask("create", effect, self.write_error or self._bucket.write_error)

    async def put(self, name, sizes, fill):
        pieces = [bytearray(size) for size in sizes]
        for number, piece in enumerate(pieces):
            await fill(number, memoryview(piece))
        data = b"".join(pieces)
        await self._ask("put", lambda: self._bucket.write(name, data), self.write_error or self._bucket.write_error)

    async def get(self, name):
        return await self._ask("get", lambda: self._bucket.objects.get(name))

    async def read(self, name, ranges, buffer):
        data = memoryview(await self._ask("read", lambda: self._bucket.objects.get(name, b"")))
        return [data[offset:][:size] for offset, size in ranges] if sum(ranges[-1]) <= len(data) else None

    async def list(self, folder=""):
        def effect():
            rests = {name: name[len(folder) :].lstrip("/") for name in self._bucket.under(folder)}
            sizes = {rest: len(self._bucket.objects[name]) for name, rest in rests.items() if "/" not in rest}
            return Listing(sizes, sorted({rest.partition("/")[0] for rest in rests.values() if "/" in rest}))

        return await self._ask("list", effect)

    async def delete(self, names):
        for name in sorted(names):
            await self._ask("delete", lambda name=name: self._bucket.remove([name]), self.write_error)

    async def delete_listed(self, folder, names):
        await self._delete_in_batches([f"{folder}/{name}" for name in sorted(names)])

    async def delete_folder(self, folder):
        await self._delete_in_batches(await self._ask("list", lambda: self._bucket.under(folder)))

    async def _delete_in_batches(self, names):
        while names:  # in no particular order, and not at one instant
            self._bucket.random.shuffle(names)
            some, names = names[len(names) // 2 :], names[: len(names) // 2]
            await self._ask("delete", lambda some=some: self._bucket.remove(some), self.write_error)

    async def abort_uploads(self, folder, is_dead):
        pass

    async def _ask(self, verb, effect, error=None):
        bucket, answers = self._bucket, []
        weather, random = bucket.weather, bucket.random
        there, back, luck = random.uniform(*weather.seconds), random.uniform(*weather.seconds), random.random()
        is_refused = self.is_cut_off or luck < weather.refused
        is_late = weather.refused <= luck < weather.refused + weather.late
        is_faulty = is_refused or luck < weather.refused + weather.late + weather.unanswered
        bucket.requests[verb] += 1
        bucket.faults += is_faulty
        if not is_refused and not error:
            delay = there + (random.uniform(0, weather.late_seconds) if is_late else 0)
            bucket.later(delay, lambda: answers.append(effect()))
        await asyncio.sleep(there + back)
        if error and not is_refused:
            raise type(error)(*error.args)
        if is_faulty or not answers:
            raise UnavailableError(f"Cannot {verb} in {self.address}: Please reduce your request rate (SlowDown).")
        return answers[0]
