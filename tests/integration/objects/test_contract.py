"""The contract of `Objects` on more servers. They take seconds to start, so `make test-unit` leaves them out."""

import asyncio

import pytest
from contract import test_objects

from shardline.objects.opening import open_objects

globals().update({name: test for name, test in vars(test_objects).items() if name.startswith("test_")})


@pytest.fixture
def check(other_bucket):
    objects = open_objects(other_bucket)
    list_all = objects.list

    async def list_without_emptied(folder=""):
        """SeaweedFS goes on listing those for a while, as the interface allows."""
        found = await list_all(folder)
        full = [each for each in found.folders if any(await list_without_emptied(f"{folder}/{each}".lstrip("/")))]
        return found._replace(folders=full)

    objects.list = list_without_emptied
    return lambda test: asyncio.run(test(objects))
