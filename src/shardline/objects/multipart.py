"""Lists and aborts S3's multipart uploads. Those of a killed host show in no listing of objects, but are paid for.

obstore has no call for this. But it signs any URL that is given as its endpoint, with whichever credentials it finds.
"""

import urllib.error
import urllib.request
from datetime import timedelta
from typing import Any, Literal, NamedTuple
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

import obstore
from obstore.store import S3Store

_VALID = timedelta(minutes=10)
_SILENCE_SECONDS = 20


class Upload(NamedTuple):
    key: str
    id: str


def list_uploads(store: S3Store, prefix: str) -> list[Upload]:
    """Return some of them, if there are any. MinIO takes a `prefix` for a whole key, so this lists from there on."""
    found = ElementTree.fromstring(_ask(store, "GET", "", {"uploads": "", "key-marker": prefix})).iterfind("{*}Upload")
    uploads = [Upload(each.findtext("{*}Key", ""), each.findtext("{*}UploadId", "")) for each in found]
    return [each for each in uploads if each.key.startswith(prefix)]


def abort(store: S3Store, upload: Upload) -> None:
    try:
        _ask(store, "DELETE", upload.key, {"uploadId": upload.id})
    except urllib.error.HTTPError as error:
        if error.code != 404:
            raise


def _ask(store: S3Store, method: Literal["GET", "DELETE"], key: str, query: dict[str, str]) -> bytes:
    root = obstore.sign(store, "GET", "x", _VALID).partition("?")[0].removesuffix("x")
    # obstore appends an object's name. That becomes the value of a parameter beginning with "x-", which S3 ignores.
    url = f"{root}{quote(key)}?{urlencode(query, quote_via=quote)}&x-name="
    given: Any = {name: value for name, value in store.config.items() if "endpoint" not in name}
    source = store.credential_provider
    aimed = S3Store(
        config=given, aws_endpoint_url_s3=url, virtual_hosted_style_request=True, credential_provider=source
    )
    request = urllib.request.Request(obstore.sign(aimed, method, "x", _VALID), method=method)
    with urllib.request.urlopen(request, timeout=_SILENCE_SECONDS) as answer:
        return bytes(answer.read())
