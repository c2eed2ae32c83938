"""Disks that stay full, rot in etcd, and disks from a backup."""

import asyncio
import re
from base64 import b64decode

import pytest

from shardline.catalog.gateway import encode
from shardline.protocol.messages import Done
from shardline.protocol.operator_api import Remove
from simulation import etcd
from simulation.cluster import ROOT, Shape
from simulation.faults import commits_serial
from simulation.programs import Action
from simulation.stories import tell


@pytest.mark.parametrize("goes_on", [False, True])
def test_restores_work_on_disks_that_another_writer_keeps_full(goes_on):
    async def script(story):
        await story.begin()
        story.set_disks(story.cluster.nodes, is_full=True)
        for _ in range(50):
            assert await story.restore() == 1
            for drive in story.cluster.drives.values() if goes_on else ():
                drive._size_when_filled = drive.root.room_taken()

    tell(script, Shape(domains=3))


@pytest.mark.parametrize("part", [None, "value", "key"])
def test_a_flipped_bit_in_one_etcd_member_does_not_stop_the_store(monkeypatch, part):
    def read_with_rot(http):
        for entry in http._reply.get("kvs", ()) if part and http._member == etcd.MEMBERS[0] else ():
            if re.search(b"/records/.*main$", b64decode(entry["key"])):
                *others, last = b64decode(entry[part])
                entry[part] = encode(bytes([*others, last ^ 0x80]))
        return read(http)

    async def script(story):
        await story.begin()
        monkeypatch.setattr(etcd._Http, "read", read_with_rot)
        story.restart("coordinator0")
        await asyncio.sleep(60)
        assert await story.steps() == [1]

    read = etcd._Http.read
    tell(script, Shape(domains=3))


@pytest.mark.parametrize(
    "case", ["an earlier backup under a new leader", "only the last change is lacking", "the leader runs on"]
)
def test_a_current_catalog_deletes_nothing_on_disks_from_a_backup(case):
    async def script(story):
        def back_up():
            images.update({name: story.image(name) for name in story.cluster.nodes})

        images = {}
        story.start(*story.servers)
        job = story.job(Action("save"), Action("save", 20), Action("save", 9999), keep_last=1)
        await asyncio.sleep(15)
        back_up()
        if case == "only the last change is lacking":
            await story.until_sent(lambda _, message: commits_serial(message, 2), back_up)
        await job.changed.until(lambda: job.outcomes == ["committed"] * 2, 30)
        if case != "the leader runs on":
            story.kill("coordinator0")
        job.kill()
        for name, image in images.items():
            story.replace_disk(name, image)
        story.start(*story.servers)
        await asyncio.sleep(120)
        assert 1 in story.serials_on(*images)

    tell(script, Shape(domains=3), is_audited=False)


@pytest.mark.parametrize("empty", [0, 1, 2])
def test_an_empty_disk_is_no_witness_against_disks_from_a_backup(empty):
    async def script(story):
        images = await back_up_step_1_and_retire_it(story)
        for name, image in (images | {f"node{empty}": None}).items():
            story.replace_disk(name, image)
        story.start(*images)
        await asyncio.sleep(120)
        assert [story.serials_on(name) for name in images].count({1}) == 2

    tell(script, Shape(domains=3), is_audited=False)


@pytest.mark.parametrize("removal", [Remove("main", [1], False), Remove("main", [1, 2], False, gives_up="run")])
def test_nor_does_it_let_a_new_leader_delete_the_backup_of_removed_steps(removal):
    async def script(story):
        await story.begin()
        await story.commit()
        await asyncio.sleep(5)
        images = {name: story.image(name) for name in story.cluster.nodes}
        await story.call(removal, Done)
        await asyncio.sleep(5)
        story.kill("coordinator0")
        for name, image in (images | {"node1": None}).items():
            story.replace_disk(name, image)
        story.start(*story.servers)
        await asyncio.sleep(60)
        assert story.serials_on("node0") == story.serials_on("node2") == {1, 2}
        story.put_back({})
        story.start("coordinator0")
        assert (await story.recover(force=True)).is_done and await story.restore(1) == 1

    tell(script, Shape(domains=3), is_audited=False)


@pytest.mark.parametrize("count", [1, 3])
def test_a_backup_under_running_nodes_is_deleted_only_beside_a_current_disk(count):
    async def script(story):
        images = await back_up_step_1_and_retire_it(story)
        for name in list(images)[:count]:
            story.cluster.drives[name].root = images[name]
        await asyncio.sleep(120)
        assert [1 in story.serials_on(name) for name in images] == [count == 3] * 3
        if count == 1:
            story.kill("node2")
            assert await story.restore() == 2

    tell(script, Shape(domains=3), is_audited=False)


@pytest.mark.parametrize("seconds_between", [0, 120])
def test_running_nodes_keep_a_backup_whose_steps_arrive_before_its_records(seconds_between):
    async def script(story):
        images, drives = await back_up_step_1_and_retire_it(story), story.cluster.drives
        for name, image in images.items():
            saves = image.after_power_cut().durable_folder(f"{ROOT}/saves/main")
            drives[name].root.durable_folder(f"{ROOT}/saves/main").entries.update(saves.entries)
            drives[name].root.sync_all()
        assert all(1 in story.serials_on(name) for name in images)
        await asyncio.sleep(seconds_between)
        for name, image in images.items():
            drives[name].root.durable_folder(ROOT).entries["notes"] = image.durable_folder(f"{ROOT}/notes")
            drives[name].root.sync_all()
        await asyncio.sleep(120)
        assert all(1 in story.serials_on(name) for name in images)

    tell(script, Shape(domains=3), is_audited=False)


@pytest.mark.parametrize("domains", [3, 4])
@pytest.mark.parametrize("case", ["the leader runs on", "a new leader"])
def test_one_current_disk_does_not_cost_a_backup_the_only_step_that_can_be_read(domains, case):
    async def script(story):
        *old, _ = images = await back_up_step_1_and_retire_it(story)
        if case != "the leader runs on":
            story.kill("coordinator0")
        for name in old:
            story.replace_disk(name, images[name])
        story.start(*story.servers)
        await asyncio.sleep(120)
        assert all(1 in story.serials_on(name) for name in old)
        assert "may come from a backup" in (await story.problems())["waiting_for_nodes"]

    tell(script, Shape(domains), is_audited=False)


@pytest.mark.parametrize("domains", [3, 4])
@pytest.mark.parametrize("is_within_the_model", [True, False])
def test_a_leader_that_starts_without_a_voter_deletes_only_retired_steps(domains, is_within_the_model):
    """It hears the same in both cases. Beyond the model, the late voter has gone back too, and step 2 is lost."""

    async def script(story):
        late, *old, _ = images = await back_up_step_1_and_retire_it(story)
        story.kill("coordinator0")
        story.kill(late)
        for name in old[:1] if is_within_the_model else (late, *old):
            story.replace_disk(name, images[name])
        story.start(*(name for name in story.servers if name != late))
        await asyncio.sleep(30)
        story.start(late)
        await asyncio.sleep(120)
        if is_within_the_model:
            assert await story.restore() == 2
        assert all(1 not in story.serials_on(name) for name in old) and await story.steps() == [2]

    tell(script, Shape(domains), is_audited=is_within_the_model)


async def back_up_step_1_and_retire_it(story):
    story.start(*story.servers)
    job = story.job(Action("save"), Action("save", 20), Action("save", 9999), keep_last=1)
    await asyncio.sleep(15)
    images = {name: story.image(name) for name in story.cluster.nodes}
    assert await job.changed.until(lambda: job.outcomes == ["committed"] * 2, 30)
    await asyncio.sleep(5)
    return images


def test_disks_that_go_back_one_at_a_time_catch_up_and_the_store_serves_on():
    async def script(story):
        await story.begin()
        images = {name: story.image(name) for name in story.cluster.nodes}
        await story.commit()
        for name, image in images.items():
            story.replace_disk(name, image)
            story.start(name)
            await asyncio.sleep(60)
        assert await story.restore() == 2

    tell(script, Shape(domains=3))
