"""A leader that is cut off gives way or is relayed to, and the lead moves no more often than it has to."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from itertools import count
from pathlib import Path
from urllib.request import urlopen

import msgspec
import partitions
import pytest
from harness import Cluster, eventually
from history import isolation
from proxy import Proxy, holding

from shardline import AuthenticationError, UnavailableError
from shardline.admin.client import Admin
from shardline.protocol.election_api import Relay, Relayed
from shardline.protocol.operator_api import GetStatus
from shardline.protocol.scope import Scope
from shardline.rpc.auth.run_tokens import run_token
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client


@pytest.fixture
def replicated(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, nodes=3, etcd=1) as cluster:
        yield cluster


def standby_address(cluster: Cluster) -> str:
    return f"127.0.0.1:{cluster.local.process(cluster.leader_and_standby()[1]).port}"


@pytest.mark.parametrize("name", partitions.CASES)
def test_a_partition_around_the_leader_is_outlived(tmp_path: Path, name: str) -> None:
    if not isolation.is_possible():
        pytest.skip("this needs network namespaces")
    result = partitions.run(name, tmp_path)
    print(result)
    assert result.outage_seconds is not None
    assert result.changes == partitions.CASES[name].changes


def test_the_lead_stays_put_while_no_coordinator_reaches_a_node(replicated: Cluster) -> None:
    leader, standby = replicated.leader_and_standby()
    before = [replicated.log(name).count("Standing by") for name in (leader, standby)]
    with replicated.frozen("node-0", "node-1", "node-2"):
        time.sleep(20)
    replicated.until_nodes_are_up()
    assert [replicated.log(name).count("Standing by") for name in (leader, standby)] == before


def test_a_standby_relays_no_more_than_the_clients_token_allows(replicated: Cluster) -> None:
    store, token = f"shardline://{standby_address(replicated)}", job_token(replicated.token)
    assert Admin(store, token, 120).checkpoints() == []

    async def relay_status(token: str, is_passed_on: bool = False) -> None:
        with contextlib.closing(Client(token)) as client:
            request = Relay(msgspec.msgpack.encode(GetStatus()), 30, is_passed_on)
            await client.call(standby_address(replicated), request, Relayed, silence_seconds=60)

    def error_of(token: str, is_passed_on: bool = False) -> type[Exception] | None:
        try:
            asyncio.run(relay_status(token, is_passed_on))
        except (AuthenticationError, UnavailableError) as error:
            return type(error)
        return None

    eventually(lambda: error_of(replicated.token) is None)
    eventually(lambda: error_of(token) is AuthenticationError)
    assert error_of(replicated.token, is_passed_on=True) is UnavailableError

    for run in "ours", "theirs":
        with replicated.launch(run, 1) as job:
            job.commit(1)
    team = Admin(store, run_token(token, Scope(("ours",))), 120)
    assert [each.run for each in team.checkpoints()] == ["ours"]
    with pytest.raises(AuthenticationError, match="does not open run 'theirs'"):
        team.find("theirs")


def test_a_host_leaves_the_relay_once_it_reaches_the_leader_again(tmp_path: Path) -> None:
    """The leader's second address here is a proxy, which stands in for the host's link to it."""
    with Cluster(tmp_path, nodes=3, etcd=1) as cluster:
        leader, standby = cluster.leader_and_standby()
        link = cluster.closing(Proxy(cluster.local.process(leader).port, cluster.token))
        cluster.store = f"shardline://{link.address},{standby_address(cluster)}"

        def count_relayed() -> float:
            port = cluster.local.process(standby).metrics_port
            with urlopen(f"http://127.0.0.1:{port}/metrics") as page:
                return float(page.read().decode().split("\nshardline_relayed_total ")[1].split()[0])

        def commits_without_the_relay() -> bool:
            before = count_relayed()
            job.commit(next(steps))
            return count_relayed() == before

        steps = count(1)
        with cluster.launch("run", 1) as job:
            with holding([link], b""):
                job.commit(next(steps))
                assert not commits_without_the_relay()
            eventually(commits_without_the_relay)
