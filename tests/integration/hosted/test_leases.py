"""A reader that may only read gets a pin from the job's coordinator, and nothing else."""

import contextlib
import os
import subprocess
import sys

import pytest
from harness import PATIENCE, eventually

from integration.hosted.test_strangers import ask
from shardline import AuthenticationError, RefusedError, UnavailableError
from shardline.admin.client import Admin
from shardline.coordinator.records import rules
from shardline.coordinator.run.leases import LESSEES
from shardline.objects import layout
from shardline.objects.opening import open_objects
from shardline.protocol import operator_api
from shardline.protocol.coordinator_api import HostStatus, KeepStep, LaunchId, LaunchMember
from shardline.protocol.door_api import Knock, Lease, Leased, Opened, Succeeded
from shardline.protocol.messages import Done
from shardline.rpc.auth.tokens import guest_token, reading_token
from shardline.runtime.tasks import run_on_new_loop

READER = """
import sys, numpy
from harness import tensor_of
from shardline import AuthenticationError, Checkpointer

ranks = int(sys.argv[2])
with Checkpointer(sys.argv[1], "run", rank=0, world_size=ranks, launch="a", host="reader", read_only=True) as ckpt:
    with ckpt.pin(1) as pinned:
        print("pinned", flush=True)
        input()
        pinned.fill({"w": (found := numpy.zeros_like(tensor_of(1)))})
    print(numpy.array_equal(found, tensor_of(1)), flush=True)
    try:
        ckpt.keep(3)
    except AuthenticationError:
        print("refused")
"""


@contextlib.contextmanager
def reader_without_rights(store, request, tmp_path, ranks):
    """In a folder it is another user. That may read all files, since Python itself may lie in root's home."""
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "SHARDLINE_LOG_DIR": str(tmp_path / "readers-logs")}
    (tmp_path / "readers-logs").mkdir()
    argv = [sys.executable, "-B", "-c", READER, store.store, str(ranks)]
    if store.store.startswith("s3:"):
        env |= request.getfixturevalue("s3_server").key_that_may_only_read()
    elif os.geteuid():
        pytest.skip("Only root can run a program as another user.")
    else:
        os.chown(tmp_path / "readers-logs", 4001, 4001)
        env["SHARDLINE_AGENT_TOKEN"] = "of the reader"  # or its key would stay in /dev/shm
        caps = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
        argv = ["setpriv", "--reuid=4001", "--regid=4001", "--clear-groups", *caps, *argv]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env) as process:
        try:
            yield process
        finally:
            process.kill()


def stored_saves(store):
    return len(run_on_new_loop(open_objects(store.store).list(layout.saves("run"))).folders)


@pytest.mark.parametrize("ranks", [1, 2])
def test_retention_spares_the_step_until_it_is_read(store, request, tmp_path, ranks):
    with store.launch("run", 2, keep_last=1) as job:
        job.commit(1)
        with reader_without_rights(store, request, tmp_path, ranks) as reader:
            assert reader.stdout.readline() == "pinned\n"
            job.commit(2)
            job.commit(3)
            eventually(lambda: stored_saves(store) <= 2)
            assert store.steps("run") == [3]
            assert reader.communicate("\n", PATIENCE)[0].split() == ["True", "refused"]
        eventually(lambda: stored_saves(store) == 1)
        assert not rules.find_launch(store.entry("run").run, LESSEES)


def test_only_one_who_has_read_the_run_gets_a_pin_and_rm_respects_it(folder):
    with folder.launch("run", 1) as job, folder.launch("other", 1):
        job.commit(1)
        job.commit(2)
        seat, serial = folder.seat("run"), folder.entry("run").run.checkpoints[0].serial
        for token in guest_token(seat.key), reading_token(folder.seat("other").secret, seat.key):
            with pytest.raises(AuthenticationError):
                ask(token, seat.door, Lease(7, 1, [serial]), Leased)
        proof = reading_token(seat.secret, seat.key)
        assert ask(proof, seat.door, Lease(7, 2, [serial, serial + 99]), Leased).serials == [serial]
        with pytest.raises(UnavailableError, match="out of date"):
            ask(proof, seat.door, Lease(7, 1, []), Leased)
        assert ask(proof, seat.door, Lease(8, 1, []), Leased).serials == []
        with pytest.raises(RefusedError, match="is being read"):
            Admin(folder.store, None, 10).remove("run", [1])
        ask(proof, seat.door, Lease(7, 3, []), Leased)
        eventually(lambda: not rules.find_launch(folder.entry("run").run, LESSEES))


def test_the_proof_of_reading_cannot_save_keep_rewind_fence_or_remove(folder):
    with folder.launch("run", 1) as job:
        job.commit(1)
        job.commit(2)
        seat, before = folder.seat("run"), folder.entry("run")
        proof, (launch,) = reading_token(seat.secret, seat.key), before.run.launches
        own, newer = LaunchId("run", launch.token), LaunchId("run", "newer")
        changes = [
            HostStatus(newer, 0, [LaunchMember(1, 0, 1, False)]),
            HostStatus(own, launch.epoch, [], restores={0: 1}, rewinds={0}),
            KeepStep(own, 1, 1),
            operator_api.Keep("run", 1, True),
            operator_api.Rewind("run", 1, False),
            operator_api.Remove("run", [before.run.checkpoints[0].serial], is_dry_run=False),
            operator_api.Flush("run"),
        ]
        for change in changes:
            with pytest.raises(AuthenticationError):
                ask(proof, seat.address, change, Done)
            with pytest.raises(UnavailableError):  # the door knows no such request, and hangs up
                ask(proof, seat.door, change, Done)
        with pytest.raises(AuthenticationError, match="can write"):
            ask(proof, seat.door, Knock(os.urandom(32)), Opened)
        with pytest.raises(AuthenticationError, match="run's token"):
            ask(proof, seat.door, Succeeded(seat.pack(), bytes(32)), Done)
        assert folder.entry("run") == before
        job.commit(3)
