"""An agent and its workers trust each other for the token, and not for the user number alone."""

import contextlib
import secrets
import threading

import pytest
from commands import serving
from harness import PATIENCE, Cluster, eventually

from shardline import Checkpointer, UnavailableError
from shardline.rpc import host_proof
from shardline.rpc.config import token_from_environment
from shardline.rpc.host_address import service_address
from shardline.rpc.host_channel import agent_pid, unix_socket
from shardline.worker import spawn


@pytest.mark.parametrize("is_in_our_pod", [True, False])
def test_an_agent_serves_only_those_who_have_its_token(
    healthy: Cluster, monkeypatch: pytest.MonkeyPatch, is_in_our_pod: bool
) -> None:
    host, run = healthy.host(secrets.token_hex(4)), secrets.token_hex(8)
    address = service_address(healthy.store, host, token_from_environment())
    with serving(healthy, "agent", "--stay", "--host", host) as service, monkeypatch.context() as patch:
        eventually(lambda: agent_pid(healthy.store, host) == service.pid)
        patch.setenv(spawn.REQUIRE_SERVICE_VARIABLE, "1")
        patch.setattr(host_proof, "could_read_our_token", lambda _: is_in_our_pod)
        with Checkpointer(healthy.store, run, rank=0, world_size=1, launch="a", host=host) as ckpt:
            ckpt.commit(1, {"secret": 7})
        patch.setenv("SHARDLINE_TOKEN", "wrong")
        patch.setattr(spawn, "service_address", lambda *_: address)  # anybody can read it in /proc/net/unix
        with pytest.raises(UnavailableError):
            Checkpointer(
                healthy.store, run, rank=0, world_size=1, launch="b", host=host, read_only=True, timeout=2
            ).close()


def test_a_worker_sends_nothing_to_another_pod_that_passes_the_real_agent_s_proof_on(
    healthy: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    host, address, heard = healthy.host(secrets.token_hex(4)), f"\0{secrets.token_hex(8)}", list[bytes]()

    def pose_as_agent() -> None:
        with listener.accept()[0] as worker, unix_socket() as agent, contextlib.suppress(ConnectionError):
            host_proof.connect(agent, service_address(healthy.store, host, token_from_environment()))
            worker.send(agent.recv(1024))
            heard.append(worker.recv(1024))

    with serving(healthy, "agent", "--stay", "--host", host) as service, unix_socket() as listener:
        eventually(lambda: agent_pid(healthy.store, host) == service.pid)
        listener.bind(address)
        listener.listen()
        monkeypatch.setenv(spawn.REQUIRE_SERVICE_VARIABLE, "1")
        monkeypatch.setattr(host_proof, "could_read_our_token", lambda _: False)
        monkeypatch.setattr(spawn, "service_address", lambda *_: address)
        (stranger := threading.Thread(target=pose_as_agent, daemon=True)).start()
        with pytest.raises(UnavailableError):
            Checkpointer(healthy.store, "run", rank=0, world_size=1, launch="a", host=host, timeout=2)
        stranger.join(PATIENCE)
    assert heard == [b""]
