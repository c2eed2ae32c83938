"""What a token, a certificate or a port opens beyond its purpose. These are open bugs."""

import contextlib
import os
import secrets
import shutil
import subprocess
from unittest import mock
from urllib.error import HTTPError

import pytest
from harness import PATIENCE, tensor_of
from open_bugs import beside_a_control, demand, open_bug

from integration.admin.test_monitoring import page
from integration.hosted.test_unequal_rights import join_as_a_mortal
from integration.security.test_tls import MAKE_AUTHORITY, MAKE_FOLDER, with_echo_server
from shardline import AuthenticationError
from shardline.protocol.messages import Done, Failure
from shardline.protocol.scope import Scope
from shardline.rpc.auth.run_tokens import run_token
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.rpc.host_channel import stop_agent


@contextlib.contextmanager
def as_another_team(cluster, kind):
    """A refusal ends the block."""
    token = job_token(cluster.token) if kind == "job token" else run_token(cluster.token, Scope(("another",)))
    try:
        with mock.patch.dict(os.environ, SHARDLINE_TOKEN=token), contextlib.suppress(AuthenticationError):
            yield
    finally:
        stop_agent(cluster.store, "another-0", token)


with_each_token = beside_a_control("kind", "run token", "job token", reason="The job token opens every run.")


@with_each_token
def test_a_job_cannot_read_another_team_s_run(healthy, kind):
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(1)
    read = None
    with as_another_team(healthy, kind), healthy.launch(run, 1, site="another", read_only=True) as reader:
        read = reader.restore_tensor(tensor_of(0))[1]
    demand(read is None, "the other team has restored the step")


@with_each_token
def test_a_job_cannot_overwrite_another_team_s_run(healthy, kind):
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(5)
    with as_another_team(healthy, kind), healthy.launch(run, 1, site="another", overwrite=True) as other:
        other.commit(1)
    demand(healthy.steps(run) == [5], f"the run has {healthy.steps(run)}")


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can run an agent that has more rights than its worker.")
@beside_a_control("moment", "before it joins", "after it has joined", reason="The right is checked only at the join.")
def test_a_job_that_has_lost_the_right_to_write_its_run_commits_nothing(hosted_folder, moment):
    revoke = ["chmod", "-R", "a-w", f"{hosted_folder.store}/run"]
    then = f"import subprocess; subprocess.run({revoke}); ckpt.restore({{}}); ckpt.commit(2, {{'step': 2}})"
    with hosted_folder.launch("another", 1, hosts=1):  # This keeps root's agent on the host.
        with hosted_folder.launch("run", 1, hosts=1) as job:
            job.commit(1)
        if moment == "before it joins":
            subprocess.run(revoke, check=False)  # an old record may go meanwhile
        said = join_as_a_mortal(hosted_folder, then, rank=0, world_size=1, host="host-0")
    demand(hosted_folder.steps("run") == [1], "the agent has committed step 2 for it")
    assert said == "refused"


@open_bug("/metrics asks for no token.")
def test_the_metrics_name_no_run_to_a_caller_without_a_token(cluster):
    with cluster.launch("secret-run", 1) as job:
        job.commit(1)
    try:
        shown = page(cluster.local.process("coordinator-0").metrics_port)
    except HTTPError as error:
        assert error.code in (401, 403)
    else:
        demand("secret-run" not in shown, "the page names the run")


def certify(home, name, address):
    """The folder's authority is made at the first call."""
    home.mkdir(exist_ok=True)
    for script in [MAKE_FOLDER] if (home / "ca.pem").exists() else [MAKE_AUTHORITY, MAKE_FOLDER]:
        env = os.environ | {"NAME": name, "IP": address}
        subprocess.run(["sh", "-ec", script], cwd=home, env=env, check=True, capture_output=True)
    return home / name


@beside_a_control("flaw", "another authority", "another host", reason="Roles check no host names.")
def test_a_caller_refuses_a_certificate_that_is_not_the_called_host_s(tmp_path, flaw):
    ours = certify(tmp_path / "ours", "caller", "127.0.0.1")
    if flaw == "another host":
        theirs = certify(tmp_path / "ours", "server", "127.0.0.2")
    else:
        shutil.copy(ours / "ca.pem", theirs := certify(tmp_path / "theirs", "server", "127.0.0.1"))

    async def talk(address):
        with contextlib.closing(Client("token")) as client:
            try:
                await client.call(address, Failure("0", ""), Done, silence_seconds=PATIENCE)
            except AuthenticationError as error:
                refusals.append(str(error))

    refusals = []
    with mock.patch.dict(os.environ, SHARDLINE_TLS=str(ours)):
        with_echo_server(str(theirs), talk)
    demand(refusals, "the request has gone to 127.0.0.1, whose certificate is for 127.0.0.2")
    assert "certificate" in refusals[0]
