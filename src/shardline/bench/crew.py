"""Worker processes that take one step at a time, so that no untimed work overlaps a timed step."""

import multiprocessing
import os
import resource
import signal
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from typing import NamedTuple

from shardline.bench.figures import BenchError, Figures, combine
from shardline.bench.machines import Machines
from shardline.bench.rank import BenchLaunch, Rank
from shardline.errors import ShardlineError

Step = Callable[..., Figures]

# These steps are not timed and wait for no other rank, so threads would only fight over the GIL.
ONE_RANK_AT_A_TIME = {Rank.sizes, Rank.train, Rank.forget, Rank.check, Rank.prepare_plain_copy}
GRACE_SECONDS = 10  # lets the library's own timeouts, which say more, come first


class Reply(NamedTuple):
    """One process's answer to a step."""

    host: str
    at: float
    """On the monotonic clock."""
    figures: Figures


class WorkerPool:
    """This machine's ranks of one launch."""

    def __init__(self, launch: BenchLaunch, machines: Machines) -> None:
        self._launch, self._machines = launch, machines
        self._processes: dict[Connection, BaseProcess] = {}
        self._hosts: dict[Connection, str] = {}
        self.began, self.replies = 0.0, list[Reply]()
        """Of the last step, on this machine."""
        _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (files_max, files_max))  # three for each process

    def add(self, ranks: Sequence[int], host: str) -> None:
        """Start a process that runs `ranks`."""
        context = multiprocessing.get_context("forkserver")
        # Import once, and not in each of hundreds of processes.
        context.set_forkserver_preload([name for name in sys.modules if name.startswith("shardline.")])
        ours, theirs = context.Pipe()
        name = f"rank {ranks[0]}" if len(ranks) == 1 else f"ranks {ranks[0]}-{ranks[-1]}"
        arguments = (theirs, dict(os.environ), self._launch, ranks, host)
        process = context.Process(target=_serve, args=arguments, name=name, daemon=True)
        process.start()
        self._processes[ours], self._hosts[ours] = process, host
        theirs.close()
        self._machines.check()

    def take(self, step: Step, *arguments: float) -> Figures:
        """Have every rank on every machine take a step, and return when the last has."""
        self._machines.combine({})
        self.began, self.replies = time.monotonic(), []
        for pipe in self._processes:
            with suppress(OSError):  # a dead process is reported below
                pipe.send((step, arguments))
        self._await_replies(step.__name__)
        return self._machines.combine(combine(each.figures for each in self.replies))

    @property
    def pids(self) -> list[int]:
        return [process.pid for process in self._processes.values() if process.pid]

    def kill(self) -> None:
        for process in self._processes.values():
            process.kill()
        for pipe, process in self._processes.items():
            process.join()
            pipe.close()

    def _await_replies(self, step: str) -> None:
        deadline = time.monotonic() + self._launch.timeout + GRACE_SECONDS
        busy = dict(self._processes)
        while busy:
            ready = wait(busy, timeout=0.5)
            for pipe in [pipe for pipe in busy if pipe in ready]:
                process = busy.pop(pipe)
                try:
                    reply = pipe.recv()
                except (EOFError, OSError):
                    reply = f"the process of {process.name} died"
                if isinstance(reply, str):
                    raise BenchError(f"{step} failed: {reply}")
                self.replies.append(Reply(self._hosts[pipe], time.monotonic(), reply))
            self._machines.check()
            if busy and time.monotonic() > deadline:
                late = ", ".join(process.name for process in list(busy.values())[:8])
                raise BenchError(f"{step} took over {self._launch.timeout:g} s on {late}")


def _serve(pipe: Connection, env: dict[str, str], launch: BenchLaunch, numbers: Sequence[int], host: str) -> None:
    """A worker process: answer each step with its figures, or with the first thing that went wrong."""
    signal.signal(signal.SIGINT, lambda *_: None)  # leave Ctrl-C to the driver; agents would inherit SIG_IGN
    os.environ.update(env)
    ranks = [Rank(launch, number, host) for number in numbers]
    threads, together = ThreadPoolExecutor(len(ranks)), threading.Barrier(len(ranks))

    def take(rank: Rank, step: Step, arguments: tuple[float, ...]) -> Figures:
        if step not in ONE_RANK_AT_A_TIME:
            together.wait()
        try:
            return step(rank, *arguments)
        except Exception as error:
            kind = "" if isinstance(error, ShardlineError) else f"{type(error).__name__}: "
            raise BenchError(f"rank {rank.number}: {kind}{error}") from error

    with suppress(EOFError, OSError):  # the driver has gone
        while True:
            step, arguments = pipe.recv()
            try:
                if step in ONE_RANK_AT_A_TIME:
                    pipe.send(combine(take(rank, step, arguments) for rank in ranks))
                else:
                    futures = [threads.submit(take, rank, step, arguments) for rank in ranks]
                    pipe.send(combine(future.result() for future in as_completed(futures)))
            except BenchError as error:
                pipe.send(str(error))
