"""What a worker and its agent must agree on outlasts what a cluster does between two jobs."""

import os
import socket
from types import SimpleNamespace

import psutil
import pytest

from shardline.hosting import network
from shardline.rpc import users_key
from shardline.rpc.host_token import absolute_paths, access_variables, host_token
from unit.test_mounts import pretend


def test_an_agent_puts_its_key_back_when_dev_shm_was_emptied(tmp_path, monkeypatch):
    monkeypatch.setattr(users_key, "_KEYS", tmp_path)
    monkeypatch.setattr(users_key, "_keepers", lambda: f"shardline-test-{os.getpid()}-")
    token = host_token("gs://bucket", is_agent=True)
    for _ in range(2):
        users_key.key_path().unlink()
        assert host_token("gs://bucket") == token


@pytest.mark.parametrize(
    ("before", "after", "is_same"),
    [
        ("nfs4 filer:/export rw,addr=10.0.0.1", "nfs4 filer:/export/below rw,addr=10.0.0.2", True),
        ("lustre 10.0.0.1@tcp:/fs rw", "lustre 10.0.0.1@tcp:/fs rw", True),
        ("nfs4 filer:/export rw", "nfs4 other:/export rw", False),
        ("overlay overlay rw,upperdir=/a", "overlay overlay rw,upperdir=/b", False),
        ("tmpfs tmpfs rw", "tmpfs tmpfs rw", False),
    ],
)
def test_a_remount_changes_the_token_only_if_the_folder_is_another(tmp_path, monkeypatch, before, after, is_same):
    def stat_after(path, **options):
        found = stat(path, **options)
        return os.stat_result((*found[:2], found.st_dev + 1, *found[3:]))

    pretend(monkeypatch, tmp_path, before)
    token, stat = host_token(str(tmp_path)), os.stat
    monkeypatch.setattr(os, "stat", stat_after)
    pretend(monkeypatch, tmp_path, after)
    assert (host_token(str(tmp_path)) == token) == is_same


def test_a_relative_key_file_means_the_same_to_the_agent(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("GOOGLE_SERVICE_ACCOUNT", "key.json")
    for variables in absolute_paths(), access_variables("gs://archive"):
        assert variables["GOOGLE_SERVICE_ACCOUNT"] == str(tmp_path / "key.json")


@pytest.mark.parametrize(
    ("interfaces", "chosen"),
    [
        ({"v4if0": ["169.254.172.2"], "eth0": ["fd00::2", "fe80::2%eth0"]}, "fd00::2"),
        ({"v4if0": ["169.254.172.2", "fd00::2"]}, "fd00::2"),
        ({"v4if0": ["169.254.172.2"], "lo": ["127.0.0.1"]}, "169.254.172.2"),
    ],
)
def test_a_link_local_address_is_the_last_resort(monkeypatch, interfaces, chosen):
    def entry(address):
        return SimpleNamespace(address=address, family=socket.AF_INET6 if ":" in address else socket.AF_INET)

    monkeypatch.delenv(network.ADDRESS_VARIABLE)
    monkeypatch.setattr(
        psutil, "net_if_addrs", lambda: {name: [*map(entry, each)] for name, each in interfaces.items()}
    )
    monkeypatch.setattr(psutil, "net_if_stats", lambda: dict.fromkeys(interfaces, SimpleNamespace(isup=True)))
    monkeypatch.setattr(network, "_default_routes", lambda: ["v4if0", "eth0"])
    assert network.own_address() == chosen


MAIN, OTHER, BRIDGE = "10.9.0.2", "10.9.0.77", "172.17.0.1"


@pytest.mark.parametrize(
    "story",
    [
        [(MAIN, "eth0", MAIN), (None, None, BRIDGE), (MAIN, "eth0", MAIN)],
        [(MAIN, "eth0", MAIN), (None, None, BRIDGE), (OTHER, "eth0", OTHER)],
        [(MAIN, None, MAIN), (None, None, BRIDGE), (MAIN, None, MAIN)],
        [(None, None, BRIDGE), (MAIN, "eth0", MAIN)],
        [(MAIN, "eth0", MAIN), (MAIN, "virbr0", MAIN), (MAIN, None, MAIN)],
    ],
    ids=["a flap", "a new lease", "no default route", "an early start", "only the route changes"],
)
def test_an_address_that_stands_in_is_left_for_a_better_one_and_no_other_is(monkeypatch, story):
    """Each moment has the address of eth0, the interface of the default route, and where the agent should listen."""
    interfaces, routes = {}, []
    monkeypatch.delenv(network.ADDRESS_VARIABLE)
    monkeypatch.setattr(network, "_addresses_by_interface", lambda: interfaces)
    monkeypatch.setattr(network, "_default_routes", lambda: routes)
    monkeypatch.setattr(network, "_is_gone", lambda address: [address] not in interfaces.values())
    moves, address = network.Moves(network.own_address, has_servers=False), ""
    for main, route, expected in story:
        interfaces = {"virbr0": [BRIDGE]} | ({"eth0": [main]} if main else {})
        routes = [route] if route else []
        if not address or moves.is_outdated(address):
            address = network.own_address()
        assert address == expected and not moves.is_outdated(address)
