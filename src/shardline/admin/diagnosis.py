"""Finds out whether the store serves, and if not, why. It asks all coordinators, and needs none of them to lead."""

import asyncio
from typing import Literal, get_args

import msgspec

from shardline.errors import AuthenticationError, CatalogLostError, ShardlineError, UnavailableError, VersionError
from shardline.limits import TRANSFER_SECONDS
from shardline.protocol.operator_api import (
    Diagnose,
    Diagnosis,
    GetStatus,
    Problem,
    ProblemCode,
    RefusedInfo,
    RepairInfo,
    Status,
)
from shardline.rpc.client import Client, LeaderClient
from shardline.rpc.config import format_store, parse_store
from shardline.runtime import clock

NO_STATUS = Status("", [], 0, [], [], RepairInfo(0, 0, 0, None), [], [], [])
_SILENCE_SECONDS = 2.0
_AGAIN_SECONDS = 0.25
_FINAL: set[ProblemCode] = {"wrong_token", "wrong_version", "catalog_lost"}
"""Waiting does not help with these."""
_WARNINGS: set[ProblemCode] = {
    "catalog_unavailable",
    "catalog_refuses_writes",
    "catalog_slow",
    "leader_silent",
    "coordinator_refused",
}
"""The problems that a coordinator can have while the store serves. Any other that it reports is outdated by then."""
_CATALOG_LOST = Problem(
    "catalog_lost",
    "The catalog is lost or rolled back: the storage nodes know of other changes than it does. Nothing is served, and "
    "nothing is deleted.",
    "Start all nodes, and run `shardline recover`. If their disks come from a backup, first start the coordinators on "
    "an empty catalog.",
)


class CoordinatorInfo(msgspec.Struct):
    address: str
    role: Literal["leader", "standby", "refused", "unknown"]


class StoreDiagnosis(msgspec.Struct):
    coordinators: list[CoordinatorInfo]
    problems: list[Problem]
    """The likeliest cause comes first. There is at least one if there is no status."""
    status: Status | None = None
    """None unless a leader serves."""


async def diagnose(client: Client, store: str, timeout: float) -> StoreDiagnosis:
    """A store that is starting or changing its leader is given `timeout` seconds to come to serve."""
    deadline, silence = clock.now() + timeout, min(max(timeout / 4, _SILENCE_SECONDS), TRANSFER_SECONDS)
    while True:
        found = await _look(client, parse_store(store), silence)
        if found.status or found.problems[0].code in _FINAL or clock.now() + _AGAIN_SECONDS >= deadline:
            return found
        await asyncio.sleep(_AGAIN_SECONDS)


def wrong_token(error: AuthenticationError) -> Problem:
    remedy = "Use the operator's token and the certificates that the servers have, and check --store."
    return Problem("wrong_token", str(error), remedy)


async def _look(client: Client, addresses: list[str], silence_seconds: float) -> StoreDiagnosis:
    async def ask(address: str) -> Diagnosis | ShardlineError:
        try:
            return await client.call(address, Diagnose(), Diagnosis, silence_seconds=_SILENCE_SECONDS)
        except ShardlineError as error:
            return error

    answers = dict(zip(addresses, await asyncio.gather(*map(ask, addresses)), strict=True))
    heard = {address: each for address, each in answers.items() if isinstance(each, Diagnosis)}
    found = StoreDiagnosis(
        [CoordinatorInfo(each, heard[each].role if each in heard else "unknown") for each in answers], []
    )
    problems = [problem for each in heard.values() for problem in each.problems]
    said = ""
    has_leader = any(each.role == "leader" for each in heard.values())
    if has_leader or any(each.role == "standby" and not each.problems for each in heard.values()):
        leader = LeaderClient(client, format_store(heard), silence_seconds=silence_seconds)
        try:
            found.status = await leader.call(GetStatus(), Status)
        except UnavailableError as error:
            said = f" {error}"
        except CatalogLostError:
            problems.insert(0, _CATALOG_LOST)
    if found.status:
        found.problems += [*found.status.problems, *found.status.warnings]
        problems = [each for each in problems if each.code in _WARNINGS]
    if (found.status and not has_leader) or (heard and not found.status and not problems):
        problems.append(_no_word_from_the_leader(heard, said))
    errors = {address: each for address, each in answers.items() if isinstance(each, ShardlineError)}
    explained = {address: [_explain(address, error, is_the_odd_one=bool(heard))] for address, error in errors.items()}
    problems += [problem for each in explained.values() for problem in each]
    if found.status:  # the leader knows only of the nodes that it refuses, since a coordinator refuses itself
        found.status.refused += [
            RefusedInfo("coordinator", address, f"{problem.cause} {problem.remedy}")
            for address, its_problems in ({each: heard[each].problems for each in heard} | explained).items()
            for problem in its_problems
            if problem.code == "coordinator_refused"
        ]
    found.problems += sorted(problems, key=lambda each: get_args(ProblemCode).index(each.code))
    return found


def _no_word_from_the_leader(heard: dict[str, Diagnosis], said: str) -> Problem:
    address, diagnosis = min(heard.items(), key=lambda each: each[1].role != "leader")
    if diagnosis.role == "leader":
        return Problem(
            "starting",
            f"The leader at {address} knows of nothing wrong, but has not given its status.{said}",
            "It may be busy, or be handing over. Ask again, and if it lasts, see its log.",
        )
    return Problem(
        "standby_only",
        f"Only a standby answers here, at {address}. It relays to the leader, {diagnosis.leader}.{said}",
        "Put every coordinator in --store, and mend the network between this machine and the leader.",
    )


def _explain(address: str, error: ShardlineError, is_the_odd_one: bool) -> Problem:
    if is_the_odd_one and isinstance(error, AuthenticationError | VersionError):
        return Problem("coordinator_refused", str(error), "Start it as the others are started, or correct --store.")
    if isinstance(error, AuthenticationError):
        return wrong_token(error)
    if isinstance(error, VersionError):
        return Problem("wrong_version", str(error), "Use the same release for this command and for all servers.")
    reason = error.__cause__
    if isinstance(reason, ConnectionRefusedError):
        cause, remedy = f"Nothing listens at {address}.", "Start the coordinator there, or correct --store."
    elif isinstance(reason, TimeoutError) and reason.args:  # only the wait for a connection ends without a message
        cause = f"The coordinator at {address} accepts a connection, and then says nothing."
        remedy = "It is paused or overloaded, or its machine is. Resume or restart it."
    else:
        cause = f"No coordinator answers at {str(error).rstrip('.')}."
        remedy = "Check that --store names a coordinator, that its machine is up, and the network on the way."
    return Problem("coordinator_silent", cause, remedy)
