"""The host's address or the store's folder changes under a running agent."""

import asyncio
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from commands import serving
from harness import PATIENCE
from history import isolation

from integration.save.test_service_agent import until_it_has_the_host
from shardline.errors import StorageError
from shardline.hosting.cards import Card, addresses_left
from shardline.objects import layout
from shardline.objects.opening import make_store, open_objects
from shardline.protocol.coordinator_api import LaunchId
from shardline.runtime.tasks import run_on_new_loop
from shardline.tiers.objects.tier import ObjectTier

MOVES = """
import json, os, subprocess, sys, numpy, psutil, shardline
from concurrent.futures import ThreadPoolExecutor

def ip(*commands):
    for each in commands:
        subprocess.run(["ip", *each.split()], check=True)

def join(rank):
    return shardline.Checkpointer(sys.argv[1], "run", rank=rank, world_size=2, launch="a", host=f"host-{rank}")

def snapshot(step):
    saves = [each.snapshot(step, {f"w{rank}": numpy.full(8, step)}) for rank, each in enumerate(ranks)]
    return {each.wait(60).status for each in saves}

ip("link set lo up", "link add eth0 type veth peer name far", "link set far up", "link set eth0 up")
ip("addr add 10.9.0.2/24 dev eth0")
ranks = list(ThreadPoolExecutor(2).map(join, range(2)))
assert snapshot(1) == {"held"}
ip("addr flush dev eth0", "addr add 10.9.0.77/24 dev eth0")
is_held = any(snapshot(step) == {"held"} for step in range(2, 12))
listens = {each.laddr.ip for each in psutil.net_connections() if each.status == "LISTEN"}
print(json.dumps([is_held, sorted(listens)]), flush=True)
os._exit(0)
"""


@pytest.mark.skipif(not isolation.is_possible(), reason="this needs namespaces")
def test_snapshots_are_held_again_after_the_machine_has_got_another_address(tmp_path):
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "SHARDLINE_LOG_DIR": str(tmp_path / "logs")}
    env.pop("SHARDLINE_ADDRESS", None)
    argv = [*isolation.UNSHARE, sys.executable, "-c", MOVES, tmp_path / "store"]
    assert json.loads(subprocess.check_output(argv, env=env, timeout=2 * PATIENCE)) == [True, ["10.9.0.77"]]


def test_a_service_agent_serves_a_store_that_is_mounted_after_its_start(folder, monkeypatch):
    monkeypatch.setenv("SHARDLINE_REQUIRE_SERVICE", "1")
    folder.env["SHARDLINE_STORE"] = folder.store
    with serving(folder, "agent", "--stay", "--host", "host-0") as service:
        until_it_has_the_host(folder, service, "host-0")
        os.rename(folder.store, f"{folder.store}-mount-point")
        os.mkdir(folder.store)
        with folder.launch("run", 1) as job:
            job.commit(1)


@pytest.mark.parametrize("away", ["", "run"], ids=["the store", "the run"])
def test_an_upload_waits_for_a_folder_that_is_away_and_makes_none_in_its_place(tmp_path, away):
    async def fill(_, piece):
        piece[:] = b"bytes"

    async def main():
        await make_store(objects := open_objects(str(store)))
        await objects.create(origin := f"{layout.records('run')}/origin", b"1")
        await objects.get(origin)
        (store / away).rename(tmp_path / "away")
        with pytest.raises(StorageError):
            await objects.put(name, [5], fill)
        upload = asyncio.create_task(ObjectTier(objects).for_saves.put(name, [5], fill))
        await asyncio.sleep(0.3)
        assert not (upload.done() or (store / away).exists())
        (tmp_path / "away").rename(store / away)
        await upload

    store, name = tmp_path / "store", layout.segment("run", 1, 1)
    run_on_new_loop(main())
    assert Path(store, name).read_bytes() == b"bytes"


def test_an_agent_s_card_does_not_make_the_folder_of_a_run_that_is_away(tmp_path):
    async def leave():
        await Card(objects := open_objects(str(tmp_path)), LaunchId("run", "launch")).leave("127.0.0.1:1")
        return await addresses_left(objects, LaunchId("run", "launch"))

    assert asyncio.run(leave()) == set() and not (tmp_path / "run").exists()
    (tmp_path / layout.records("run")).mkdir(parents=True)
    assert asyncio.run(leave()) == {"127.0.0.1:1"}
