import asyncio
from types import SimpleNamespace

import pytest

from shardline.coordinator.launch.warm import WarmLookup
from shardline.format.records import SaveId
from shardline.protocol.peer_api import Warm
from shardline.runtime.tasks import TaskScope


@pytest.mark.parametrize(("hosts", "questions"), [(200, 200), (1000, 2)])
def test_of_many_agents_only_those_that_are_out_of_touch_are_asked(hosts, questions):
    save, addresses, asked = SaveId("run", 1), [f"agent@host-{n}:1" for n in range(hosts)], []

    async def call(address, *_):
        asked.append(address)
        return Warm(address != addresses[0])

    async def look_up():
        lookup = WarmLookup(SimpleNamespace(call=call, hang_up=lambda _: None), TaskScope())
        lookup.begin_asking(save, [(each, 1) for each in addresses], lambda: {f"host-{n}:1" for n in range(2, hosts)})
        await lookup._polls[save].asking
        return await lookup.of(save, range(hosts))

    assert asyncio.run(look_up()) == ["", *addresses[1:]] and len(asked) == questions
