"""The worker's end of the channel to its agent.

One thread sleeps on the socket. It moves no data: it takes verdicts, and replaces an agent that has died.
"""

import contextlib
import os
import queue
import select
import socket
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator

import msgspec

from shardline.errors import ShardlineError, UnavailableError
from shardline.format.records import Verdict
from shardline.limits import RETRY_SECONDS
from shardline.wire import agent_api as api
from shardline.wire.local import Channel, SharedMemory
from shardline.wire.messages import Failure, Message
from shardline.worker.spawn import agent_log, connect_to_agent

_DECODER: msgspec.msgpack.Decoder[api.FromAgent] = msgspec.msgpack.Decoder(api.FromAgent)
_HEARTBEAT_SECONDS = 1.0
_REFUSALS_REPEATED = 256


class AgentLink:
    def __init__(
        self, store: str, host: str, token: str, hello: api.Hello, on_verdict: Callable[[Verdict], None]
    ) -> None:
        self._agent = store, host, token
        self._hello = hello
        self._on_verdict = on_verdict
        self._lock = threading.RLock()
        self._closed = threading.Event()
        self._channel: Channel[api.FromAgent] | None = None
        self._answers: queue.SimpleQueue[tuple[api.Answer, SharedMemory | None]] = queue.SimpleQueue()
        self._calls = 0
        # What a new agent must be told.
        self._staged: tuple[api.Staged, SharedMemory] | None = None
        self._refusals: deque[api.Refused] = deque(maxlen=_REFUSALS_REPEATED)
        self._ask: api.Ask | None = None
        self._thread = threading.Thread(target=self._listen, name="shardline", daemon=True)
        self._thread.start()
        _links.add(self)

    def stage(self, staged: api.Staged, arena: SharedMemory) -> None:
        with self._lock:
            self._staged = staged, arena
            self.send(staged, arena)

    def refuse(self, verdict: Verdict) -> None:
        with self._lock:
            self._refusals.append(api.Refused(verdict))
            self.send(self._refusals[-1])

    def send(self, message: Message, memory: SharedMemory | None = None) -> None:
        """Never blocks or raises. If this fails, the listening thread connects again and repeats what matters."""
        with self._lock:
            if self._channel:
                try:
                    self._channel.send(message, memory)
                except OSError:
                    self._hang_up()

    def ask(self, make: Callable[[int], api.Ask], timeout: float) -> Iterator[tuple[api.Content, SharedMemory | None]]:
        """Yield the answers to a question. Raise a failure, or if there is no progress for `timeout` seconds."""
        with self._lock:
            self._calls += 1
            self._ask = ask = make(self._calls)
            self.send(ask)
        silence = UnavailableError(f"The store did not answer in {timeout:g} s. See {agent_log(self._agent[1])}.")
        why: ShardlineError = silence
        deadline = time.monotonic() + timeout
        try:
            while True:
                try:
                    answer, memory = self._answers.get(timeout=min(max(deadline - time.monotonic(), 0), 1e6))
                except queue.Empty:
                    raise why from None
                match answer.content:
                    case _ if answer.call != ask.call:
                        pass
                    case Failure() as failure:
                        raise failure.error()
                    case api.Waiting(Failure() as failure):
                        why = failure.error()
                    case content:
                        if not isinstance(content, api.Waiting):
                            yield content, memory
                        if isinstance(content, api.Fill):  # the caller is back for more, so it has copied this
                            self.send(api.Copied(ask.call))
                        why, deadline = silence, time.monotonic() + timeout
        finally:
            with self._lock:
                self._ask = None if self._ask is ask else self._ask

    def close(self) -> None:
        self._closed.set()
        with self._lock:
            self._hang_up()
        self._thread.join()
        self._staged = None

    def _hang_up(self) -> None:
        if self._channel:
            with contextlib.suppress(OSError):
                self._channel.socket.shutdown(socket.SHUT_RDWR)

    def _listen(self) -> None:
        pause = RETRY_SECONDS / 8
        while not self._closed.is_set():
            connected = time.monotonic()
            with contextlib.suppress(OSError), connect_to_agent(*self._agent) as sock:
                try:
                    self._converse(Channel(sock, _DECODER))
                finally:
                    with self._lock:
                        self._channel = None
            # Back off only from an agent that dies as it starts.
            pause = RETRY_SECONDS / 8 if time.monotonic() - connected > 2 else min(2 * pause, 2)
            self._closed.wait(pause)

    def _converse(self, channel: Channel[api.FromAgent]) -> None:
        with self._lock:
            self._channel = channel
            self._repeat_everything()
        poller = select.poll()
        last_heartbeat = time.monotonic()
        while not self._closed.is_set():
            poller.register(channel.socket, select.POLLIN | (select.POLLOUT if channel.outbox else 0))
            poller.poll(_HEARTBEAT_SECONDS * 1000)
            while received := channel.receive():
                self._take(*received)
            with self._lock:
                channel.flush()
                if not channel.outbox and time.monotonic() - last_heartbeat >= _HEARTBEAT_SECONDS:
                    channel.send(api.Alive())
                    last_heartbeat = time.monotonic()

    def _repeat_everything(self) -> None:
        self.send(self._hello)
        if self._staged:
            self.send(msgspec.structs.replace(self._staged[0], repeated=True), self._staged[1])
        for refusal in self._refusals:
            self.send(refusal)
        if self._ask:
            self.send(self._ask)

    def _take(self, message: api.FromAgent, memory: SharedMemory | None) -> None:
        if isinstance(message, api.Answer):
            self._answers.put((message, memory))
            return
        with self._lock:
            if self._staged and self._staged[0].attempt == message.verdict.attempt:
                self._staged = None
        self._on_verdict(message.verdict)


_links: weakref.WeakSet[AgentLink] = weakref.WeakSet()


def _let_go_in_child() -> None:
    """A data loader's forked processes must not keep a dead trainer looking alive."""
    for link in _links:
        if link._channel:
            link._channel.socket.close()


os.register_at_fork(after_in_child=_let_go_in_child)
