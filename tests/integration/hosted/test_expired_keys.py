"""A job's key for its bucket expires, and its restart has another."""

import time

import numpy as np
import pytest
import s3_proxy
from harness import COMMITTED, tensor_of
from hosted import Hosted

from integration.save.test_snapshots import crashing, snapshot
from shardline.errors import AuthenticationError

OLD, NEW = "old-key", "new-key"
"""MinIO takes any region, so the one in a request's signature stands for its key."""


@pytest.fixture
def refused(bucket, s3_server, monkeypatch):
    """The old key is refused the requests whose first line has one of these parts."""

    def parse_and_judge(handler):
        is_parsed = parse(handler)
        is_old = is_parsed and OLD in handler.headers.get("Authorization", "")
        if is_old and any(each in handler.requestline for each in parts):
            handler.path += "#expired"
        return is_parsed

    parts, parse = [], s3_proxy._Handler.parse_request
    monkeypatch.setattr(s3_proxy._Handler, "parse_request", parse_and_judge)
    with s3_proxy.S3Proxy(s3_server.port) as proxy:
        proxy.meddle = lambda _, path: (400, "ExpiredToken") if path.endswith("#expired") else None
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        monkeypatch.setenv("AWS_REGION", OLD)
        yield parts


@pytest.fixture
def store(refused, bucket, tmp_path):
    with Hosted(bucket, tmp_path / "logs") as hosted:
        yield hosted


def strand_step_3(store, refused, part="/"):
    with crashing(store.launch("run", 2)) as job:
        job.commit(1)
        assert snapshot(job, 2) == {"held"}
        refused.append(part)
        assert snapshot(job, 3) == {"held"}


@pytest.mark.parametrize(("part", "hosts"), [("/", 2), ("PUT ", 2), ("/", 1), ("/saves/", 2)])
def test_a_restart_on_the_job_s_hosts_has_the_snapshot_committed_with_its_key(store, refused, monkeypatch, part, hosts):
    strand_step_3(store, refused, part)
    monkeypatch.setenv("AWS_REGION", NEW)
    with store.launch("run", 2, hosts=hosts) as job:
        step, restored = job.restore_tensor(tensor_of(0))
        assert step == 3 and np.array_equal(restored, tensor_of(3))
        assert job.save_tensor(4, tensor_of(4)) == COMMITTED
    assert store.steps("run") == [1, 3, 4]
    if part == "/":
        monkeypatch.setenv("AWS_REGION", OLD)
        with pytest.raises(AuthenticationError):
            store.launch("run", 1, hosts=1)


@pytest.mark.parametrize("part", ["/", "PUT ", "/saves/"])
def test_a_restart_on_other_hosts_uploads_the_snapshot_for_its_holders(store, refused, monkeypatch, part):
    strand_step_3(store, refused, part)
    monkeypatch.setenv("AWS_REGION", NEW)
    with store.launch("run", 2, site="spare") as job:
        step, restored = job.restore_tensor(tensor_of(0))
        assert step == 3 and np.array_equal(restored, tensor_of(3))
        assert job.save_tensor(4, tensor_of(4)) == COMMITTED
    assert store.steps("run") == [1, 3, 4]
    store.assert_restores("run", 3, named=True)
    assert "a restart's" not in store.log("host-0"), "a key was lent"


def test_a_job_of_another_run_lends_no_key(store, refused, monkeypatch):
    strand_step_3(store, refused)
    monkeypatch.setenv("AWS_REGION", NEW)
    with store.launch("other", 2) as job:
        job.commit(1)
        time.sleep(5)
    assert store.steps("run") == [1] and "a restart's" not in store.log("host-0")
