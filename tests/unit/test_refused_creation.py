"""A server may refuse a conditional write without reading its body, and then drop that connection."""

import obstore

from shardline.errors import UnavailableError
from shardline.objects.bucket import Bucket
from shardline.runtime.tasks import run_on_new_loop

VARIABLES = {"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}


def test_the_read_after_a_refusal_outlasts_that_connection(monkeypatch):
    def refuse(*_, **__):
        resets.append(UnavailableError("Connection reset by peer."))
        raise obstore.exceptions.AlreadyExistsError("It exists.")

    async def get(*_):
        if resets:
            raise resets.pop()
        return b"first"

    resets = []
    monkeypatch.setattr(obstore, "put", refuse)
    monkeypatch.setattr(Bucket, "get", get)
    assert run_on_new_loop(Bucket("s3://bucket/store", VARIABLES).create("name", b"second")) is False
