"""Plain `recover` finds everything that was confirmed, even if one voter has an old disk."""

import asyncio

import pytest

from shardline.catalog import EtcdCatalog
from shardline.errors import UnavailableError
from shardline.protocol.node_api import PutRecordCopies
from shardline.runtime import clock
from simulation.cluster import Shape
from simulation.programs import Action
from simulation.stories import Story, nodes, tell


@pytest.mark.parametrize(("domains", "needed"), [(2, 2), (3, 3), (4, 3), (5, 4), (6, 4)])
@pytest.mark.parametrize("changes_leader", [False, True])
def test_it_hears_two_voters_of_every_majority(domains: int, needed: int, changes_leader: bool) -> None:
    """A bare majority has step 2. The voters that lack it start first, and then one that has been put back."""

    async def script(story: Story) -> None:
        await story.begin()
        lacking = (domains - 1) // 2
        disk = story.image(f"node{lacking}")
        story.kill(*nodes(*range(lacking)))
        story.restart(*["coordinator0"] * changes_leader)
        assert await story.commits(2)
        story.kill(*story.servers)
        story.put_back({})
        story.replace_disk(f"node{lacking}", disk)
        story.start("coordinator0", *nodes(*range(needed - 1)))
        with pytest.raises(UnavailableError, match=f"node{needed - 1}"):
            await story.recover()
        story.start(f"node{needed - 1}")
        assert (await story.recover()).runs == ["main"]
        assert await story.steps() == [1, 2]
        story.start(*story.servers)
        await story.commit()

    tell(script, Shape(domains))


@pytest.mark.parametrize("lateness", [0.7, 1.5, 3, 30])
def test_one_recovery_is_enough_though_the_last_node_to_start_has_a_write_that_the_others_lack(lateness: float) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        others, reader = nodes(0, 1, 2), story.job(Action("restore"), read_only=True)
        await story.until_sent(
            lambda _, message: isinstance(message, PutRecordCopies), lambda: story.set_disks(others, is_read_only=True)
        )
        await asyncio.sleep(0.5)
        reader.kill()
        story.kill(*story.servers)
        story.set_disks(others, is_read_only=False)
        story.put_back({})
        story.start("coordinator0")
        await asyncio.sleep(5)
        recovering = asyncio.create_task(story.recover())
        story.start(*others)
        await asyncio.sleep(lateness)
        story.start("node3")
        assert (await recovering).is_done
        await asyncio.sleep(10)
        story.kill("node0")
        story.restart("coordinator0")
        await story.commit()

    tell(script, Shape(domains=4))


@pytest.mark.parametrize("has_committed", [False, True])
@pytest.mark.parametrize("force", [False, True])
def test_it_finds_a_lost_term_that_only_a_bare_majority_had_and_one_of_those_has_lost(
    has_committed: bool, force: bool
) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        backup = story.backup()
        story.kill(*nodes(4, 5, 6))
        story.restart("coordinator0")
        await asyncio.sleep(10)
        assert not has_committed or await story.commits(11)
        story.put_back(backup)
        story.replace_disk("node0")
        story.restart(*story.servers)
        await asyncio.sleep(20)
        assert await story.steps() is None
        assert (await story.recover(force)).is_done
        assert await story.restore() == (11 if has_committed else 1)
        await story.commit()
        assert all(node.up for node in (await story.status()).nodes)

    tell(script, Shape(domains=7))


def test_a_recovery_that_takes_long_still_says_what_it_has_recovered() -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.put_back({})
        story.start("coordinator0")
        await asyncio.sleep(10)
        story.cluster.etcd.write_seconds = 5
        assert (await story.recover()).runs == ["main"]

    tell(script, Shape(domains=3))


def test_a_recovery_that_is_stuck_times_out(monkeypatch: pytest.MonkeyPatch) -> None:
    async def script(story: Story) -> None:
        await story.begin()
        story.put_back({})
        story.start("coordinator0")
        await asyncio.sleep(10)
        monkeypatch.setattr(EtcdCatalog, "transact", lambda *_: clock.sleep(1e6))
        with pytest.raises(UnavailableError):
            await asyncio.wait_for(story.recover(), 120)

    tell(script, Shape(domains=3))
