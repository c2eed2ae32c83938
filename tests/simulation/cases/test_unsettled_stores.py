"""The random checks wait until a store has settled. These cases do not: a seat is moving, or the store is new."""

import asyncio
from itertools import permutations

import msgspec
import pytest
from open_bugs import beside_a_control, demand

from shardline.format.records import STORE_KEY
from shardline.format.store import Store
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Drain
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.stories import Story, tell


def voters_in_the_catalog(story: Story) -> list[str]:
    assert story.auditor
    note = [each for each in story.auditor.majorities.written_at if each.key == STORE_KEY][-1]
    return msgspec.msgpack.decode(note.body, type=Store).voters


async def lose_while_a_seat_moves(story: Story, cause: str, is_refilled: bool, delay: float, victim: str) -> None:
    """The victim loses its power for good, that long after the catalog has emptied the seat, or has filled it again."""
    await story.begin()
    cluster, before = story.cluster, voters_in_the_catalog(story)

    def has_moved(*_: object) -> bool:
        voters = voters_in_the_catalog(story)
        return before[0] not in voters and len(voters) == len(before) - 1 + is_refilled

    moving = asyncio.create_task(story.until_sent(has_moved, lambda: None))
    if cause == "drain":
        await story.call(Drain(before[0], True), Done)
    elif cause == "death":
        story.kill(before[0])
    else:
        story.set_disks(before[:1], is_read_only=True)
        story.job(Action("restore"), read_only=True)  # the leader notices at its next write
    assert not moving.done()
    await moving
    await asyncio.sleep(delay)
    cluster.power_off(cluster.leader() if victim == "leader" else cluster.nodes[before[1]])


@pytest.mark.parametrize("delay", [0, 0.003])
@pytest.mark.parametrize("is_refilled", [False, True])
@pytest.mark.parametrize("cause", ["death", "drain", "read-only disk"])
@pytest.mark.parametrize(("victim", "domains"), [("leader", 3), ("domain", 5)])
def test_a_store_outlasts_a_loss_while_a_seat_moves(
    victim: str, domains: int, cause: str, is_refilled: bool, delay: float
) -> None:
    async def script(story: Story) -> None:
        await lose_while_a_seat_moves(story, cause, is_refilled, delay, victim)
        await story.commit(45)
        assert await story.restore(1) == 1 and await story.restore() == 2

    tell(script, Shape(domains, disks=2, coordinators=2))


@beside_a_control("domains", 4, 3, reason="A seat moves out and then in, and two voters can spare none.")
def test_a_small_store_outlasts_a_domain_while_a_drain_moves_a_seat(domains: int) -> None:
    async def script(story: Story) -> None:
        await lose_while_a_seat_moves(story, "drain", False, 0, "domain")
        if not (serves := await story.restore() == 1):
            assert (await story.recover(force=True)).is_done
        await story.commit(45)
        assert await story.steps() == [1, 2]
        demand(serves, "the store needs `recover --force`")

    tell(script, Shape(domains, disks=2))


@pytest.mark.parametrize("gap", [0.01, 3])
@pytest.mark.parametrize("order", list(permutations(["coordinator0", "node0", "node1"])), ids="-".join)
def test_launches_that_come_before_a_store_s_first_start_wait_for_it(order: tuple[str, ...], gap: float) -> None:
    async def script(story: Story) -> None:
        job, readers = story.job(Action("restore"), Action("save"), ranks=2), []
        for name in (*order, "node2"):
            readers.append(story.job(Action("restore"), read_only=True))
            await asyncio.sleep(gap)
            story.start(name)
        assert await story.finish(job) == ["committed"] * 2 and story.restored(job) == [None] * 2
        for reader in readers:
            await story.finish(reader)
        assert await story.restore() == 1

    tell(script, Shape(domains=3, hosts=2))


def test_a_voter_whose_seat_is_still_being_moved_vouches_for_two_old_disks() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        first, leaving, last = voters_in_the_catalog(story)
        old = {name: story.image(name) for name in (first, last)}
        await story.commit()
        story.set_disks([leaving], is_read_only=True)
        story.job(Action("restore"), read_only=True)  # the leader notices at its next write
        await story.until_sent(lambda *_: leaving not in voters_in_the_catalog(story), lambda: story.kill(first, last))
        story.set_disks([leaving], is_read_only=False)
        for name, image in old.items():
            story.replace_disk(name, image)
        story.start(*old)
        await story.commit(45)
        assert [await story.restore(step) for step in (1, 2, 3)] == [1, 2, 3]

    tell(script, Shape(domains=3, disks=3))
