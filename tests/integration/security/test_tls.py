"""TLS on every link, with certificates made by the commands in docs/security.md."""

import asyncio
import contextlib
import ctypes
import gc
import json
import math
import os
import random
import re
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from harness import PATIENCE, Cluster, eventually, in_background, tensor_of
from intruder import call, example_of, server_of
from proxy import before_nodes, tap
from secured import GREETING_BYTES, PROOF_BYTES, Middle, Secured

from shardline import AuthenticationError, Checkpointer, InvalidInputError, UnavailableError
from shardline.catalog.gateway import Gateway
from shardline.limits import BULK_BYTES
from shardline.local import LocalStore
from shardline.local.etcd.certificate import PeerTls
from shardline.local.etcd.member import is_serving
from shardline.native.openssl import Context
from shardline.protocol.messages import Done, Failure, Message
from shardline.protocol.peer_api import IsWarm, Warm
from shardline.rpc.auth.handshake import greet_server
from shardline.rpc.auth.tls import Tls, etcd_context
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.client import Client
from shardline.rpc.config import parse_address
from shardline.rpc.connection import Connection
from shardline.rpc.host_channel import agent_traffic
from shardline.rpc.server import serve
from shardline.runtime.tasks import TaskScope

PAGE = (Path(__file__).parents[3] / "docs/security.md").read_text()
MAKE_AUTHORITY, MAKE_FOLDER = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)


@pytest.fixture(scope="session")
def folders(tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    """An impostor trusts our authority, but has its certificate from another."""
    made = {}
    for names in (("server", "job"), ("foreign", "impostor")):
        home = tmp_path_factory.mktemp("authority")
        for script, name in [(MAKE_AUTHORITY, ""), *((MAKE_FOLDER, name) for name in names)]:
            env = os.environ | {"NAME": name, "IP": "127.0.0.1"}
            subprocess.run(["sh", "-ec", script], cwd=home, env=env, check=True, capture_output=True)
            made[name] = str(home / name)
    shutil.copy(Path(made["server"], "ca.pem"), made["impostor"])
    return made | {"": "", "off": "off"}


@pytest.fixture
def secure(tmp_path: Path, folders: dict[str, str]) -> Iterator[Cluster]:
    with mock.patch.dict(os.environ, SHARDLINE_TLS=folders["server"]), Cluster(tmp_path, warm=True) as cluster:
        yield cluster


def python_context(folder: str, is_server: bool) -> ssl.SSLContext:
    """An end that shares none of our code."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(Path(folder, "ca.pem"))
    context.load_cert_chain(Path(folder, "cert.pem"), Path(folder, "key.pem"))
    return context


async def echo(request: Failure, connection: Connection) -> None:
    payload = memoryview(bytearray(int(request.kind)))
    await connection.fetch_payload(payload)
    await connection.send(Done(), payload[:100], payload[100:])


def with_echo_server(server: str, talk: Callable[[str], Awaitable[None]]) -> None:
    async def run() -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            background = TaskScope()
            with mock.patch.dict(os.environ, SHARDLINE_TLS=server):
                background.spawn(serve(listener, "token", Failure, echo))
                await asyncio.sleep(0)
            try:
                await talk(f"127.0.0.1:{listener.getsockname()[1]}")
            finally:
                await background.close()

    asyncio.run(run())


def test_saves_and_restores_work_and_show_nothing_on_the_wire(secure: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    seen = tap(monkeypatch)
    before_nodes(secure, can_read=False)
    whole = tensor_of(1, (2000, 3000))
    with secure.launch("secret-run", 4) as job:
        job.commit(1, whole)
    secure.assert_restores("secret-run", 1, whole)
    assert agent_traffic(secure.store, "host-0").bytes_out, "no link between agents was tried"
    secure.stop_agents()
    secure.assert_restores("secret-run", 1, whole)

    wire = b"".join(seen)
    assert len(wire) > 2 * whole.nbytes
    assert not any(word in wire for word in (b"secret-run", b"PutFragment", *(row[:4].tobytes() for row in whole[:9])))
    for role in ("node", "coordinator", "agent"):
        _, port = server_of(secure, role, "reader-0")
        with (
            mock.patch.dict(os.environ, SHARDLINE_TLS=""),
            pytest.raises(AuthenticationError, match="demands a certificate"),
        ):
            call(port, secure.token, example_of(IsWarm), Warm)


@pytest.mark.parametrize(("server", "own"), [("server", "job"), ("", ""), ("off", "off"), ("", "off")])
def test_any_size_crosses_and_one_connection_serves_for_all(folders: dict[str, str], server: str, own: str) -> None:
    """Around the size of a record, where the rest of one waits in OpenSSL and not in the kernel."""
    sizes = [0, 1, 101, *range(16_300, 16_500, 7), 40_000, 1 << 19, 30_000_001]

    async def talk(address: str) -> None:
        with contextlib.closing(Client("token")) as client:
            for size in sizes:
                sent, back = memoryview(random.randbytes(size)), memoryview(bytearray(size))
                request: Message = Failure(str(size), "x" * min(size, 100_000))
                await client.call(address, request, Done, payload=sent, into=back, silence_seconds=PATIENCE)
                assert back.tobytes() == sent.tobytes()
                await asyncio.sleep(0.01)

    spy = mock.patch("shardline.rpc.client.greet_server", wraps=greet_server)
    with mock.patch.dict(os.environ, SHARDLINE_TLS=folders[own]), spy as greetings:
        with_echo_server(folders[server], talk)
    assert greetings.call_count == 1


@pytest.mark.parametrize(
    ("server", "client", "token", "complaint"),
    [
        ("server", "", "token", "demands a certificate. Set SHARDLINE_TLS"),
        ("", "job", "token", "has no certificate"),
        ("server", "impostor", "token", "certificate.*unknown ca"),
        ("impostor", "job", "token", "certificate verify failed"),
        ("server", "job", "wrong", "another token"),
        ("", "", "wrong", "another token"),
    ],
)
def test_a_mismatch_is_named(folders: dict[str, str], server: str, client: str, token: str, complaint: str) -> None:
    async def talk(address: str) -> None:
        await Client(token).call(address, Failure("0", ""), Done, silence_seconds=PATIENCE)

    with (
        mock.patch.dict(os.environ, SHARDLINE_TLS=folders[client]),
        pytest.raises(AuthenticationError, match=complaint),
    ):
        with_echo_server(folders[server], talk)


@pytest.mark.parametrize(("middle", "token"), [("job", None), ("server", None), ("job", "token")])
def test_a_certificate_is_not_enough_to_sit_in_the_middle(folders: dict[str, str], middle: str, token: str) -> None:
    """Not even the server's own is. With the token the relay does work, which shows that it is a fair try."""
    server_proofs = []

    def relay(listener: socket.socket, address: str) -> None:
        with listener.accept()[0] as victim, socket.create_connection(parse_address(address)) as server:
            server_proofs.append(Middle(victim, server, tls=Tls(Path(folders[middle]), False)).answer_server(token))

    async def talk(address: str) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            detour = f"127.0.0.1:{listener.getsockname()[1]}"
            victim = Client("token").call(detour, Done(), Done, silence_seconds=PATIENCE)
            await asyncio.gather(asyncio.to_thread(relay, listener, address), victim, return_exceptions=True)

    with mock.patch.dict(os.environ, SHARDLINE_TLS=folders["job"]):
        with_echo_server(folders["server"], talk)
    assert [any(proof) for proof in server_proofs] == [bool(token)]


@pytest.mark.parametrize("flaw", ["none", "no certificate", "TLS 1.2"])
def test_a_server_answers_only_a_client_with_a_certificate_and_tls_1_3(folders: dict[str, str], flaw: str) -> None:
    context = python_context(folders["job"], is_server=False)
    if flaw == "no certificate":
        context = ssl.create_default_context(cafile=Path(folders["job"], "ca.pem"))
        context.check_hostname = False
    elif flaw == "TLS 1.2":
        context.maximum_version = ssl.TLSVersion.TLSv1_2

    def is_answered(address: str) -> bool:
        with socket.create_connection(parse_address(address), PATIENCE) as plain:
            plain.recv(GREETING_BYTES)
            with contextlib.suppress(OSError), context.wrap_socket(plain) as secured:
                secured.sendall(bytes(1 + PROOF_BYTES))
                return secured.recv(PROOF_BYTES) == bytes(PROOF_BYTES)
        return False

    async def talk(address: str) -> None:
        assert await asyncio.to_thread(is_answered, address) == (flaw == "none")

    with_echo_server(folders["server"], talk)


@pytest.mark.parametrize(("group", "is_taken"), [("X25519", True), ("prime256v1", True), ("secp521r1", False)])
def test_a_stranger_cannot_choose_a_costly_group(folders: dict[str, str], group: str, is_taken: bool) -> None:
    (context := python_context(folders["job"], is_server=False)).set_ecdh_curve(group)

    def shakes_hands(address: str) -> bool:
        with socket.create_connection(parse_address(address), PATIENCE) as plain:
            plain.recv(GREETING_BYTES)
            with contextlib.suppress(OSError), context.wrap_socket(plain):
                return True
        return False

    async def talk(address: str) -> None:
        assert await asyncio.to_thread(shakes_hands, address) == is_taken

    with_echo_server(folders["server"], talk)


@pytest.mark.parametrize(("group", "answer"), [("prime256v1", "WANT_READ"), ("secp521r1", "NO_SUITABLE_KEY_SHARE")])
def test_a_stranger_cannot_choose_a_costly_group_at_a_member(folders: dict[str, str], group: str, answer: str) -> None:
    (client := python_context(folders["job"], is_server=False)).set_ecdh_curve(group)
    for server in (
        etcd_context(Path(folders["server"]), ssl.PROTOCOL_TLS_SERVER),
        PeerTls("token", ["http://a:1"]).server,
    ):
        with pytest.raises(ssl.SSLWantReadError):
            client.wrap_bio(ssl.MemoryBIO(), hello := ssl.MemoryBIO()).do_handshake()
        with pytest.raises(ssl.SSLError) as raised:
            server.wrap_bio(hello, ssl.MemoryBIO(), server_side=True).do_handshake()
        assert (raised.value.reason if raised.type is ssl.SSLError else "WANT_READ") == answer


@pytest.mark.parametrize("harm", ["a flipped bit", "a cut"])
@pytest.mark.parametrize("certificates", ["server", ""])
def test_a_payload_that_is_harmed_on_its_way_is_an_error(folders: dict[str, str], harm: str, certificates: str) -> None:
    async def talk(address: str) -> None:
        async def pass_on(source: asyncio.StreamReader, target: asyncio.StreamWriter, harm_at: float) -> None:
            with contextlib.closing(target), contextlib.suppress(OSError):
                while data := bytearray(await source.read(1 << 16)):
                    if 0 <= harm_at < len(data):
                        data[int(harm_at)] ^= 1
                        if harm == "a cut":
                            return
                    harm_at -= len(data)
                    target.write(data)

        async def relay(near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
            far_in, far_out = await asyncio.open_connection(*parse_address(address))
            await asyncio.gather(pass_on(near_in, far_out, math.inf), pass_on(far_in, near_out, 3_000_000))

        sent, back = memoryview(random.randbytes(5_000_000)), memoryview(bytearray(5_000_000))
        async with await asyncio.start_server(relay, "127.0.0.1", 0) as server:
            detour, request = f"127.0.0.1:{server.sockets[0].getsockname()[1]}", Failure(str(len(sent)), "")
            with contextlib.closing(Client("token")) as client, pytest.raises(UnavailableError):
                await client.call(detour, request, Done, payload=sent, into=back, silence_seconds=PATIENCE)
        assert back[:2_000_000] == sent[:2_000_000] and not any(back[3_000_000:])

    with mock.patch.dict(os.environ, SHARDLINE_TLS=folders[certificates]):
        with_echo_server(folders[certificates], talk)


@contextlib.asynccontextmanager
async def accepted(folders: dict[str, str]) -> AsyncIterator[tuple[Connection, ssl.SSLSocket]]:
    """Yield our end of a connection, and a client's end that shares none of our code."""
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as plain,
        contextlib.closing(Connection(listener.accept()[0], PATIENCE)) as ours,
    ):
        connecting = asyncio.to_thread(python_context(folders["job"], is_server=False).wrap_socket, plain)
        _, theirs = await asyncio.gather(ours.start_tls(our_context(folders["server"]), is_server=True), connecting)
        with theirs:
            yield ours, theirs


def our_context(folder: str) -> Context:
    return Tls(Path(folder), False).context(is_server=True)


def test_a_request_whose_client_left_long_ago_looks_late(folders: dict[str, str]) -> None:
    """A leader drops such requests. An alert in answer to the client's close would make them look fresh."""

    async def run() -> None:
        async with accepted(folders) as (ours, theirs):
            theirs.sendall(b"hello")
            theirs.close()
            await asyncio.sleep(0.3)
            assert await ours.read(5) == b"hello"
            assert ours.has_hung_up() and ours.idle_seconds() > 0.2

    asyncio.run(run())


@pytest.mark.parametrize("ending", ["garbage", "close_notify"])
def test_an_ending_that_comes_with_a_message_is_not_missed(folders: dict[str, str], ending: str) -> None:
    async def run() -> None:
        async with accepted(folders) as (ours, theirs):
            theirs.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            theirs.sendall(b"hello")
            if ending == "garbage":
                os.write(theirs.fileno(), b"\x17\x03\x03\x00\x20" + bytes(32))
            else:
                theirs.setblocking(False)
                with contextlib.suppress(ssl.SSLWantReadError):
                    theirs.unwrap()
            assert await ours.read(5) == b"hello"
            assert ours.is_stale()
            with pytest.raises(ConnectionResetError):
                await ours.read(1)

    asyncio.run(run())


@pytest.mark.parametrize("size", [100, 2 * BULK_BYTES])
@pytest.mark.parametrize("mishap", ["a wait", "a close"])
def test_a_buffer_is_freed_without_the_cycle_collector(folders: dict[str, str], mishap: str, size: int) -> None:
    """Servers seldom run the collector, so a cycle through an exception would keep each payload's memory."""

    async def run() -> None:
        async with accepted(folders) as (ours, theirs):
            sender = threading.Timer(0.1, theirs.sendall, [bytes(size)])
            sender.start() if mishap == "a wait" else theirs.close()
            buffer, ours.unread = np.empty(size, np.uint8), size
            reference = weakref.ref(buffer)
            with contextlib.suppress(ConnectionResetError):
                await ours.receive_payload(buffer.data)
            del buffer
            for _ in range(300):  # The thread that moved the bytes may take a moment to let go of them.
                await asyncio.sleep(0.01 if reference() is not None else 0)
            assert reference() is None

    gc.disable()
    try:
        asyncio.run(run())
    finally:
        gc.enable()


def test_a_flood_of_key_updates_does_not_hold_the_event_loop(folders: dict[str, str]) -> None:
    """Python's `ssl` cannot send them, so the client is the system's OpenSSL. No read may take in all of them."""
    library = ctypes.CDLL("libssl.so.3")
    library.TLS_method.restype = library.SSL_CTX_new.restype = library.SSL_new.restype = ctypes.c_void_p
    client = ctypes.c_void_p(
        library.SSL_new(ctypes.c_void_p(library.SSL_CTX_new(ctypes.c_void_p(library.TLS_method()))))
    )

    def flood() -> None:
        assert library.SSL_set_fd(client, theirs.fileno()) == library.SSL_connect(client) == 1
        for _ in range(2000):
            assert library.SSL_key_update(client, 0) == library.SSL_do_handshake(client) == 1
        library.SSL_write(client, b"hello", 5)

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as theirs,
        listener.accept()[0] as ours,
    ):
        theirs.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        flooding, server = in_background(flood), Secured.after_greeting(ours, is_server=True)
        flooding.result()
        with pytest.raises(BlockingIOError):
            server._stream.receive()
        assert server.read(5) == b"hello"


def test_a_connection_that_has_carried_too_much_for_one_key_is_replaced(monkeypatch: pytest.MonkeyPatch) -> None:
    async def talk(address: str) -> None:
        with contextlib.closing(Client("token")) as client:
            for _ in range(4):
                payload = memoryview(bytearray(30_000))
                await client.call(address, Failure("30000", ""), Done, payload=payload, into=payload)

    monkeypatch.setattr("shardline.rpc.connection._KEY_BYTES_MAX", 100_000)
    with mock.patch("shardline.rpc.client.greet_server", wraps=greet_server) as greetings:
        with_echo_server("", talk)
    assert greetings.call_count == 2


def test_a_weak_key_is_refused_whatever_the_system_allows(tmp_path: Path, folders: dict[str, str]) -> None:
    shutil.copy(Path(folders["job"], "ca.pem"), tmp_path)
    make = "openssl req -x509 -newkey rsa:1024 -nodes -subj /CN=weak -keyout key.pem -out cert.pem"
    subprocess.run(make.split(), cwd=tmp_path, check=True, capture_output=True)
    lax = "openssl_conf=a\n[a]\nssl_conf=b\n[b]\nsystem_default=c\n[c]\nCipherString=DEFAULT@SECLEVEL=1\n"
    (tmp_path / "lax.cnf").write_text(lax)
    env = os.environ | {"OPENSSL_CONF": str(tmp_path / "lax.cnf"), "SHARDLINE_TLS": str(tmp_path)}
    program = "from shardline.rpc.client import Client; Client('token')"
    assert (
        "key too small"
        in subprocess.run([sys.executable, "-c", program], env=env, capture_output=True, text=True).stderr
    )


@pytest.mark.parametrize("flaw", ["another's key", "an encrypted key"])
def test_a_bad_key_is_refused_without_a_prompt(tmp_path: Path, folders: dict[str, str], flaw: str) -> None:
    shutil.copytree(folders["job"], tmp_path, dirs_exist_ok=True)
    if flaw == "another's key":
        shutil.copy(Path(folders["server"], "key.pem"), tmp_path)
    else:
        encrypt = "openssl", "pkey", "-aes128", "-passout", "pass:secret", "-out", str(tmp_path / "key.pem")
        subprocess.run([*encrypt, "-in", Path(folders["job"], "key.pem")], check=True)
    with mock.patch.dict(os.environ, SHARDLINE_TLS=str(tmp_path)), pytest.raises(InvalidInputError, match=r"key\.pem"):
        Client("token")


def test_missing_certificates_fail_a_worker_at_once(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SHARDLINE_TOKEN", "token")
    monkeypatch.setenv("SHARDLINE_TLS", str(tmp_path))
    with pytest.raises(InvalidInputError, match=r"needs ca\.pem"):
        Checkpointer("shardline://127.0.0.1:1", "run", rank=0, world_size=1, launch="a")


def test_etcd_hears_only_those_with_its_certificates(tmp_path: Path, folders: dict[str, str]) -> None:
    env = {"SHARDLINE_TLS": folders["server"], "SHARDLINE_ETCD_TLS": folders["foreign"]}

    def answers(port: int, certificate: str, trusting: bool = False) -> bool:
        context = ssl.create_default_context(cafile=Path(folders["foreign"], "ca.pem"))
        if certificate:
            context.load_cert_chain(Path(folders[certificate], "cert.pem"), Path(folders[certificate], "key.pem"))
        if trusting:  # so that only the member can refuse
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with contextlib.closing(HTTPSConnection("127.0.0.1", port, timeout=PATIENCE, context=context)) as connection:
            try:
                connection.request("GET", "/version")
                return connection.getresponse().status == 200
            except (OSError, HTTPException):
                return False

    with mock.patch.dict(os.environ, env), Cluster(tmp_path, nodes=3, etcd=3) as cluster:
        assert json.loads(cluster.local.cluster_file.read_text())["env"].items() > env.items()
        ports = json.loads((tmp_path / "identity.json").read_text())["ports"]
        port, certificates = ports["etcd-0"], ("foreign", "server", "")
        assert [answers(port, certificate) for certificate in certificates] == [True, False, False]
        assert not any(answers(ports["etcd-0-peer"], certificate, trusting=True) for certificate in certificates)
        assert not is_serving(f"http://127.0.0.1:{port}", cluster.token)
        assert not is_serving(f"https://127.0.0.1:{port}", job_token(cluster.token))
        misnamed = Gateway(f"https://localhost:{port}", cluster.token, PATIENCE)
        with pytest.raises(UnavailableError, match="mismatch"), misnamed as other:
            other.get("/version")

        cluster.restart("etcd-1", emptied=True)
        eventually(lambda: (cluster.folder("etcd-1") / "member").exists())
        cluster.local.kill("etcd-0")
        with cluster.launch("run", 2) as job:
            job.commit(1)
        cluster.assert_restores("run", 1)
    with pytest.raises(InvalidInputError, match="https addresses"), LocalStore(tmp_path, nodes=3, etcd=3):
        pass
