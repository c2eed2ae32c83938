"""A holder of the job token listens where a node, a coordinator or an agent is called."""

import asyncio
import contextlib
import hmac
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import msgspec
import pytest
from harness import PATIENCE
from intruder import everything_from, example_of
from secured import Middle, frame

from integration.security.test_in_the_middle import in_the_middle
from shardline import Admin, AuthenticationError, Checkpointer, UnavailableError
from shardline.protocol.messages import Done, Identity, Message
from shardline.protocol.node_api import Ping, PutFragment
from shardline.protocol.peer_api import IsWarm
from shardline.protocol.query_api import ListSteps
from shardline.rpc.auth.names import AgentKey, ServerKey
from shardline.rpc.auth.tokens import job_token, store_key
from shardline.rpc.client import Client
from shardline.rpc.config import named, parse_address
from shardline.rpc.server import accept_forever, listen, serve
from shardline.runtime.tasks import TaskScope, in_thread

OPERATOR = "the operator's"
JOB, AGENT = job_token(OPERATOR), AgentKey()
REQUESTS: Any = Ping | PutFragment | ListSteps | IsWarm
SERVERS: dict[str, tuple[Any, str, dict[str, Any]]] = {
    "node": (Ping, OPERATOR, {"name": "node-0"}),
    "coordinator": (ListSteps, OPERATOR, {"name": ""}),
    "agent": (IsWarm, JOB, {"name": AGENT.name, "key": AGENT}),
}


@contextlib.asynccontextmanager
async def listening(run: Callable[[socket.socket], Awaitable[None]]) -> AsyncIterator[str]:
    with listen("127.0.0.1:0") as listener:
        (background := TaskScope()).spawn(run(listener))  # type: ignore[arg-type]
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            await background.close()


def serving(token: str, heard: list[Message], **identity: Any) -> contextlib.AbstractAsyncContextManager[str]:
    async def note(request: Message, _: object) -> Done:
        heard.append(request)
        return Done()

    return listening(lambda listener: serve(listener, token, REQUESTS, note, REQUESTS, **identity))


async def ask(name: str, address: str, request: Message, token: str = JOB) -> None:
    with contextlib.closing(Client(token)) as client:
        await client.call(named(name, address), request, Done, silence_seconds=PATIENCE)


@pytest.mark.parametrize("claim", ["its role", "no role", "a key of its own"])
@pytest.mark.parametrize("role", ["node", "coordinator"])
def test_a_job_hears_no_request_that_is_meant_for_a_server(role: str, claim: str) -> None:
    (kind, _, identity), heard = SERVERS[role], list[Message]()
    claimed: dict[str, Any] = {} if claim == "no role" else {"role": role, **identity}
    claimed["key"] = AgentKey() if claim == "a key of its own" else None

    async def main() -> None:
        async with serving(JOB, heard, **claimed) as address:
            await ask(identity["name"], address, example_of(kind))

    with pytest.raises(UnavailableError, match=f"is no {role} of this store"):
        asyncio.run(main())
    assert not heard


def between(target: str, act: Callable[[Middle], None]) -> contextlib.AbstractAsyncContextManager[str]:
    def attend(sock: socket.socket) -> None:
        with contextlib.suppress(OSError), socket.create_connection(parse_address(target)) as server:
            act(Middle(sock, server))

    return listening(lambda listener: accept_forever(listener, lambda sock: in_thread(attend, sock)))


def relaying(
    target: str, change: Callable[[Identity], None], key: ServerKey | None = None
) -> contextlib.AbstractAsyncContextManager[str]:
    """Get a real server's signature with the job token, and then answer in its place."""

    def answer(middle: Middle) -> None:
        middle.answer_server(JOB)
        change(identity := middle.server.read_identity())
        middle.answer_client(JOB, identity, key)
        middle.client.read(1)
        middle.client.sendall(frame(msgspec.msgpack.encode(Done())))

    return between(target, answer)


@pytest.mark.parametrize("role", SERVERS)
def test_a_job_that_passes_a_signature_on_cannot_answer_in_the_servers_place(role: str) -> None:
    """With the server's key it can, which shows that it lacks nothing else."""
    kind, token, identity = SERVERS[role]

    async def main() -> None:
        async with serving(token, [], role=role, **identity) as real:
            async with relaying(real, bool, identity.get("key") or store_key(token)) as address:
                await ask(identity["name"], address, example_of(kind))
            async with relaying(real, bool) as address:
                with pytest.raises(UnavailableError, match="what answers"):
                    await ask(identity["name"], address, example_of(kind))

    asyncio.run(main())


def test_a_job_cannot_pass_one_node_off_for_another() -> None:
    def rename(found: Identity) -> None:
        found.name = "node-0"

    async def main() -> None:
        async with serving(OPERATOR, [], role="node", name="node-1") as real, relaying(real, rename) as address:
            await ask("node-0", address, Ping())

    with pytest.raises(UnavailableError, match="is no node of this store"):
        asyncio.run(main())


def test_a_connection_to_an_agent_without_a_name_is_not_used_for_a_coordinator() -> None:
    async def main() -> None:
        async with serving(JOB, []) as address:
            with contextlib.closing(Client(JOB)) as client:
                await client.call(address, example_of(IsWarm), Done, silence_seconds=PATIENCE)
                with pytest.raises(UnavailableError, match="is no coordinator"):
                    await client.call(address, example_of(ListSteps), Done, silence_seconds=PATIENCE)

    asyncio.run(main())


def test_whoever_watches_an_upload_does_not_learn_its_key() -> None:
    """With the key, another job could add to the segment on a node that misses the commit."""
    put, heard, seen = PutFragment(example_of(PutFragment).fragment, 0x0123456789ABCDEF), list[Message](), bytearray()

    def watch(data: bytes) -> bytes:
        seen.extend(data)
        return data

    async def main() -> None:
        async with serving(OPERATOR, heard, role="node") as real:
            with in_the_middle(parse_address(real)[1], watch) as address, contextlib.closing(Client(JOB)) as client:
                for _ in range(2):
                    await client.call(address, put, Done, silence_seconds=PATIENCE)

    asyncio.run(main())
    assert heard == [put, put]
    assert len(seen) > 2 * len(msgspec.msgpack.encode(put))
    assert put.write_key.to_bytes(8) not in seen and b"write_key" not in seen


def test_a_job_token_of_an_earlier_release_is_refused_with_its_remedy(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SHARDLINE_TOKEN", "job-" + hmac.digest(OPERATOR.encode(), b"job token", "sha256").hex())
    remedy = "earlier release.*`shardline token`"

    async def main() -> None:
        async with serving(OPERATOR, [], role="coordinator") as address:
            with pytest.raises(AuthenticationError, match=remedy):
                await asyncio.to_thread(Admin(f"shardline://{address}").checkpoints)

    asyncio.run(main())
    with pytest.raises(AuthenticationError, match=remedy):
        Checkpointer("shardline://127.0.0.1:1", "run", rank=0, world_size=1, launch="first")


@pytest.mark.parametrize("token", [OPERATOR, JOB], ids=["operator", "job"])
def test_a_stranger_who_ends_tls_itself_and_borrows_a_proof_is_not_served(token: str) -> None:
    """It does all that a client does, and lacks only the token."""
    heard, proofs = list[Message](), list[bytes]()

    def borrow(middle: Middle) -> None:
        proofs.append(middle.answer_server(guess))
        middle.server.sendall(frame(msgspec.msgpack.encode(example_of(ListSteps))))
        everything_from(middle.server)

    async def main() -> None:
        async with serving(OPERATOR, heard, role="coordinator") as real, between(real, borrow) as address:
            with pytest.raises(UnavailableError):
                await ask("node-0", address, Ping(), token)

    for guess, count in [("", 0), (token, 1)]:  # The second try shows that the stranger lacks nothing else.
        asyncio.run(main())
        assert len(heard) == count == any(proofs.pop()), guess
