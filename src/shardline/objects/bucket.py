"""A bucket as `Objects`. The provider's usual variables give the credentials and the endpoint."""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator, Collection, Iterator, Sequence
from datetime import timedelta
from typing import Any

import obstore
from obstore import exceptions
from obstore.store import from_url

from shardline.errors import AuthenticationError, InvalidInputError, ShardlineError, StorageError, UnavailableError
from shardline.objects.interface import Content, Listing

_SMALL_SECONDS = 20.0
_REQUEST_SECONDS = 600.0
_NO_BUCKET = re.compile("NoSuchBucket|ContainerNotFound|InvalidBucketName")
_NO_ROOM = re.compile("Quota|StorageFull|507 Insufficient Storage")
_BAD_RANGE = re.compile("416 Range Not Satisfiable|InvalidRange")
_BAD_KEY = re.compile("401 Unauthorized|403 Forbidden|ExpiredToken|InvalidToken")
_REFUSED = re.compile("400 Bad Request|404 Not Found|405 Method|501 Not Implemented|redirect without LOCATION")
_PASSING = re.compile("RequestTimeout|IncompleteBody|OperationTimedOut")
"""These come with a status that otherwise means that the request is wrong."""


class Bucket:
    def __init__(self, address: str) -> None:
        self.address = address
        scheme, _, rest = address.partition("://")
        bucket, _, prefix = rest.partition("/")
        self._prefix = prefix and prefix + "/"
        client: Any = {"allow_http": True, "timeout": timedelta(seconds=_REQUEST_SECONDS)}
        try:
            # `Patient` tries again, so that the simulator runs the same retries.
            self._store = from_url(f"{scheme}://{bucket}", client_options=client, retry_config={"max_retries": 0})
        except (exceptions.BaseError, ValueError) as error:
            raise InvalidInputError(f"The settings for {address} are incomplete or wrong: {_gist(error)}") from error

    async def make(self) -> None:
        """A prefix needs no making."""

    async def create(self, name: str, data: bytes) -> bool:
        async with self._asking("write to"):
            with contextlib.suppress(exceptions.AlreadyExistsError):
                await obstore.put_async(self._store, self._prefix + name, data, mode="create")
                return True
        if (found := await self.get(name)) is None:  # S3 also refuses while a rival's write is under way
            raise UnavailableError(f"{self.address}/{name} is being written or deleted by somebody else.")
        return found == data

    async def put(self, name: str, content: Content) -> None:
        pieces = [bytes(piece) async for piece in content()]
        async with self._asking("write to", None):
            await obstore.put_async(self._store, self._prefix + name, iter(pieces), use_multipart=False)

    async def get(self, name: str) -> bytes | None:
        async with self._asking("read"):
            with _unless_absent():
                return bytes(await (await obstore.get_async(self._store, self._prefix + name)).bytes_async())
        return None

    async def read(self, name: str, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview] | None:
        start, stop = ranges[0][0], sum(ranges[-1])
        async with self._asking("read", None):
            with _unless_absent():
                data = memoryview(
                    await obstore.get_range_async(self._store, self._prefix + name, start=start, end=stop)
                )
                return [data[offset - start :][:size] for offset, size in ranges] if len(data) == stop - start else None
        return None

    async def list(self, folder: str = "") -> Listing:
        path = (self._prefix + folder).rstrip("/")
        async with self._asking("list"):
            found = await obstore.list_with_delimiter_async(self._store, path or None)
        sizes = {_last_part(each["path"]): each["size"] for each in found["objects"] if each["path"] != path}
        return Listing(dict(sorted(sizes.items())), sorted(map(_last_part, found["common_prefixes"])))

    async def delete(self, names: Collection[str]) -> None:
        await self._delete([self._prefix + name for name in names])

    async def delete_folder(self, folder: str) -> None:
        async with self._asking("list", None):
            found = await obstore.list(self._store, self._prefix + folder).collect_async()
        await self._delete([each["path"] for each in found])

    async def _delete(self, paths: Sequence[str]) -> None:
        """Some providers report an object that is already gone, and obstore then leaves the rest."""
        if not paths:
            return
        async with self._asking("delete from", None):
            with _unless_absent():
                await obstore.delete_async(self._store, paths)
                return
            for path in paths:
                with _unless_absent():
                    await obstore.delete_async(self._store, path)

    @contextlib.asynccontextmanager
    async def _asking(self, verb: str, seconds: float | None = _SMALL_SECONDS) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(seconds):
                yield
        except TimeoutError:
            raise UnavailableError(f"Cannot {verb} {self.address}: it gave no answer in {seconds} s.") from None
        except (exceptions.BaseError, OSError, ValueError) as error:
            raise self._explain(verb, error) from error

    def _explain(self, verb: str, error: Exception) -> ShardlineError:
        """obstore gives most of the provider's answers only as text."""
        words, text = str(error), f"Cannot {verb} {self.address}: {_gist(error)}."
        if _NO_BUCKET.search(words):
            return StorageError(f"The bucket of {self.address} does not exist. Create it, or check the endpoint.")
        if _NO_ROOM.search(words):
            return StorageError(f"{text} Free some space, or raise the quota.")
        if _BAD_KEY.search(words):
            return AuthenticationError(f"{text} Check the credentials, and what they allow.")
        if _REFUSED.search(words) and not _PASSING.search(words):
            return StorageError(f"{text} Check the endpoint and the region.")
        return UnavailableError(text)


@contextlib.contextmanager
def _unless_absent() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        if _NO_BUCKET.search(str(error)):
            raise
    except exceptions.GenericError as error:
        if not _BAD_RANGE.search(str(error)):
            raise


def _gist(error: Exception) -> str:
    """The provider's own code and message if there are any, and otherwise obstore's first line."""
    said = re.search("<Code>(.*?)</Code>.*?<Message>(.*?)</Message>", str(error), re.DOTALL)
    return (f"{said[2].rstrip('.')} ({said[1]})" if said else str(error).partition("\n")[0].rstrip("."))[:400]


def _last_part(path: str) -> str:
    return path.rstrip("/").rpartition("/")[2]
