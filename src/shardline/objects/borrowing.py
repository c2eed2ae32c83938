"""A bucket in which another key can stand in for this process's own, one run at a time."""

from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import TypeVar

from shardline.errors import AuthenticationError
from shardline.objects import layout
from shardline.objects.interface import Fill, Listing, Objects
from shardline.objects.mounts import Mount

T = TypeVar("T")


class Borrowing:
    def __init__(self, own: Objects) -> None:
        self.address = own.address
        self.lent: dict[str, Objects] = {}
        """By run, the same bucket through another key."""
        self.was_refused = False
        self.may_borrow: Callable[[str], bool] = lambda _: False
        """Is asked about the run before each request."""
        self._own = own

    async def make(self) -> None:
        await self._own.make()

    async def mount(self) -> Mount:
        return await self._own.mount()

    async def create(self, name: str, data: bytes) -> bool:
        return await self._ask(name, lambda objects: objects.create(name, data))

    async def put(self, name: str, sizes: Sequence[int], fill: Fill) -> None:
        await self._ask(name, lambda objects: objects.put(name, sizes, fill))

    async def get(self, name: str) -> bytes | None:
        return await self._ask(name, lambda objects: objects.get(name))

    async def read(self, name: str, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview] | None:
        return await self._ask(name, lambda objects: objects.read(name, ranges, buffer))

    async def list(self, folder: str = "") -> Listing:
        return await self._ask(folder, lambda objects: objects.list(folder))

    async def delete(self, names: Collection[str]) -> None:
        await self._ask(min(names, default=""), lambda objects: objects.delete(names))

    async def delete_listed(self, folder: str, names: Collection[str]) -> None:
        await self._ask(folder, lambda objects: objects.delete_listed(folder, names))

    async def delete_folder(self, folder: str) -> None:
        await self._ask(folder, lambda objects: objects.delete_folder(folder))

    async def abort_uploads(self, folder: str, is_dead: Callable[[str], bool]) -> None:
        """A sound key need not allow this, so a refusal says nothing of it."""
        await self._chosen(folder).abort_uploads(folder, is_dead)

    def _chosen(self, name: str) -> Objects:
        top = name.partition("/")[0]
        lent = (each for run, each in self.lent.items() if top in (run, layout.MARKER) and self.may_borrow(run))
        return next(lent, self._own)

    async def _ask(self, name: str, call: Callable[[Objects], Awaitable[T]]) -> T:
        """A lent key that is refused is dropped, and the own one has its turn again."""
        objects = self._chosen(name)
        try:
            return await call(objects)
        except AuthenticationError:
            self.was_refused = objects is self._own
            self.lent = {run: each for run, each in self.lent.items() if each is not objects}
            raise
