"""A slow completion, a silent request and a failed renewal of the key cost an upload only a little time."""

import asyncio
import threading
from datetime import UTC, datetime, timedelta

import pytest
from s3_proxy import LOSE_ANSWER, S3Proxy

from shardline.limits import MIB
from shardline.objects import pace, profiles
from shardline.objects.bucket import Bucket
from shardline.objects.patient import Patient


@pytest.fixture
def proxy(bucket, s3_server, monkeypatch):
    with S3Proxy(s3_server.port) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        yield proxy


async def fill(number, piece):
    piece[:] = bytes([number + 1]) * len(piece)


def test_an_upload_whose_completion_is_answered_too_late_is_not_made_again(bucket, proxy):
    def meddle(method, path):
        if method == "POST" and "uploadId=" in path:
            completions.append(path)
            return (404, "NoSuchUpload") if completions.count(path) > 1 else LOSE_ANSWER
        return None

    async def main():
        await (objects := Bucket(bucket)).put("run/a", [5 * MIB, 1], fill)
        return await objects.get("run/a")

    completions, proxy.meddle = [], meddle
    assert asyncio.run(main()) == b"\1" * 5 * MIB + b"\2" and len(completions) == 2


def test_a_first_upload_that_gets_no_answer_goes_by_the_pace_of_those_beside_it(bucket, proxy, monkeypatch):
    def meddle(method, path):
        if method == "PUT" and path.endswith("/a") and not is_silent.is_set():
            is_silent.set()
            is_over.wait(100)

    async def main():
        objects = Patient(Bucket(bucket))
        async with asyncio.timeout(50):
            await asyncio.gather(*(objects.put(f"run/{name}", [16 * MIB], fill) for name in "ab"))

    monkeypatch.setattr(pace, "BOUNDS_SECONDS", (2.0, 4.0, 8.0, 16.0, 32.0, 240.0))
    is_silent, is_over, proxy.meddle = threading.Event(), threading.Event(), meddle
    try:
        asyncio.run(main())
    finally:
        is_over.set()
    assert is_silent.is_set()


def test_a_key_whose_renewal_fails_is_used_until_it_expires(monkeypatch):
    class Calendar(datetime):
        @classmethod
        def now(cls, _):
            return start + timedelta(seconds=seconds)

    def ask(_):
        if not (key := keys.pop(0)):
            raise OSError(profiles.REFUSED)
        return {"access_key_id": key, "expiry": (Calendar.now(UTC) + timedelta(seconds=1000)).isoformat()}

    start, keys, used = datetime.now(UTC), ["first", "", "second", "", ""], []
    monkeypatch.setattr(profiles, "datetime", Calendar)
    monkeypatch.setattr(profiles.ProfileCredentials, "_ask", ask)
    credentials = profiles.ProfileCredentials({})
    for seconds in 0, 800, 805, 820, 1700:  # noqa: B007 (the calendar reads it)
        used.append(credentials()["access_key_id"])
    assert used == ["first", "first", "first", "second", "second"]
    seconds = 1830
    with pytest.raises(OSError, match=profiles.REFUSED):
        credentials()
