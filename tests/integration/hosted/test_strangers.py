"""Who gets into the ports of a job's agents, and into an agent's socket."""

import contextlib
import os
import socket

import msgspec
import psutil
import pytest
from harness import tensor_of

from shardline import AuthenticationError, UnavailableError
from shardline.format.records import SaveId
from shardline.hosting import door
from shardline.objects.opening import open_objects
from shardline.protocol.coordinator_api import LaunchId
from shardline.protocol.door_api import Knock, Opened
from shardline.protocol.peer_api import AskHolding, IsWarm, Told, Warm
from shardline.protocol.query_api import ListSteps, Steps
from shardline.rpc import host_proof, host_token
from shardline.rpc.auth.tokens import guest_token, job_token, roster_token
from shardline.rpc.client import Client
from shardline.rpc.host_channel import agent_address, unix_socket
from shardline.runtime.tasks import run_on_new_loop


def ask(token, address, request, reply_type):
    async def call():
        with contextlib.closing(Client(token)) as client:
            return await client.call(address, request, reply_type)

    return run_on_new_loop(call())


def knock(store, run, seat, objects=None):
    return run_on_new_loop(door.knock(objects or open_objects(store.store), run, seat, 30))


def peer_port(store, host):
    seats = [store.seat(run) for run in ("run", "other")]
    sockets = psutil.Process(store.agent(host)).net_connections()
    ports = {f"{each.laddr.ip}:{each.laddr.port}" for each in sockets if each.status == "LISTEN"}
    (address,) = ports - {place for seat in seats for place in (seat.address, seat.door)}
    return address


def test_only_a_writer_of_the_run_gets_into_its_ports(store, tmp_path):
    with store.launch("run", 2) as job, store.launch("other", 2) as other:
        job.commit(1)
        other.commit(1)
        seat, peer = store.seat("run"), peer_port(store, "host-0")
        token, others = knock(store, "run", seat), knock(store, "other", store.seat("other"))
        is_warm = IsWarm(SaveId("run", 1))
        assert ask(token, seat.address, ListSteps("run"), Steps).steps == [1]
        assert ask(job_token(token), peer, is_warm, Warm) == Warm(False)

        (launch,) = store.entry("run").run.launches
        census, of_roster = AskHolding(LaunchId("run", launch.token)), roster_token(launch.roster)
        assert ask(of_roster, peer, census, Told).holding.ranks
        assert ask(job_token(others), peer, census, Told) == Told()

        for known_to_strangers in guest_token(seat.key), of_roster, "guess", others, job_token(others):
            with pytest.raises(AuthenticationError):
                ask(known_to_strangers, seat.address, ListSteps("run"), Steps)
            with pytest.raises(AuthenticationError):
                ask(known_to_strangers, peer, is_warm, Warm)
        with pytest.raises(AuthenticationError, match="no proof"):
            ask(guest_token(seat.key), seat.door, Knock(os.urandom(32)), Opened)
        # Writing another run, or a folder of one's own, proves nothing.
        (tmp_path / "own").mkdir()
        for run, objects in ("other", None), ("run", open_objects(str(tmp_path / "own"))):
            with pytest.raises(UnavailableError, match="no proof"):
                knock(store, run, seat, objects)

        for address in seat.address, seat.door, peer:
            with socket.create_connection(address.split(":")) as sock, contextlib.suppress(ConnectionError):
                sock.sendall(os.urandom(4096))
        job.commit(2)
        assert job.restore_tensor(tensor_of(2))[0] == 2 and store.entry("run").term == 1


def test_the_token_is_not_stored_and_a_door_without_the_stored_key_is_not_believed(folder):
    with folder.launch("run", 2) as job, folder.launch("other", 1):
        job.commit(1)
        seat = folder.seat("run")
        secret = knock(folder, "run", seat).encode()
        with pytest.raises(UnavailableError, match="another token"):
            knock(folder, "run", msgspec.structs.replace(seat, door=folder.seat("other").door))
    for parent, _, names in os.walk(folder.store):
        for name in names:
            with open(os.path.join(parent, name), "rb") as file:
                assert secret not in file.read()
    assert not os.listdir(f"{folder.store}/run/proofs")


def test_an_agent_answers_no_caller_that_lacks_its_users_key(folder, tmp_path, monkeypatch):
    with folder.launch("run", 1):
        address = agent_address(folder.store, "host-0", host_token.host_token(folder.store))
        monkeypatch.setattr("shardline.rpc.users_key._KEYS", tmp_path)  # as in another container
        theirs = host_token.host_token(folder.store)
        with unix_socket() as sock:
            host_proof.connect(sock, address)
            host_proof.prove_to_agent(sock, theirs)
            with pytest.raises(PermissionError):
                host_proof.check_agent(sock, theirs)
            assert sock.recv(1) == b""


def test_a_key_that_others_can_read_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("shardline.rpc.users_key._KEYS", tmp_path)
    host_token.host_token("s3://bucket")
    (key,) = tmp_path.iterdir()
    assert key.stat().st_mode & 0o777 == 0o600
    key.chmod(0o644)
    with pytest.raises(AuthenticationError, match="SHARDLINE_AGENT_TOKEN"):
        host_token.host_token("s3://bucket")
    monkeypatch.setenv("SHARDLINE_AGENT_TOKEN", "named")
    assert host_token.host_token("s3://bucket") == job_token("named")
