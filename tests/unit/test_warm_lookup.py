import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from shardline.agent.group.restoring import ask_together
from shardline.coordinator.launch.warm import WarmLookup
from shardline.format.records import SaveId
from shardline.format.segments import Segment
from shardline.protocol.peer_api import Warm
from shardline.protocol.restore_api import Locate, Placement, Placements
from shardline.runtime.tasks import TaskScope


@pytest.mark.parametrize(
    ("hosts", "is_for_a_group", "questions"), [(200, True, 200), (1000, False, 2), (1000, True, 0)]
)
def test_of_many_agents_only_those_that_are_out_of_touch_are_asked(hosts, is_for_a_group, questions):
    save, addresses, asked = SaveId("run", 1), [f"agent@host-{n}:1" for n in range(hosts)], []

    async def call(address, *_):
        asked.append(address)
        return Warm(address != addresses[0])

    async def look_up():
        lookup = WarmLookup(SimpleNamespace(call=call, hang_up=lambda _: None), TaskScope())
        lookup.begin_asking(save, [(each, 1) for each in addresses], lambda: {f"host-{n}:1" for n in range(2, hosts)})
        return await lookup.of(save, range(hosts), is_for_a_group)

    expected = (["", *addresses[1:]], []) if questions else (addresses, addresses[:2])
    assert asyncio.run(look_up()) == expected and len(asked) == questions


def test_a_combiner_offers_only_those_of_the_unasked_agents_that_say_that_they_have_the_save():
    addresses = ["in touch", "warm", "cold", "silent"]

    async def ask_agent(address, *_):
        await asyncio.sleep(60 if address == "silent" else 0)
        return Warm(address == "warm")

    async def ask_leader(*_):
        placements = [Placement(Segment(0, 1, 1, 1), [], each) for each in addresses]
        return Placements(placements, [0, 1, 2, 3], addresses[1:])

    leader = SimpleNamespace(call=ask_leader, client=SimpleNamespace(call=ask_agent))
    (answer,) = asyncio.run(ask_together(leader, [Locate(SaveId("run", 1), [(0, 4)])], 0))
    located = msgspec.msgpack.decode(answer.reply, type=Placements)
    assert [each.warm_address for each in located.placements] == ["in touch", "warm", "", ""]
