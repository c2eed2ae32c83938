"""Orders a process's restores after the saves that its other Checkpointers have in flight.

Such a restore may be a rollback. If it returned while a save of step 10 still lacked a rank, the job could train up to
step 10 again, and that rank's second try would join the others' first. So it waits until no rank can join the save any
more. A Checkpointer's own restores need no such wait, since `Attempt.restores` counts them.
"""

import time
from functools import partial

from shardline.errors import UnavailableError
from shardline.worker.link.agent_client import AgentClient
from shardline.worker.save.flights import Flight

_SLOW_RANK_SECONDS = 30.0
_LOOK_SECONDS = 0.005


def settle_other_saves(own: AgentClient, timeout: float) -> None:
    """Return once each of those saves has all its ranks, or has failed. Withdraw any that a rank is too slow for."""
    flights = {flight: link for link in own.others_of_its_run() for flight in link.protocol.flights.undecided()}

    def joinable_after(seconds: float) -> list[Flight]:
        deadline = time.monotonic() + seconds
        while (joinable := [each for each in flights if each.can_be_joined]) and time.monotonic() < deadline:
            time.sleep(_LOOK_SECONDS)
        return joinable

    patience = min(_SLOW_RANK_SECONDS, timeout / 2)
    for flight in joinable_after(patience):
        link = flights[flight]
        link.locked(partial(link.protocol.withdraw, flight, "restore"))
    for flight in joinable_after(timeout - patience):
        raise UnavailableError(
            f"This process's save of step {flight.attempt.step} may still lack ranks, and in {timeout:g} s the store "
            "has neither said that it has them nor aborted it. A restore must wait for that. See `shardline status`."
        )
