"""Teams share a store, each with the token that `shardline token --run` has printed."""

import contextlib
import os
import secrets
import subprocess
import sys
from unittest import mock

import numpy as np
import pytest
from commands import shardline, shardline_json
from harness import PATIENCE, split, tensor_of
from intruder import call, example_of, server_of

from shardline import Admin, AuthenticationError
from shardline.protocol.coordinator_api import HostStatus
from shardline.protocol.messages import Done
from shardline.protocol.node_api import GetRecords, PutFragment
from shardline.protocol.peer_api import GetBlocks, PutMirror
from shardline.protocol.scope import Scope
from shardline.rpc.auth.run_tokens import run_token
from shardline.rpc.host_channel import stop_agent


def token_verb(*words):
    argv = [sys.executable, "-m", "shardline", "token", *words]
    return subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE)


@pytest.fixture
def holding(healthy):
    """Workers with another token have other agents, which the store does not know to stop."""
    with contextlib.ExitStack() as stack:

        def holding(*words):
            token = token_verb(*words).stdout.strip()
            for host in "host-0", "host-1":
                stack.callback(stop_agent, healthy.store, host, token)
            return mock.patch.dict(os.environ, SHARDLINE_TOKEN=token)

        yield holding


def test_a_team_works_in_its_own_runs_and_in_no_others(healthy, holding, tmp_path):
    ours, theirs, base = (f"{each}-{secrets.token_hex(4)}" for each in ("red", "blue", "public"))
    for run in theirs, base:
        with healthy.launch(run, 1) as job:
            job.commit(1)
    with holding("--run", f"{ours}*", "--also-read", base):
        with healthy.launch(ours, 2, start_from=(base, 1), archive=tmp_path / "archive") as job:
            assert job.restore_tensor(tensor_of(0))[0] == 1
            job.commit(2)
            job.ranks[0].keep(2)
        assert [each.step for each in Admin(tmp_path / "archive").checkpoints(ours)] == [2]
        assert [each["run"] for each in shardline_json(healthy, "ls")] == [base, ours]
        assert "does not open run" in shardline(healthy, "show", theirs, exits=4)
        assert "does not open run" in shardline(healthy, "ls", theirs, exits=4)
        for run, options in [(theirs, {"read_only": True}), (base, {}), (f"{ours}-2", {"start_from": (theirs, 1)})]:
            with pytest.raises(AuthenticationError, match=r"does not open run|may only read run"):
                healthy.launch(run, 1, **options)


def test_a_read_only_token_reads_a_live_jobs_memory_and_changes_nothing(healthy, holding, tmp_path):
    run = secrets.token_hex(4)
    with holding("--run", run):
        job = healthy.launch(run, 2)
    with job:
        job.commit(1)
        snapshots = job.each(lambda ckpt: ckpt.snapshot(2, {"w": split(tensor_of(2), ckpt.rank, 2)}))
        assert {each.wait(PATIENCE).status for each in snapshots} == {"held"}
        with healthy.launch(run, 1, read_only=True) as readers:
            assert np.array_equal(readers.restore_tensor(tensor_of(0), "held")[1], tensor_of(2))
        with holding("--run", run, "--read-only"), healthy.launch(run, 3, read_only=True) as readers:
            assert np.array_equal(readers.restore_tensor(tensor_of(0), "held")[1], tensor_of(2))
            with pytest.raises(AuthenticationError, match="may only read run"):
                readers.ranks[0].keep(1)
            Admin(healthy.store).copy(run, 1, to=tmp_path / "copy")
            with pytest.raises(AuthenticationError, match="may only read run"):
                Admin(tmp_path / "copy").copy(run, to=healthy.store)


def test_each_role_refuses_a_request_about_another_run(healthy):
    token, asked = run_token(healthy.token, Scope(("ours",))), {"coordinator": [HostStatus]}
    with healthy.launch(secrets.token_hex(4), 1):
        for role, kinds in (asked | {"node": [GetRecords, PutFragment], "agent": [GetBlocks, PutMirror]}).items():
            for kind in kinds:
                with pytest.raises(AuthenticationError, match="does not open run 'example'"):
                    call(server_of(healthy, role)[1], token, example_of(kind), Done)


def test_mistakes_with_tokens_are_explained(healthy, monkeypatch):
    token = run_token(healthy.token, Scope(("ours",)))
    for wrong, message in [(token[:-9], "cut short"), (run_token("another store's", Scope(("*",))), "another token")]:
        with pytest.raises(AuthenticationError, match=message):
            Admin(healthy.store, wrong).checkpoints()
    assert "cannot name a run" in token_verb("--run", "").stderr
    monkeypatch.setenv("SHARDLINE_TOKEN", token)
    assert "takes the operator's" in token_verb("--run", "*").stderr
