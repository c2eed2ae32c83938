"""One misconfigured process beside a healthy store: the store goes on, and `status` names the process."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import wait
from pathlib import Path
from typing import IO

import pytest
from commands import shardline
from harness import PATIENCE, Cluster, eventually, in_background
from open_bugs import demand, open_bug

from shardline import AuthenticationError, Checkpointer, InvalidInputError, UnavailableError
from shardline.admin.client import Admin
from shardline.catalog import EtcdCatalog, SqliteCatalog
from shardline.coordinator.election.identity import why_wrong_catalog
from shardline.coordinator.election.leadership import campaign
from shardline.coordinator.leader import LeaderSettings
from shardline.errors import RefusedError
from shardline.local.etcd.member import find_etcd
from shardline.local.ports import Ports
from shardline.protocol.election_api import NodeHeartbeat
from shardline.protocol.node_api import Origin
from shardline.protocol.query_api import Checkpoints, ListCheckpoints
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.host_channel import stop_agent


def changed(argv: list[str], **options: object) -> list[str]:
    """Return the command line with other values for these options. None takes an option out."""
    argv = list(argv)
    for name, value in options.items():
        at = argv.index(f"--{name}") if f"--{name}" in argv else len(argv)
        argv[at : at + 2] = [] if value is None else [f"--{name}", str(value)]
    return argv


@contextlib.contextmanager
def running(argv: list[str], log: IO[str] | None = None, **env: str) -> Iterator[None]:
    with subprocess.Popen(argv, env=os.environ | env, stderr=log) as process:
        try:
            yield
        finally:
            process.kill()


def free_address(cluster: Cluster) -> str:
    return f"127.0.0.1:{cluster.closing(Ports()).claim_any()}"


def address_of(cluster: Cluster, name: str) -> str:
    return f"127.0.0.1:{cluster.local.process(name).port}"


def restart_with(cluster: Cluster, name: str, **options: object) -> None:
    process = cluster.local.process(name)
    process.argv = changed(process.argv, **options)
    cluster.restart(name)


def commit(cluster: Cluster, step: int) -> None:
    """From a new host, whose agent has yet to find the leader."""
    with cluster.launch("run", 1, site=f"site-{step}") as job:
        assert job.ranks[0].restore({}) == (step - 1 or None)
        job.commit(step)


def refused(cluster: Cluster) -> list[dict[str, str]]:
    """As `shardline status` lists them, whatever its exit code. It asks each coordinator in its --store."""
    argv = [sys.executable, "-m", "shardline", "status", "--json", "--store", cluster.store, "--timeout", str(PATIENCE)]
    listed: list[dict[str, str]] = json.loads(subprocess.run(argv, capture_output=True).stdout)["refused"]
    return listed


def until_refused(cluster: Cluster, who: str, why: str) -> None:
    def is_listed() -> bool:
        return any(f"{each['name']} at {each['address']}" == who and why in each["reason"] for each in refused(cluster))

    eventually(is_listed)
    said = " ".join(shardline(cluster, "status").split())
    assert f"REFUSED: {who}" in said and why in said


def count_terms(cluster: Cluster) -> int:
    return sum(cluster.log(each.name).count("Leading, with") for each in cluster.processes("coordinator"))


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[Cluster]:
    """The second coordinator leads. The first, which every client tries first, is down."""
    with Cluster(tmp_path, nodes=3, etcd=1) as cluster:
        cluster.local.kill("coordinator-0")
        commit(cluster, 1)
        yield cluster


@pytest.mark.parametrize("slip", ["no etcd", "another etcd"])
def test_a_standby_with_a_catalog_of_its_own_keeps_out_of_the_way(pair: Cluster, tmp_path: Path, slip: str) -> None:
    stranger, argv = address_of(pair, "coordinator-0"), pair.local.process("coordinator-0").argv
    argv.append("--own-etcd")
    with plain_etcd(tmp_path / "other") if slip == "another etcd" else contextlib.nullcontext() as etcd:
        terms = count_terms(pair)
        restart_with(pair, "coordinator-0", etcd=etcd)
        until_refused(pair, f"coordinator at {stranger}", "give both the same --etcd")
        eventually(lambda: "This coordinator is refused" in pair.log("coordinator-0"))
        commit(pair, 2)
        assert shardline(pair, "recover") == "Serving.\n"
        assert shardline(pair, "recover", "--move-catalog") == "Serving.\n"
        assert count_terms(pair) == terms

        pair.local.kill("coordinator-1")  # the stranger must not tell anybody that the catalog is lost
        for verb in ("ls", "recover", "status"):
            assert f"{stranger} is refused" in " ".join(shardline(pair, verb, "--timeout", 4, exits=3).split())
        pair.local.start("coordinator-1")
        commit(pair, 3)

    pair.local.process("coordinator-0").argv = argv
    pair.restart("coordinator-0")
    eventually(lambda: not refused(pair))
    pair.local.kill("coordinator-1")
    commit(pair, 4)


def test_a_store_moves_to_another_catalog_only_with_the_flag(pair: Cluster, tmp_path: Path) -> None:
    pair.local.kill("coordinator-1")
    pair.local.process("coordinator-0").argv.append("--own-etcd")
    with plain_etcd(tmp_path / "other") as etcd:
        restart_with(pair, "coordinator-0", etcd=etcd)
        eventually(lambda: "This coordinator is refused" in pair.log("coordinator-0"))
        assert "Would recover the records of run" in shardline(pair, "recover", "--move-catalog", "--dry-run")
        assert "--move-catalog" in shardline(pair, "recover", "--timeout", 4, exits=3)
        assert "Recovered the records of run" in shardline(pair, "recover", "--move-catalog")
        commit(pair, 2)
        pair.local.start("coordinator-1")  # it is the old catalog that is the wrong one now
        pair.local.kill("coordinator-0")
        eventually(lambda: f"have their records from {etcd}" in pair.log("coordinator-1"))
        pair.local.start("coordinator-0")
        commit(pair, 3)


def test_a_store_that_serves_is_not_moved_by_an_operator_who_names_only_the_refused_coordinator(pair: Cluster) -> None:
    restart_with(pair, "coordinator-0", etcd=None)
    eventually(lambda: "This coordinator is refused" in pair.log("coordinator-0"))
    terms, leader = count_terms(pair), address_of(pair, "coordinator-1")
    with pytest.raises(RefusedError, match=f"{leader} still serves"):
        Admin(f"shardline://{address_of(pair, 'coordinator-0')}", timeout=PATIENCE).recover(move_catalog=True)
    commit(pair, 2)
    assert pair.status().leader == leader and count_terms(pair) == terms


def test_a_standby_takes_over_from_a_leader_that_came_back_without_its_etcd(pair: Cluster) -> None:
    """The catalog still names the old leader, which now leads a catalog of its own."""
    restart_with(pair, "coordinator-1", etcd=None)
    eventually(lambda: "This coordinator is refused" in pair.log("coordinator-1"))
    pair.local.start("coordinator-0")
    assert Admin(pair.store, timeout=PATIENCE / 4).status().leader == address_of(pair, "coordinator-0")
    commit(pair, 2)


def test_a_standby_on_a_copy_of_the_etcd_does_not_become_a_second_leader(pair: Cluster, tmp_path: Path) -> None:
    """Otherwise it commits while the leader is paused, and the leader then gives an older step as the latest."""
    argv, stranger = pair.local.process("coordinator-1").argv, address_of(pair, "coordinator-0")
    with plain_etcd(tmp_path / "other") as etcd:
        real = pair.closing(EtcdCatalog(argv[argv.index("--etcd") + 1].split(","), pair.token))
        copy = pair.closing(EtcdCatalog([etcd], pair.token, needs_gate=False))

        def has_copied() -> bool:
            with contextlib.suppress(UnavailableError):
                return bool(copy.transact({}, {key: entry.value for key, entry in real.scan("").items()}))
            return False

        eventually(has_copied)
        pair.local.process("coordinator-0").argv.append("--own-etcd")
        restart_with(pair, "coordinator-0", etcd=etcd)
        eventually(lambda: "is a copy" in pair.log("coordinator-0"), PATIENCE / 4)
        until_refused(pair, f"coordinator at {stranger}", "is a copy")
        with pair.frozen("coordinator-1"), pytest.raises(UnavailableError, match=f"{stranger} is refused"):
            Admin(pair.store, timeout=8).find("run")
        commit(pair, 2)


def test_a_standby_that_knows_the_same_etcd_by_another_url_takes_over(pair: Cluster) -> None:
    argv = pair.local.process("coordinator-0").argv
    restart_with(pair, "coordinator-0", etcd=argv[argv.index("--etcd") + 1].replace("127.0.0.1", "localhost"))
    eventually(lambda: "shares its catalog" in pair.log("coordinator-0"))
    pair.local.kill("coordinator-1")
    commit(pair, 2)


def test_a_standby_without_etcd_does_not_found_a_second_store_on_new_nodes(pair: Cluster) -> None:
    for process in pair.local.processes:
        pair.local.kill(process.name)
        if process.dir.exists():  # The first coordinator may have been killed before it made one.
            shutil.rmtree(process.dir)
    logged = len(pair.log("coordinator-1"))
    pair.local.start("coordinator-1")  # its etcd is slower to start than the stranger's SQLite
    eventually(lambda: "catalog is unavailable" in pair.log("coordinator-1")[logged:])
    terms = count_terms(pair)
    restart_with(pair, "coordinator-0", etcd=None)
    for node in pair.processes("node"):
        pair.local.start(node.name)
    eventually(lambda: all("is refused" in pair.log(node.name) for node in pair.processes("node")))
    assert count_terms(pair) == terms
    pair.local.start("etcd-0")
    assert pair.status().leader == address_of(pair, "coordinator-1")
    commit(pair, 1)


@pytest.mark.parametrize("folder", ["empty", "a copy of the leader's"])
def test_a_second_coordinator_of_a_store_without_etcd_is_refused(cluster: Cluster, tmp_path: Path, folder: str) -> None:
    stranger = free_address(cluster)
    cluster.store = f"shardline://{stranger},{address_of(cluster, 'coordinator-0')}"
    for node in cluster.processes("node"):
        restart_with(cluster, node.name, store=cluster.store)
    if folder != "empty":
        with cluster.frozen("coordinator-0"):
            shutil.copytree(cluster.folder("coordinator-0"), tmp_path / "second")
    argv = cluster.local.process("coordinator-0").argv
    with running(changed(argv, dir=tmp_path / "second", listen=stranger, metrics=None)):
        until_refused(cluster, f"coordinator at {stranger}", "give both the same --etcd")
        commit(cluster, 1)
        cluster.local.kill("coordinator-0")
        assert f"{stranger} is refused" in shardline(cluster, "recover", "--timeout", 8, exits=3)
        cluster.local.start("coordinator-0")
        commit(cluster, 2)


def test_a_standby_with_the_leader_s_address_does_not_depose_it(pair: Cluster) -> None:
    terms, leader = count_terms(pair), address_of(pair, "coordinator-1")
    restart_with(pair, "coordinator-0", advertise=leader)
    until_refused(pair, f"coordinator at {address_of(pair, 'coordinator-0')}", f"it advertises {leader}")
    commit(pair, 2)
    assert count_terms(pair) == terms
    pair.local.kill("coordinator-1")  # it is still better than no standby
    commit(pair, 3)
    pair.local.start("coordinator-1")
    commit(pair, 4)
    eventually(lambda: any("it advertises" in each["reason"] for each in refused(pair)))
    assert count_terms(pair) <= terms + 2


def test_two_coordinators_with_one_address_that_cannot_reach_each_other_do_not_take_turns(tmp_path: Path) -> None:
    async def main(catalog: SqliteCatalog, client: Client) -> None:
        first = await campaign(catalog, client, "127.0.0.1:1")
        second = await campaign(catalog, client, "127.0.0.1:1")
        defending = asyncio.create_task(second.defend(lambda _: False))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(campaign(catalog, client, "127.0.0.1:1", last=first), 6)
        await second.confirm()
        second.end()
        await defending

    with contextlib.closing(SqliteCatalog(tmp_path / "catalog")) as catalog:
        asyncio.run(main(catalog, Client("token")))


def test_a_standby_with_another_token_stops_no_client(pair: Cluster) -> None:
    stranger = address_of(pair, "coordinator-0")
    with running(pair.local.process("coordinator-0").argv, SHARDLINE_TOKEN="another"):
        until_refused(pair, f"coordinator at {stranger}", "has another token")
        with pair.launch("run", 1, site="new") as job:
            assert job.ranks[0].restore({}) == 1
            pair.local.kill("coordinator-1")
            saves = job.begin(2)
            steps = in_background(job.ranks[0].steps)
            assert not wait([steps], 2).done  # it waits for the leader, and does not blame its own token
            pair.local.start("coordinator-1")
            assert saves[0].wait(PATIENCE).status == "committed"
            assert 1 in steps.result(PATIENCE)
        with pytest.raises(AuthenticationError):
            Admin(pair.store, "a third", PATIENCE).checkpoints()


@contextlib.contextmanager
def plain_etcd(folder: Path) -> Iterator[str]:
    """An etcd of the operator's own, which knows nothing of tokens."""
    with contextlib.closing(Ports()) as ports:
        client, peer = (f"http://127.0.0.1:{ports.claim_any()}" for _ in range(2))
        urls = {
            "listen-client": client,
            "advertise-client": client,
            "listen-peer": peer,
            "initial-advertise-peer": peer,
        }
        options = [f"--{name}-urls={url}" for name, url in urls.items()]
        with running([str(find_etcd()), f"--data-dir={folder}", f"--initial-cluster=default={peer}", *options]):
            yield client


@pytest.mark.parametrize("shared", ["nothing else", "the token", "the address"])
def test_another_store_on_the_same_etcd_never_takes_the_lead(tmp_path: Path, shared: str) -> None:
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(plain_etcd(tmp_path / "etcd"))
        cluster = stack.enter_context(
            Cluster(tmp_path / "ours", nodes=3, coordinator_args=["--etcd", etcd, "--own-etcd"])
        )
        commit(cluster, 1)
        theirs, token = free_address(cluster), cluster.token if shared == "the token" else "another"
        advertised = address_of(cluster, "coordinator-0") if shared == "the address" else theirs
        others = [changed(cluster.local.process("coordinator-0").argv, listen=theirs, advertise=advertised)]
        for node in cluster.processes("node"):
            others.append(changed(node.argv, listen=free_address(cluster), store=f"shardline://{theirs}"))
        log = stack.enter_context((tmp_path / "theirs.log").open("a"))
        for number, argv in enumerate(others):
            argv = changed(argv, dir=tmp_path / f"theirs-{number}", metrics=None)
            stack.enter_context(running(argv, log, SHARDLINE_TOKEN=token))
        said = r"This coordinator is refused: .*An etcd serves one store"
        eventually(lambda: re.search(said, (tmp_path / "theirs.log").read_text()))
        assert count_terms(cluster) == 1

        cluster.local.kill("coordinator-0")
        if shared != "the address":  # or it takes the key for its own, and our coordinator takes it back
            with pytest.raises(UnavailableError, match=f"{theirs} is refused"):
                Admin(f"shardline://{theirs}", token, 6).checkpoints()
        cluster.local.start("coordinator-0")
        commit(cluster, 2)
        assert [node.address for node in cluster.status().nodes] == [
            address_of(cluster, node.name) for node in cluster.processes("node")
        ]


def test_a_replaced_machine_that_boots_again_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    commit(cluster, 1)
    cluster.local.kill("node-0")
    new = free_address(cluster)
    with running(changed(cluster.local.process("node-0").argv, dir=tmp_path / "new", listen=new, metrics=None)):
        eventually(lambda: (cluster.status().nodes[0].address, cluster.status().nodes[0].up) == (new, True))
        cluster.local.start("node-0")
        for step in (2, 3):
            until_refused(cluster, f"node-0 at {address_of(cluster, 'node-0')}", f"the node at {new} has that name")
            commit(cluster, step)
            assert cluster.status().nodes[0].address == new
            cluster.restart("coordinator-0")
        cluster.until_full_width("run")
    cluster.until_nodes_are_up()  # the old machine is welcome once the new one has gone
    cluster.until_full_width("run")
    cluster.assert_restores("run", 3)


@pytest.mark.parametrize("name", ["node-0", "spare"])
def test_a_node_that_advertises_another_s_address_is_refused(cluster: Cluster, tmp_path: Path, name: str) -> None:
    """So does a replaced machine whose host name has passed to its replacement."""
    taken, argv = address_of(cluster, "node-0"), cluster.local.process("node-0").argv
    argv = changed(argv, dir=tmp_path / "old", listen=free_address(cluster), metrics=None)
    with running(changed(argv, name=name, advertise=taken, domain="attic")):
        until_refused(cluster, f"{name} in domain attic at {taken}", "another process answers at that address")
        commit(cluster, 1)
        assert [node.up for node in cluster.status().nodes] == [True] * 6
    cluster.restart("node-0")
    cluster.until_full_width("run")
    assert f"node-0 in domain node-0 at {taken} is refused" not in cluster.log("coordinator-0")


def test_a_node_that_comes_back_with_another_token_is_named(cluster: Cluster) -> None:
    cluster.local.kill("node-0")
    with running(cluster.local.process("node-0").argv, SHARDLINE_TOKEN="another"):
        until_refused(cluster, f"node-0 at {address_of(cluster, 'node-0')}", "has another token")
        commit(cluster, 1)


def test_a_copy_of_a_node_s_disk_under_a_new_name_adds_no_redundancy(cluster: Cluster, tmp_path: Path) -> None:
    commit(cluster, 1)
    cluster.until_full_width("run")
    shutil.copytree(cluster.folder("node-0"), tmp_path / "copy")
    argv = changed(cluster.local.process("node-0").argv, dir=tmp_path / "copy", metrics=None)
    with running(changed(argv, listen=free_address(cluster), name="spare", domain="spare")):
        eventually(lambda: sum(node.up for node in cluster.status().nodes) == 7)
        cluster.local.kill("node-1")
        eventually(lambda: not cluster.status().nodes[1].up)
        assert [each.tolerates for each in cluster.listing("run")] == [1]
        commit(cluster, 2)
        cluster.assert_restores("run", 1, named=True)


@pytest.fixture
def two_stores(tmp_path: Path) -> Iterator[tuple[Cluster, Cluster]]:
    """They have the same token, so nothing but their ids tells them apart. Only the first has a checkpoint."""
    with Cluster(tmp_path / "ours", nodes=2) as ours:
        commit(ours, 1)
        (tmp_path / "theirs").mkdir()
        identity = {"token": ours.token, "nodes": 0, "etcd": 0, "ports": {}}
        (tmp_path / "theirs/identity.json").write_text(json.dumps(identity))
        with Cluster(tmp_path / "theirs", nodes=2) as theirs:
            yield ours, theirs


def list_of(*clusters: Cluster) -> str:
    return "shardline://" + ",".join(address_of(each, "coordinator-0") for each in clusters)


def test_a_node_that_is_pointed_at_both_stores_serves_its_own(two_stores: tuple[Cluster, Cluster]) -> None:
    ours, theirs = two_stores
    restart_with(ours, "node-0", store=list_of(theirs, ours))
    until_refused(theirs, f"node-0 at {address_of(ours, 'node-0')}", "belongs to another store")
    said = f"node-0 at {address_of(ours, 'node-0')} is refused: its disk belongs to another store"
    eventually(lambda: said in ours.log("node-0") and said in theirs.log("coordinator-0"))
    commit(theirs, 1)
    commit(ours, 2)


def test_a_job_that_is_given_two_stores_is_not_told_that_it_has_no_checkpoint(
    two_stores: tuple[Cluster, Cluster],
) -> None:
    ours, theirs = two_stores
    both = list_of(theirs, ours)
    try:
        with pytest.raises(InvalidInputError, match="names two stores"):
            Checkpointer(both, "run", rank=0, world_size=1, launch="second", host="host", timeout=PATIENCE).close()
    finally:
        stop_agent(both, "host", ours.token)
    listing = subprocess.run([sys.executable, "-m", "shardline", "ls", "--store", both], capture_output=True, text=True)
    assert listing.returncode == 2 and address_of(theirs, "coordinator-0") in listing.stderr


def test_a_client_does_not_fail_over_to_another_store(two_stores: tuple[Cluster, Cluster]) -> None:
    ours, theirs = two_stores

    async def main(client: Client) -> None:
        async def count_checkpoints() -> int:
            return len((await leader.call(ListCheckpoints(), Checkpoints)).checkpoints)

        leader = LeaderClient(client, list_of(ours, theirs))
        theirs.local.kill("coordinator-0")
        assert await count_checkpoints() == 1
        theirs.local.start("coordinator-0")
        theirs.status()
        ours.local.kill("coordinator-0")
        with pytest.raises(UnavailableError, match="serves another store"):
            await count_checkpoints()
        ours.local.start("coordinator-0")
        ours.status()
        assert await count_checkpoints() == 1

    asyncio.run(main(ours.closing(Client(ours.token))))


@pytest.mark.parametrize(
    ("is_embedded", "coordinators", "named", "is_refused"),
    [
        (False, 2, ["x", "x", "a"], True),
        (False, 2, ["x", "", ""], True),  # emptied nodes do not outvote one that knows
        (False, 2, ["x", "a", "a"], False),  # one node with a wrong --store does not stop a recovery
        (False, 2, ["x", "a"], False),
        (False, 2, ["xb", "xb"], False),  # one member of etcd was replaced
        (False, 2, ["", ""], False),
        (False, 1, ["x", "x"], False),
        (True, 2, ["", ""], True),
        (True, 2, ["x", "x", "a"], True),
        (True, 2, ["a", "a", ""], False),
        (True, 1, ["x", "x"], False),  # the store's folder was moved
        (True, 2, [], False),
    ],
)
def test_most_nodes_decide_whether_a_catalog_is_the_wrong_one(
    is_embedded: bool, coordinators: int, named: list[str], is_refused: bool
) -> None:
    """Each letter stands for a URL, and the coordinator's own are a and b."""
    calls = [NodeHeartbeat("node", "n:1", Origin(catalog=tuple(urls)), ["c:1"] * coordinators, "", 1) for urls in named]
    assert bool(why_wrong_catalog(LeaderSettings("c:1", 2, 600, ("a", "b"), is_embedded), calls)) == is_refused


@open_bug("journal/bugs/move-catalog-advises-itself.md")
def test_a_sqlite_catalog_moves_to_a_coordinator_at_another_address(tmp_path: Path) -> None:
    with Cluster(tmp_path, nodes=2) as cluster:
        commit(cluster, 1)
        cluster.local.kill("coordinator-0")
        shutil.copytree(cluster.folder("coordinator-0"), tmp_path / "new")
        store = f"{cluster.store},{(address := free_address(cluster))}"
        for node in ("node-0", "node-1"):
            restart_with(cluster, node, store=store)
        old, log = cluster.local.process("coordinator-0").argv, tmp_path / "new.log"
        with log.open("w") as file, running(changed(old, listen=address, dir=tmp_path / "new"), file):
            eventually(lambda: "run `shardline recover --move-catalog`" in log.read_text())
            try:
                Admin(store, timeout=4).recover(move_catalog=True)
            except UnavailableError as error:
                demand(False, str(error))
