"""The ways to write a store's address, and the one form that each is brought to."""

import os
import re
from collections.abc import Callable

from shardline.errors import InvalidInputError

_SERVERS = "shardline://"
_BUCKET_SCHEMES = ("s3", "gs", "az")
_URL = re.compile(r"([A-Za-z][A-Za-z0-9+.-]*)://(.*)", re.DOTALL)
_BUCKET = re.compile(r"[A-Za-z0-9][\w.-]*", re.ASCII)
_SLIP = re.compile(r"(?i:s3|gs|az|shardline):.*|[^/]*:\d+(,.*)?/?", re.DOTALL)
"""An address that has lost its scheme or a slash, as `Path("s3://bucket")` does. It must not become a local folder."""
_HOW = "Write it as a folder's path, s3://bucket/prefix, gs://bucket/prefix, az://container/prefix"


def canonical(store: str | os.PathLike[str], follows_links: bool = True) -> str:
    """Return an absolute path with no links in it, or a URL. Neither ends with a slash.

    To follow links it waits for the folder's mount, which may hang.
    """
    resolve: Callable[[str], str] = os.path.realpath if follows_links else os.path.abspath
    text = os.fspath(store) if isinstance(store, os.PathLike) else store
    if isinstance(text, str) and text.strip() and text.isprintable():
        url = _URL.fullmatch(text.strip())
        if url is None and not _SLIP.fullmatch(text):
            return resolve(os.path.expanduser(text))
        if url and (address := _canonical_url(url[1].lower(), url[2], resolve)):
            return address
    raise InvalidInputError(f"{store!r} is not a store. {_HOW} or {_SERVERS}host:port,host:port.")


def has_servers(address: str) -> bool:
    """Whether this canonical address names coordinators, and not a folder or a bucket."""
    return address.startswith(_SERVERS)


def is_folder(address: str) -> bool:
    return address.startswith("/")


def _canonical_url(scheme: str, rest: str, resolve: Callable[[str], str]) -> str | None:
    if scheme == "shardline":
        return _SERVERS + rest.rstrip("/")
    if scheme == "file" and rest.startswith("/"):
        return resolve(rest)
    bucket, *prefix = rest.split("/")
    if scheme in _BUCKET_SCHEMES and _BUCKET.fullmatch(bucket) and not {".", ".."} & set(prefix):
        return "/".join([f"{scheme}://{bucket}", *filter(None, prefix)])
    return None
