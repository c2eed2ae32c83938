"""What archives, copies and the settings for buckets lack. Those that are marked are open bugs."""

import contextlib
import os
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from unittest import mock

import psutil
import pytest
from commands import serving, shardline
from harness import PATIENCE, eventually, tensor_of
from hosted import Hosted
from open_bugs import beside_a_control, demand
from s3_server import KEY, SECRET, S3Server

from integration.admin.test_monitoring import scrape
from integration.hosted.test_archive import steps_in
from integration.save.test_service_agent import until_it_has_the_host
from shardline import Admin
from shardline.errors import AuthenticationError
from shardline.local.ports import HOST, Ports
from shardline.protocol.agent_api import AwaitArchive
from shardline.protocol.messages import Done


def close_after_a_put_back(folder, tmp_path, backed_up, lost, last):
    """The job commits all these steps. Return those of the archive."""
    store, archive, backup = Path(folder.store), tmp_path / "archive", tmp_path / "backup"

    def commit_and_archive(steps):
        for step in steps:
            job.commit(step)
            eventually(lambda step=step: step in steps_in(archive))
            job.ranks[0]._link.ask_for(AwaitArchive, Done, PATIENCE)  # so that the agent knows it too
            eventually(lambda: not any(each.pins for each in folder.entry("run").run.launches))

    with folder.launch("run", 1, hosts=1, archive=archive, archive_every=0) as job:
        commit_and_archive(backed_up)
        agent = psutil.Process(folder.agent("host-0"))
        with folder.frozen(agent.pid):
            eventually(lambda: agent.status() == psutil.STATUS_STOPPED)
            subprocess.run(["cp", "-a", store, backup], check=False)  # a thread may be deleting an old record
        commit_and_archive(lost)
        store.rename(tmp_path / "gone")
        backup.rename(store)
        job.commit(last)
    return steps_in(archive)


@pytest.mark.parametrize(("backed_up", "lost"), [([1], [2, 3]), ([], [2, 3]), ([], [1, 2]), ([], [1])])
def test_a_job_goes_on_archiving_however_far_its_store_is_put_back(folder, tmp_path, backed_up, lost):
    """With one lost step, the last gets the serial of the step that the agent has archived before."""
    assert close_after_a_put_back(folder, tmp_path, backed_up, lost, 4) == [*backed_up, *lost, 4]


@beside_a_control("is_abandoned", False, True, reason="Nothing ends a copy but its repeat, four newer ones or `rm`.")
def test_a_copy_that_nobody_can_finish_gives_its_space_back(folder, tmp_path, is_abandoned):
    source, target = Admin(folder.store), Hosted(tmp_path / "target", tmp_path / "logs")
    with folder.launch("run", 1, hosts=1, keep_last=1) as job:
        job.commit(1)
        if is_abandoned:
            with (
                mock.patch("shardline.copying.checkpoint.write_manifest", side_effect=EOFError),
                pytest.raises(EOFError),
            ):
                source.copy("run", to=target.store)
        else:
            source.copy("run", to=target.store)
        (of_step_1,) = Path(target.store).glob("run/saves/*")
        for step in 2, 3:
            job.commit(step)
            source.copy("run", to=target.store)
        eventually(lambda: 1 not in folder.steps("run"))
    with target, target.launch("run", 1, hosts=1) as job:
        assert job.restore_tensor(tensor_of(3))[0] == 3
        for step in 4, 5, 6:
            job.commit(step)
        shardline(target, "rm", "run", *target.steps("run")[:-3])
        demand(not target.entry("run").run.arrivals, "the target still keeps the pieces of step 1")
        eventually(lambda: not any(of_step_1.glob("*")))


class Refuser(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.signatures.append(self.headers["Authorization"])
        self.send_error(403)

    def log_message(self, *_):
        pass


@pytest.mark.parametrize("source", ["variable", "profile"])
def test_a_bucket_s_settings_may_come_from_a_profile(tmp_path, monkeypatch, source):
    """The region shows it. Without a key in the environment, the client would call the cloud's metadata service."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    if source == "profile":
        (tmp_path / ".aws").mkdir()
        (tmp_path / ".aws" / "config").write_text("[default]\nregion = eu-west-3\n")
    else:
        monkeypatch.setenv("AWS_REGION", "eu-west-3")
    with HTTPServer((HOST, 0), Refuser) as server:
        server.signatures = []
        endpoint = f"http://{HOST}:{server.server_port}"
        env = {"HOME": str(tmp_path), "AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": KEY}
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            with mock.patch.dict(os.environ, env, AWS_SECRET_ACCESS_KEY=SECRET), pytest.raises(AuthenticationError):
                Admin("s3://bucket/prefix").checkpoints()
        finally:
            server.shutdown()
    (region,) = {re.search(rf"Credential={KEY}/\d+/([^/]+)/", each)[1] for each in server.signatures}
    assert region == "eu-west-3"


@beside_a_control("is_elsewhere", False, True, reason="No setting gives a target its own endpoint or key.")
def test_a_copy_goes_to_a_bucket_at_another_endpoint(bucket, s3_server, tmp_path, monkeypatch, is_elsewhere):
    """No such variables exist yet. These are named after SHARDLINE_TARGET_TOKEN, and a fix may choose others."""
    with Hosted(bucket, tmp_path / "logs") as source, source.launch("run", 1, hosts=1) as job:
        job.commit(1)
    with S3Server(tmp_path / "s3") if is_elsewhere else contextlib.nullcontext(s3_server) as server:
        for name, value in server.env.items():
            monkeypatch.setenv(f"SHARDLINE_TARGET_{name}", value)
        Admin(bucket).copy("run", to=(target := server.new_address()))
        has_arrived = (server.folder / "data" / target.removeprefix("s3://") / "run").exists()
    demand(has_arrived, "the copy has gone to the source's endpoint")


def test_some_metric_covers_the_archive(cluster, tmp_path):
    with contextlib.closing(Ports()) as ports:
        port, host = ports.claim_any(), cluster.host("gpu-0")
        with serving(cluster, "agent", "--stay", "--host", host, "--metrics", f"{HOST}:{port}") as agent:
            until_it_has_the_host(cluster, agent)
            with cluster.launch("run", 1, site="gpu", archive=tmp_path / "archive") as job:
                job.commit(1)
                eventually(lambda: steps_in(tmp_path / "archive") == [1])
                leader = cluster.local.process("coordinator-0").metrics_port
                eventually(lambda: "archived_step run" in scrape(leader))
                found = scrape(port) | scrape(leader)
    assert found["agent_workers"] == found["last_commit_step run"] == 1
    assert [found[f"{name} run"] for name in ("archived_step", "archive_lag_seconds", "archive_failing")] == [1, 0, 0]
