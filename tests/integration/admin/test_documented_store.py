"""The servers of docs/deployment.md, started by the command lines of their units, on loopback."""

import contextlib
import http.client
import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import pytest
from commands import shardline
from harness import PATIENCE, Cluster, eventually

from integration.security.test_strangers import plain_etcd, running
from shardline.local.etcd.member import is_serving
from shardline.local.layout import SHARDLINE
from shardline.local.ports import Ports

ROOT = Path(__file__).parents[3]


class Recipe:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.cluster, self._stack = cluster, stack
        self._ports: defaultdict[str, int] = defaultdict(cluster.closing(Ports()).claim_any)
        options = self.options("COORDINATOR_OPTIONS")
        self.urls = options[options.index("--etcd") + 1].split(",")

    def options(self, variable: str) -> list[str]:
        (text,) = re.findall(f'{variable}="([^"]*)"', (ROOT / "docs/deployment.md").read_text())
        text = re.sub(r"//[$\w]+:\d+", lambda found: f"//127.0.0.1:{self._ports[found[0]]}", text)
        return text.replace("\\\n", "").replace("--nodes 7", "--nodes 3").split()

    def start(self, unit: str, host: str, port: int = 0) -> None:
        text = (ROOT / f"deploy/systemd/shardline-{unit}.service").read_text().replace("\\\n", "")
        ((line, variable),) = re.findall(r"ExecStart=\S+ (.*) \$(\w+)", text)
        line = line.replace("%H", host).replace("/var/lib/shardline", str(self.cluster.local.dir / host))
        line = line.replace("0.0.0.0:7000", f"127.0.0.1:{port}")
        line = line.replace("0.0.0.0:9700", f"127.0.0.1:{self._ports[host]}")
        self._stack.enter_context(running([*SHARDLINE, *line.split(), *self.options(variable)]))


@pytest.fixture
def open_etcd(tmp_path: Path) -> Iterator[str]:
    with plain_etcd(tmp_path / "open") as url:
        yield url


def put_without_a_token(url: str) -> int:
    with contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=PATIENCE)) as connection:
        connection.request("POST", "/v3/kv/put", '{"key": "eA==", "value": "eA=="}')
        return connection.getresponse().status


def test_a_store_on_an_open_etcd_moves_whole_to_the_documented_one_which_is_closed(
    tmp_path: Path, open_etcd: str
) -> None:
    before = ["--own-etcd", "--etcd", open_etcd]
    with Cluster(tmp_path / "store", nodes=3, coordinator_args=before) as cluster, contextlib.ExitStack() as stack:
        with cluster.launch("run", 1) as job:
            job.commit(1)
            job.commit(2)
        assert put_without_a_token(open_etcd) == 200
        cluster.stop_agents()
        cluster.local.kill("coordinator-0")

        recipe = Recipe(cluster, stack)
        for host in "etcd1", "etcd2", "etcd3":
            recipe.start("etcd", host)
        eventually(lambda: all(is_serving(url, cluster.token) for url in recipe.urls))
        recipe.start("coordinator", "coord1", cluster.local.process("coordinator-0").port)
        assert "Recovered the records of run" in shardline(cluster, "recover", "--move-catalog", "--timeout", PATIENCE)

        assert "--own-etcd" not in recipe.options("COORDINATOR_OPTIONS")
        assert [put_without_a_token(url) for url in recipe.urls] == [401] * 3
        with cluster.launch("run", 1) as job:
            assert job.ranks[0].restore({}) == 2
            job.commit(3)
        for step in 1, 2, 3:
            cluster.assert_restores("run", step, named=True)
