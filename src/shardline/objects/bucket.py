"""A bucket as `Objects`. The provider's usual variables, or AWS's profile, give the credentials and the endpoint.

Only obstore's blocking calls are used. The others end on a thread of its own, which aborts a Python that is exiting.
"""

import asyncio
import contextlib
import math
import os
import re
import threading
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from datetime import timedelta
from functools import cache, partial
from http.client import HTTPException
from itertools import starmap
from queue import SimpleQueue
from typing import Any, ParamSpec, TypeVar
from xml.etree.ElementTree import ParseError

import numpy as np
import obstore
from obstore import exceptions
from obstore.store import S3Store, from_url

from shardline.errors import AuthenticationError, InvalidInputError, ShardlineError, StorageError, UnavailableError
from shardline.limits import KIB
from shardline.native.direct_io import neighbours
from shardline.objects import multipart, profiles
from shardline.objects.interface import PIECE_BYTES_MAX, Fill, Listing
from shardline.objects.mounts import Mount
from shardline.objects.pace import BOUNDS_SECONDS, Pace
from shardline.objects.spares import Spares
from shardline.runtime import clock
from shardline.runtime.tasks import run_all
from shardline.runtime.threads import ThreadPool

T = TypeVar("T")
P = ParamSpec("P")

_threads = ThreadPool(256)

_SILENCE = timedelta(seconds=20)
_THROTTLED_SECONDS, _LOOK_SECONDS = 60.0, 1.0
_PART_RETRIES: Any = {"max_retries": 12, "backoff": {"max_backoff": timedelta(seconds=4)}}
_PARTS_AT_ONCE = 2
"""Of each object. A host writes ten objects side by side."""
_ABORTS_AT_ONCE = 8
_RANGES_AT_ONCE = 8
_RANGE_BYTES = PIECE_BYTES_MAX // 4
"""A cloud's streams are slow, so a read is cut into several. That pauses when the provider asks for fewer."""
_GAP_BYTES_MAX = 256 * KIB
"""Reading through a smaller gap costs less than another request does."""
_NO_BUCKET = re.compile("<Code>(NoSuchBucket|ContainerNotFound|InvalidBucketName)")
_NO_OBJECT = re.compile("<Code>(NoSuchKey|NoSuchObject|BlobNotFound)")
"""A gateway that has lost its route answers 404 too, so only these codes prove that an object is absent."""
_NO_ROOM = re.compile(r"<Code>\w*(Quota|StorageFull)|507 Insufficient Storage")
_BAD_RANGE = re.compile("416 Range Not Satisfiable|InvalidRange")
_BAD_KEY = re.compile("401:? Unauthorized|403:? Forbidden|<Code>(Expired|Invalid)Token|code: AccessDenied")
_NO_KEY = re.compile("/latest/api/token|/computeMetadata/|/metadata/identity/")
"""With no credentials in the environment, obstore asks the cloud's machine for its own."""
_REFUSED = re.compile("400:? Bad Request|404:? Not Found|405:? Method|501:? Not Implemented|redirect without LOCATION")
_THROTTLED = re.compile("503 Service Unavailable|429 Too Many")
_UPLOAD_IS_GONE = "<Code>NoSuchUpload"
_TIMED_OUT = re.compile("TimedOut|timed out")
_PASSING = re.compile(
    r"<Code>(RequestTimeout|IncompleteBody|OperationTimedOut|NoSuchUpload|InvalidPart<|InvalidBlockList"
    r"|[\w.]*Throttl|InvalidIdentityToken|IDPCommunicationError)"
)
"""Their status otherwise means that the request is wrong. An upload is gone if only its last answer was lost.

Azure drops an upload's blocks when an earlier try at the same object ends late. STS gives the last two when it
cannot reach the cluster's identity provider.
"""


class Bucket:
    def __init__(self, address: str, variables: Mapping[str, str] | None = None) -> None:
        self.address = address
        scheme, _, rest = address.partition("://")
        bucket, _, prefix = rest.partition("/")
        self._prefix = prefix and prefix + "/"
        self._has_answered, self._throttled_until, self._pace = False, -math.inf, Pace()
        self._spares: Callable[[], Spares | None] = lambda: None
        """They last while some object is being put, or obstore has one of them."""
        url = f"{scheme}://{bucket}"
        # Our own checksums cover the bytes, and SHA-256 would take more time than all else.
        config: Any = {"unsigned_payload": True} if scheme == "s3" and "AWS_UNSIGNED_PAYLOAD" not in os.environ else {}
        if variables is None:
            variables = profiles.additions() if scheme == "s3" else {}
        source: Any = profiles.ProfileCredentials(variables) if variables.keys() >= profiles.FILES.keys() else None

        def open_with(config: Any, seconds: float, retries: Any, **more: timedelta) -> Any:
            client: Any = {"allow_http": True, "timeout": timedelta(seconds=seconds), **more}
            return from_url(
                url, config=config | given, client_options=client, retry_config=retries, credential_provider=source
            )

        @cache
        def uploads(seconds: float) -> Any:
            """`Patient` could only begin a whole upload anew. So obstore repeats a part, twice if it gets no answer."""
            return open_with(config, seconds, _PART_RETRIES | {"retry_timeout": timedelta(seconds=2.5 * seconds)})

        self._uploads = uploads
        try:
            given = _as_config(url, variables)
            self._store = open_with({}, BOUNDS_SECONDS[-1], {"max_retries": 0}, read_timeout=_SILENCE)
        except (exceptions.BaseError, ValueError) as error:
            raise InvalidInputError(f"The settings for {address} are incomplete or wrong: {_gist(error)}") from error

    async def make(self) -> None:
        """A prefix needs no making."""

    async def mount(self) -> Mount:
        return Mount()

    async def create(self, name: str, data: bytes) -> bool:
        with self._asking("write to"), contextlib.suppress(exceptions.AlreadyExistsError):
            await _call(obstore.put, self._store, self._prefix + name, data, mode="create")
            return True
        try:
            found = await self.get(name)
        except UnavailableError:  # A server may drop the connection of a refusal, so a new try would meet the same.
            found = await self.get(name)
        if found is None:  # S3 also refuses while a rival's write is under way
            raise UnavailableError(f"{self.address}/{name} is being written or deleted by somebody else.")
        return found == data

    async def put(self, name: str, sizes: Sequence[int], fill: Fill) -> None:
        """The completion of a multipart upload may outlast its request, whose repeat then finds the upload gone."""
        try:
            await self._upload(name, sizes, fill)
        except UnavailableError as error:
            if not (_UPLOAD_IS_GONE in str(error.__cause__) and await self._size_of(name) == sum(sizes)):
                raise

    async def _size_of(self, name: str) -> int | None:
        with self._asking("read"), _unless_absent():
            first_byte = await _call(obstore.get, self._store, self._prefix + name, options={"range": (0, 1)})
            return first_byte.meta["size"]
        return None

    async def _upload(self, name: str, sizes: Sequence[int], fill: Fill) -> None:
        """If this fails or is cancelled, the pieces fail, and obstore then aborts its multipart upload."""
        loop, turns, pieces = asyncio.get_running_loop(), asyncio.Semaphore(0), SimpleQueue[memoryview | None]()

        def next_piece(_: int) -> memoryview:
            loop.call_soon_threadsafe(turns.release)
            if (piece := pieces.get()) is None:
                raise UnavailableError("The upload was broken off.")
            return piece

        async def next_turn() -> None:
            """An upload that began before any had ended has the longest bound. Those beside it may show a shorter."""
            since = clock.now()
            while is_blind and not (
                self._pace.is_known and self._pace.bound(sizes[0]) < min(bound, clock.now() - since)
            ):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_LOOK_SECONDS):
                        await turns.acquire()
                        return
            if is_blind:
                raise UnavailableError(f"Cannot write to {self.address}: a request has got no answer.")
            await turns.acquire()

        options: Any = {"use_multipart": len(sizes) > 1, "chunk_size": sizes[0], "max_concurrency": _PARTS_AT_ONCE}
        bound, began, is_blind = self._pace.bound(sizes[0]), clock.now(), not self._pace.is_known
        call = _threads.submit(
            obstore.put, self._uploads(bound), self._prefix + name, map(next_piece, sizes), **options
        )
        sending = asyncio.wrap_future(call)
        sending.add_done_callback(lambda _: turns.release())
        self._spares = weakref.ref(spares := self._spares() or Spares())
        try:
            for number, size in enumerate(sizes):
                await next_turn()
                if sending.done():
                    break
                pieces.put(await spares.filled(size, partial(fill, number), call.done))
            if not sending.done():
                await next_turn()
            with self._asking("write to"):
                await sending
            self._pace.note(sizes[0], (clock.now() - began) / math.ceil(len(sizes) / _PARTS_AT_ONCE))
        except UnavailableError as error:
            if _TIMED_OUT.search(str(error.__cause__)):
                self._pace.note_too_short(sizes[0], bound)
            raise
        finally:
            pieces.put(None)
            sending.cancel()

    async def get(self, name: str) -> bytes | None:
        with self._asking("read"), _unless_absent(needs_proof=True):
            return await _call(lambda: bytes(obstore.get(self._store, self._prefix + name).bytes()))
        return None

    async def read(self, name: str, ranges: Sequence[tuple[int, int]], buffer: memoryview) -> list[memoryview] | None:
        first, copying, is_over = ranges[0][0], threading.Lock(), False

        def fetch(start: int, stop: int) -> bool:
            with self._asking("read"), _unless_absent(needs_proof=True):
                answer = obstore.get(self._store, self._prefix + name, options={"range": (start, stop)})
                data: Any = answer.bytes()  # `stream` would hold the GIL while it copies.
                with copying:
                    if not is_over and len(data) == stop - start:  # Once it is over, the buffer is the caller's again.
                        np.asarray(buffer[start - first : stop - first])[:] = np.frombuffer(data, np.uint8)
                        return True
            return False

        async def request(start: int, stop: int) -> bool:
            return await _call(fetch, start, stop)

        step = PIECE_BYTES_MAX if clock.now() < self._throttled_until else _RANGE_BYTES
        bounds = [(group[0][0], sum(group[-1])) for group in neighbours(ranges, _GAP_BYTES_MAX)]
        parts = [(start, min(start + step, stop)) for begin, stop in bounds for start in range(begin, stop, step)]
        try:
            is_whole = all(await run_all(starmap(request, parts), min(len(parts), _RANGES_AT_ONCE)))
        finally:
            with copying:
                is_over = True
        return [buffer[offset - first :][:size] for offset, size in ranges] if is_whole else None

    async def list(self, folder: str = "") -> Listing:
        path = (self._prefix + folder).rstrip("/")
        with self._asking("list"):
            found = await _call(lambda: obstore.list_with_delimiter(self._store, path or None))
        sizes = {_last_part(each["path"]): each["size"] for each in found["objects"] if each["path"] != path}
        return Listing(dict(sorted(sizes.items())), sorted(map(_last_part, found["common_prefixes"])))

    async def delete(self, names: Collection[str]) -> None:
        await self._delete([self._prefix + name for name in names])

    async def delete_listed(self, folder: str, names: Collection[str]) -> None:
        await self.delete([f"{folder}/{name}" for name in names])

    async def delete_folder(self, folder: str) -> None:
        with self._asking("list"):
            found = await _call(lambda: obstore.list(self._store, self._prefix + folder).collect())
        await self._delete([each["path"] for each in found])

    async def abort_uploads(self, folder: str, is_dead: Callable[[str], bool]) -> None:
        """Azure drops them by itself after a week, and on GCS that takes a lifecycle rule."""
        store, prefix = self._store, f"{self._prefix}{folder}/"
        if not isinstance(store, S3Store):
            return

        async def abort(upload: multipart.Upload) -> None:
            await _call(multipart.abort, store, upload)

        with self._asking("remove the unfinished uploads in"):
            aborted = set[multipart.Upload]()
            while True:
                found = set(await _call(multipart.list_uploads, store, prefix)) - aborted
                if not (dead := {each for each in found if is_dead(each.key.removeprefix(self._prefix))}):
                    return
                await run_all(map(abort, dead), _ABORTS_AT_ONCE)
                aborted |= dead

    async def _delete(self, paths: Sequence[str]) -> None:
        """Some providers report an object that is already gone, and obstore then leaves the rest."""
        if not paths:
            return
        with self._asking("delete from"):
            with _unless_absent():
                await _call(obstore.delete, self._store, paths)
                return
            for path in paths:
                with _unless_absent():
                    await _call(obstore.delete, self._store, path)

    @contextlib.contextmanager
    def _asking(self, verb: str) -> Iterator[None]:
        try:
            yield
            self._has_answered = True
        except (exceptions.BaseError, OSError, ValueError, HTTPException, ParseError) as error:
            raise self._explain(verb, error) from error

    def _explain(self, verb: str, error: Exception) -> ShardlineError:
        """obstore gives most of the provider's answers only as text."""
        words, text = str(error), f"Cannot {verb} {self.address}: {_gist(error)}."
        if _NO_BUCKET.search(words):
            return StorageError(f"The bucket of {self.address} does not exist. Create it, or check the endpoint.")
        if _NO_ROOM.search(words):
            return StorageError(f"{text} Free some space, or raise the quota.", is_full=True)
        if said := re.search(f"({profiles.REFUSED}|{profiles.FAILED}).*", words):
            kind = AuthenticationError if said[1] == profiles.REFUSED else UnavailableError
            return kind(f"Cannot {verb} {self.address}. {said[0].rstrip('.')}.")
        if _NO_KEY.search(words) and not self._has_answered:
            return AuthenticationError(
                f"There are no credentials for {self.address}. Set the provider's variables, such as AWS_ACCESS_KEY_ID "
                "and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE."
            )
        if _BAD_KEY.search(words):
            return AuthenticationError(f"{text} Check the credentials, and what they allow.")
        is_of_a_gateway = self._has_answered and isinstance(error, FileNotFoundError)
        if _REFUSED.search(words) and not (_PASSING.search(words) or is_of_a_gateway):
            return StorageError(f"{text} Check the endpoint and the region.")
        if verb == "read" and _THROTTLED.search(words):  # GCS throttles any name that is written twice in a second.
            self._throttled_until = clock.now() + _THROTTLED_SECONDS
        return UnavailableError(text)


def _call(function: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> asyncio.Future[T]:
    """Whoever cancels this does not wait for a silent server. The request goes on."""
    return asyncio.wrap_future(_threads.submit(function, *arguments, **options))


@contextlib.contextmanager
def _unless_absent(needs_proof: bool = False) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        words = str(error)
        if _NO_BUCKET.search(words) or _NO_KEY.search(words) or (needs_proof and not _NO_OBJECT.search(words)):
            raise
    except exceptions.GenericError as error:
        if not _BAD_RANGE.search(str(error)):
            raise


def _gist(error: Exception) -> str:
    """The provider's own message and code if there are any, and otherwise obstore's first line and the last cause."""
    words = str(error)
    if said := re.search("<Code>(.*?)</Code>.*?<Message>(.*?)</Message>", words, re.DOTALL):
        return f"{said[2].rstrip('.')[:400]} ({said[1]})"
    causes = re.findall('(?:message|error): "(.*)"', words)[-1:]
    return ": ".join([words.partition("\n")[0].rstrip(".")[:400], *causes])


def _last_part(path: str) -> str:
    return path.rstrip("/").rpartition("/")[2]


def _as_config(url: str, variables: Mapping[str, str]) -> Any:
    """obstore passes over a variable that it does not know, or that repeats another, but refuses it as an argument.

    `from_url` also refuses the endpoint that is for S3 alone, which goes before the general one.
    """
    config: Any = {"endpoint": endpoint} if (endpoint := variables.get("AWS_ENDPOINT_URL_S3")) else {}
    for name, value in reversed(list(variables.items())):
        try:
            from_url(url, config=config | {name.lower(): value})
        except exceptions.BaseError as error:
            if isinstance(error, exceptions.UnknownConfigurationKeyError) or "Duplicate key" in str(error):
                continue
        config[name.lower()] = value
    return config
