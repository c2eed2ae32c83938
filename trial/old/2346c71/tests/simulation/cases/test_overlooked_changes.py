"""The old leader may change the witnesses after a successor has begun on a copy of the etcd."""

import asyncio
import contextlib

import pytest

from shardline.coordinator.records.store import Records
from shardline.errors import UnavailableError
from shardline.protocol.operator_api import Recover, Recovered
from shardline.rpc.client import Client
from simulation.cases.test_catalog_copies import copy_etcd, first_commit, latest_step_at, restart
from simulation.cases.test_snapshots import MODEL
from simulation.cluster import TOKEN, Cluster, Shape
from simulation.history import History
from simulation.loop import Loop
from simulation.programs import Action, Job, Program


def test_they_do_not_both_commit_if_only_one_disk_had_stored_the_successor_s_term(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    change_witnesses_beside_a_successor(monkeypatch, paused_after="displace_last_leader")


def test_they_do_not_both_commit_if_the_old_leader_never_saw_the_successor_s_term(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    change_witnesses_beside_a_successor(monkeypatch, paused_after="witness_inherited_commits")


def test_nor_if_an_operator_then_tells_the_successor_to_recover(monkeypatch: pytest.MonkeyPatch) -> None:
    change_witnesses_beside_a_successor(monkeypatch, paused_after="displace_last_leader", recovers=True)


def change_witnesses_beside_a_successor(
    monkeypatch: pytest.MonkeyPatch, paused_after: str, recovers: bool = False
) -> None:
    leader = standby = ""

    async def recover() -> None:
        with contextlib.suppress(UnavailableError):
            await Client(TOKEN).call(f"{standby}:7000", Recover(force=False), Recovered)

    async def call_and_tell(records: Records, *arguments: object) -> object:
        result = await method(records, *arguments)
        has_begun.set()
        await asyncio.sleep(0.001)
        return result

    def reach(old: set[int], new: set[int]) -> None:
        cluster.network.cuts.clear()
        ours, theirs = {leader, "host0"}, {standby, "host1"}
        cluster.network.cuts += [(ours, theirs), (theirs, ours)]
        for side, numbers in (ours, old), (theirs, new):
            lost = {f"server{number}" for number in range(5) if number not in numbers}
            cluster.network.cuts += [(side, lost), (lost, side)]
        cluster.network.retransmit()

    async def script() -> None:
        nonlocal leader, standby
        cluster.start_servers()
        leader, standby = await first_commit(cluster, history)
        cluster.kill(standby)
        reach({1, 2, 3, 4}, set())
        await asyncio.sleep(10)
        cluster.drives["node2"].is_read_only = cluster.drives["node3"].is_read_only = True
        reach({1, 2, 3, 4}, {1, 2, 3})
        restart(cluster, standby, copy_etcd(cluster), url="the store's etcd")
        monkeypatch.setattr(Records, paused_after, call_and_tell)
        await asyncio.wait_for(has_begun.wait(), 60)
        cluster.processes[standby].pause()
        reach({0, 1, 2, 3, 4}, set())
        await asyncio.sleep(15)
        reach({0, 1}, {2, 3, 4})
        cluster.processes[standby].resume()
        await asyncio.sleep(10)
        cluster.drives["node2"].is_read_only = cluster.drives["node3"].is_read_only = False
        await asyncio.sleep(20)
        for attempt in range(3 if recovers else 0):
            await cluster.new_process(f"command{attempt}", "desk").spawn(recover())
            await asyncio.sleep(10)
        for host, step in ("host0", 10), ("host1", 20):
            cluster.hosts = [host]
            program = Program([Action("save")], 1, overwrite=True, first_step=step, save_deadline=20)
            job = Job(cluster, history, MODEL, program)
            await job.changed.until(lambda job=job: job.is_over, 40)  # type: ignore[misc]
        steps = [await latest_step_at(cluster, each) for each in (leader, standby)]
        if {11, 21} <= {each.step for each in history.committed()}:
            raise LookupError(f"Both leaders confirmed a commit, and their latest steps are {steps}.")

    has_begun, method = asyncio.Event(), getattr(Records, paused_after)
    cluster, history = Cluster(Loop(0), Shape(domains=5, coordinators=2, hosts=2)), History()
    cluster.loop.run(script())
