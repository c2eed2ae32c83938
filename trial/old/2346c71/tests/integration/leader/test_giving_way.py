"""A leader that is cut off gives way or is relayed to, and the lead moves no more often than it has to."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from itertools import count, product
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
from shardline.coordinator.election.transfer import Connections, LeadershipTransfer, why_step_down
from shardline.protocol.coordinator_api import CandidateInfo, Relay, Relayed
from shardline.protocol.operator_api import GetStatus
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.runtime import clock as runtime

_ALL_CONNECTIONS = [
    Connections(nodes, nodes >= 5, hosts, can_commit)
    for nodes, hosts, can_commit in product(range(7), range(6), (True, False))
]


class Clock(runtime.Runtime):
    seconds = 0.0

    def now(self) -> float:
        return self.seconds


@pytest.fixture
def clock() -> Iterator[Clock]:
    token = runtime.CURRENT.set(stopped := Clock())
    yield stopped
    runtime.CURRENT.reset(token)


@pytest.fixture
def replicated(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path, nodes=3, etcd=1) as cluster:
        yield cluster


def leader_with(nodes: int, hosts: int) -> LeadershipTransfer:
    return LeadershipTransfer(
        lambda names, count: Connections(len(names), len(names) >= 5, count),
        lambda: Connections(nodes, nodes >= 5, hosts),
    )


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


def test_no_connections_send_the_lead_round_in_a_circle() -> None:
    """However many coordinators there are, each change of leader is a step towards one that gives way to none."""
    unplaced = set(_ALL_CONNECTIONS)
    while final := {ours for ours in unplaced if not any(why_step_down(ours, each, False) for each in unplaced)}:
        unplaced -= final
    assert not unplaced


def test_a_leader_gives_way_to_no_standby_that_could_not_begin() -> None:
    assert not why_step_down(Connections(1, False, 0), Connections(4, False, 9), False)


def test_a_coordinator_that_has_given_way_gets_the_lead_back_only_from_one_that_is_nearly_cut_off() -> None:
    well = Connections(6, True, 256)
    for slightly_worse in (Connections(6, True, 255), Connections(5, True, 256)):
        assert why_step_down(slightly_worse, well, has_stepped_down_lately=False)
        assert not why_step_down(slightly_worse, well, has_stepped_down_lately=True)
    for far_worse in (Connections(6, True, 127), Connections(1, False, 256), Connections(3, True, 256)):
        assert why_step_down(far_worse, well, has_stepped_down_lately=True)


def test_a_standby_must_be_better_for_a_while_without_a_break(clock: Clock) -> None:
    leader, better, equal = leader_with(5, 0), CandidateInfo("s:1", list("abcdef")), CandidateInfo("s:1", list("abcde"))
    for standby in [better, better, equal] * 10:
        clock.seconds += 1
        assert not leader.gives_way_to_caller(standby)
    answers = []
    for _ in range(4):
        clock.seconds += 1
        answers.append(leader.gives_way_to_caller(better))
    assert answers == [False, False, False, True]


def test_a_leader_gives_way_though_a_slow_catalog_makes_challenges_rare(clock: Clock) -> None:
    leader, standby = leader_with(6, 0), CandidateInfo("s:1", list("abcdef"), hosts=3)
    assert not leader.gives_way_to(standby)
    clock.seconds += 3.5 + 2 * 5  # the standby's challenge and its claim take 5 s each
    assert leader.gives_way_to(standby)


def test_a_busy_leader_does_not_give_way_for_hosts_while_its_standbys_calls_arrive(clock: Clock) -> None:
    """When thousands of hosts join at once, the standby counts them sooner, and it challenges if an answer is late."""
    leader, standby = leader_with(6, 100), CandidateInfo("s:1", list("abcdef"), hosts=3000)
    for _ in range(10):
        clock.seconds += 3.5
        assert not leader.gives_way_to_caller(standby)
        assert not leader.gives_way_to(standby)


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


def test_a_host_leaves_the_relay_once_it_reaches_the_leader_again(tmp_path: Path) -> None:
    """The leader's second address here is a proxy, which stands in for the host's link to it."""
    with Cluster(tmp_path, nodes=3, etcd=1) as cluster:
        leader, standby = cluster.leader_and_standby()
        link = cluster.closing(Proxy(cluster.local.process(leader).port))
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


def test_a_leader_that_reaches_one_domain_gives_way_to_a_standby_with_as_many_nodes_in_two() -> None:
    one, two = Connections(3, True, 1, can_commit=False), Connections(3, True, 1)
    for is_held_off in (False, True):
        assert why_step_down(one, two, is_held_off)
        assert not why_step_down(two, one, is_held_off)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It gives way to no standby that reaches fewer nodes.")
def test_a_leader_that_reaches_one_domain_gives_way_to_a_standby_with_fewer_nodes_in_two() -> None:
    assert why_step_down(Connections(4, True, 1, can_commit=False), Connections(3, True, 1), False)
