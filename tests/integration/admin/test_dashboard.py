"""The dashboard's queries and the alerts, in a real Prometheus that scrapes a real store."""

import contextlib
import json
import re
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import numpy as np
import pytest
from harness import PATIENCE, eventually

from integration.admin.test_monitoring import ROOT, page, program, promtool
from integration.save.test_snapshots import snapshot
from shardline.local.ports import Ports

DASHBOARD = json.loads((ROOT / "deploy" / "dashboard.json").read_text())
OF_SERVERS = re.compile(r"shardline_(node_|fragments_|tolerated_|leading)")


@contextlib.contextmanager
def prometheus(folder, port, targets):
    """Yield a function that calls its API."""
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ROOT / "deploy" / "alerts.yml")],
        "scrape_configs": [{"job_name": "all", "static_configs": [{"targets": [f"127.0.0.1:{x}" for x in targets]}]}],
    }
    (file := folder / "prometheus.yml").write_text(json.dumps(config))
    words = f"--config.file={file}", f"--storage.tsdb.path={folder / 'tsdb'}", f"--web.listen-address=127.0.0.1:{port}"

    def ask(path, **arguments):
        url = f"http://127.0.0.1:{port}/api/v1/{path}?{urllib.parse.urlencode(arguments)}"
        with urllib.request.urlopen(url, timeout=PATIENCE) as reply:
            return json.load(reply)["data"]

    def has_begun():
        with contextlib.suppress(urllib.error.URLError):
            return ask("query", query="up")["result"]

    with subprocess.Popen([program("prometheus"), *words, "--log.level=warn"]) as server:
        try:
            eventually(has_begun)
            yield ask
        finally:
            server.kill()


@pytest.mark.parametrize("kind", ["cluster", "hosted_folder"])
def test_every_panel_has_data_and_the_alerts_see_a_diverged_run(kind, request, tmp_path, monkeypatch):
    store = request.getfixturevalue(kind)
    ports, has_servers = store.closing(Ports()), kind == "cluster"
    if has_servers:
        targets = [each.metrics_port for each in store.local.processes if each.metrics_port]
    else:
        targets = [ports.claim_any()]
        monkeypatch.setenv("SHARDLINE_AGENT_METRICS", f"127.0.0.1:{targets[0]}")
    with (
        store.launch("other", 1, hosts=1) as other,
        store.launch("run", 2, hosts=1, archive=tmp_path / "archive") as job,
        prometheus(tmp_path, ports.claim_any(), targets) as ask,
    ):

        def values(query):
            query = query.replace("$run", "run").replace("$__rate_interval", "1m")
            return [float(each["value"][1]) for each in ask("query", query=query)["result"]]

        other.commit(5)
        job.commit(1, np.ones((8, 8)))
        job.restore_tensor(np.ones((8, 8)))
        eventually(lambda: values("shardline_archived_step") == [1])
        job.commit(2, np.full((8, 8), np.nan))
        assert snapshot(job, 7) == {"held"}
        queries = {each["title"]: [target["expr"] for target in each["targets"]] for each in DASHBOARD["panels"]}
        eventually(lambda: [values(each) for each in queries["Steps"]] == [[7], [2], [1]])
        assert values(queries["Steps at risk"][0]) == [5] and values(queries["Archive's lag"][0])[0] > 0
        assert sorted(values(queries["At risk"][0])) == [0, 0, 1]
        for query in (each for listed in queries.values() for each in listed):
            if has_servers or not OF_SERVERS.search(query):
                eventually(lambda query=query: values(query))
            else:
                assert not values(query)
        metric, label = re.fullmatch(
            r"label_values\((\w+), (\w+)\)", DASHBOARD["templating"]["list"][1]["query"]
        ).groups()
        assert ask(f"label/{label}/values", **{"match[]": metric}) == ["other", "run"]

        def alerts():
            return [(each["labels"]["alertname"], each["labels"].get("cause")) for each in ask("alerts")["alerts"]]

        eventually(
            lambda: [each for each in alerts() if "Disk" not in each[0]] == [("ShardlineRunAtRisk", "not_sound")]
        )
        assert all(rule["health"] == "ok" for rule in ask("rules")["groups"][0]["rules"])
        if not has_servers:
            promtool("check", "metrics", given=(served := page(targets[0])))
            for name in set(re.findall(r"shardline_\w+", (ROOT / "deploy" / "alerts.yml").read_text())):
                assert OF_SERVERS.match(name) or re.search(rf"^{name}\b", served, re.MULTILINE), name
