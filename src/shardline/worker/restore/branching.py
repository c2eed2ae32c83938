"""How the ranks of a branch read the step that it starts from: as a read-only launch of its parent."""

import contextlib
import hashlib
import numbers
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import partial

from shardline.errors import InvalidInputError, LaunchError, NotFoundError, ShardlineError, UnavailableError
from shardline.format.records import Parent, branch_reader_of, check_run_name
from shardline.protocol import agent_api as api
from shardline.protocol.messages import Done
from shardline.worker.arguments import INT64, check_integer
from shardline.worker.link.agent_client import AgentClient
from shardline.worker.restore.choosing import Asked, Chooser
from shardline.worker.restore.pinned import Description, Pinned

Describe = Callable[[Asked], Description | None]
Pinning = Callable[[Asked], AbstractContextManager[Pinned | None]]
Reading = Callable[[str, str], AbstractContextManager[Chooser]]
"""Opens a read-only launch, given its run and its name."""


class Start:
    def __init__(self, start_from: object, run: str, launch: str, reading: Reading, describe_own: Describe) -> None:
        if not isinstance(start_from, tuple | list) or len(start_from) != 2:
            raise InvalidInputError(
                f'`start_from` must be a run and a step, as in ("base", 100), and is {start_from!r}.'
            )
        self._parent = Parent(check_run_name(start_from[0]), check_integer("start_from[1]", start_from[1], INT64))
        if self._parent.run == run:
            raise InvalidInputError(
                f"Run {run!r} cannot start from itself. Give the branch another name, or restore with `rewind=True`."
            )
        self._run, self._reading, self._describe_own = run, reading, describe_own
        self._prefix = branch_reader_of(run) + hashlib.sha256(launch.encode()).hexdigest()[:16]
        self._readers_opened = 0

    def claim(self, link: AgentClient, timeout: float) -> None:
        """Have the store keep the step, unless the run has a checkpoint."""
        try:
            link.ask_for(partial(api.AskToStartFrom, parent=self._parent), Done, timeout)
        except (LaunchError, UnavailableError):
            raise
        except ShardlineError as error:
            raise type(error)(f"Run {self._run!r} cannot start from {self._parent}. {error}") from None

    def describe(self, step: Asked, own: Chooser) -> Description | None:
        """Describe the branch's checkpoint, or else the step that it starts from."""
        if not self._means_the_parent(step, own) and (description := self._describe_own(step)):
            return description
        with self._reading_the_parent() as theirs:
            description = theirs.describe(self._parent.step, lambda: None)
        self._require_as_asked(step, description)
        return description

    @contextlib.contextmanager
    def pin(self, step: Asked, rewind: bool, own: Chooser, pin_own: Pinning) -> Iterator[Pinned | None]:
        """Pin the branch's checkpoint, or else the step that it starts from. A follower gets only the first."""
        means_the_parent = not rewind and self._means_the_parent(step, own)
        with pin_own(None if means_the_parent else step) as pinned, contextlib.ExitStack() as stack:
            if pinned and means_the_parent:
                raise NotFoundError(f"Run {self._run!r} has just made its first commit, and so has no step {step}.")
            if not (pinned or own.cursor):
                theirs = stack.enter_context(self._reading_the_parent())
                pinned = stack.enter_context(theirs.pin(self._parent.step, False, False, lambda: None))
                self._require_as_asked(step, pinned)
                assert pinned
                pinned.is_of_parent = True
            yield pinned

    def _require_as_asked(self, step: Asked, parents: Description | Pinned | None) -> None:
        if step == "sound" and parents and not parents.is_sound:
            raise NotFoundError(f"Run {self._run!r} has no sound step. It starts from {self._parent}, which has NaNs.")

    def _means_the_parent(self, step: Asked, own: Chooser) -> bool:
        """A branch that names the step it starts from means its parent's, while it has no checkpoint of its own."""
        if not isinstance(step, numbers.Integral) or step != self._parent.step or own.is_described(step):
            return False
        return own.has_described_nothing or not self._describe_own(None)

    def _reading_the_parent(self) -> AbstractContextManager[Chooser]:
        """All ranks call this."""
        self._readers_opened += 1
        return self._reading(self._parent.run, f"{self._prefix}-{self._readers_opened}")
