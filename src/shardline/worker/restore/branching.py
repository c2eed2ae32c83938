"""How the ranks of a branch read the step that it starts from: as a read-only launch of its parent."""

import contextlib
import hashlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import Generic, Protocol, TypeVar

from shardline.errors import InvalidInputError, LaunchError, ShardlineError, UnavailableError
from shardline.format.records import Parent, branch_reader_of, check_run_name
from shardline.protocol import agent_api as api
from shardline.protocol.messages import Done
from shardline.worker.arguments import INT64, check_integer
from shardline.worker.link.agent_client import AgentClient


class _Closable(Protocol):
    def close(self) -> None: ...


Reader = TypeVar("Reader", bound=_Closable)


class Start(Generic[Reader]):
    def __init__(self, start_from: object, run: str, launch: str, open_reader: Callable[..., Reader]) -> None:
        if not isinstance(start_from, tuple | list) or len(start_from) != 2:
            raise InvalidInputError(
                f'`start_from` must be a run and a step, as in ("base", 100), and is {start_from!r}.'
            )
        self.parent = Parent(check_run_name(start_from[0]), check_integer("start_from[1]", start_from[1], INT64))
        if self.parent.run == run:
            raise InvalidInputError(
                f"Run {run!r} cannot start from itself. Give the branch another name, or restore with `rewind=True`."
            )
        self._run, self._open_reader = run, open_reader
        self._prefix = branch_reader_of(run) + hashlib.sha256(launch.encode()).hexdigest()[:16]
        self._readers_opened = 0

    def claim(self, link: AgentClient, timeout: float) -> None:
        """Have the store keep the step, unless the run has a checkpoint."""
        try:
            link.ask_for(partial(api.AskToStartFrom, parent=self.parent), Done, timeout)
        except (LaunchError, UnavailableError):
            raise
        except ShardlineError as error:
            raise type(error)(f"Run {self._run!r} cannot start from {self.parent}. {error}") from None

    @contextlib.contextmanager
    def reader(self) -> Iterator[Reader]:
        """All ranks call this."""
        self._readers_opened += 1
        launch = f"{self._prefix}-{self._readers_opened}"
        with contextlib.closing(self._open_reader(self.parent.run, launch=launch)) as reader:
            yield reader
