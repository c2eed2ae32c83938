"""A worker's part in its archive: it tells the agent where that is, and waits for it as it starts and as it closes."""

import contextlib
import os
import queue

from shardline.errors import InvalidInputError, NotSavedError, RefusedError, ShardlineError, UnavailableError
from shardline.limits import CONTROL_SECONDS
from shardline.objects.address import canonical, has_servers, is_folder
from shardline.protocol import agent_api as api
from shardline.protocol.messages import Done
from shardline.protocol.query_api import Steps
from shardline.rpc.auth.tokens import job_token
from shardline.rpc.config import TARGET_TOKEN_VARIABLE, StoreAddress, check_store, token_from_environment
from shardline.rpc.host_token import access_variables, refusal_to_write
from shardline.runtime import clock
from shardline.runtime.threads import start_daemon
from shardline.worker.link.agent_client import AgentClient
from shardline.worker.logs import log

_CHECK_SECONDS = 15.0


def settings_of(
    archive: StoreAddress, store: str, every: float, overwrite: bool, timeout: float
) -> api.ArchiveSettings:
    """The agent may be older than this job, or a service, so it is given the worker's credentials."""
    if (address := _address_of(archive, min(timeout, _CHECK_SECONDS))) == store:
        raise InvalidInputError(f"{store} is both the store and the archive. Name another archive, or none.")
    token = job_token(os.environ.get(TARGET_TOKEN_VARIABLE) or token_from_environment()) if has_servers(address) else ""
    return api.ArchiveSettings(address, every, overwrite, token, access_variables(address))


def _address_of(archive: StoreAddress, seconds: float) -> str:
    """A thread follows the links in a folder's path. If its mount hangs, the path is used as it is written."""
    if not is_folder(written := canonical(archive, follows_links=False)):
        return check_store(archive)
    answers = queue.SimpleQueue[str]()
    start_daemon(lambda: answers.put(canonical(archive)), "shardline-archive")
    with contextlib.suppress(queue.Empty):
        return answers.get(timeout=seconds)
    return written


def check_archive(link: AgentClient, settings: api.ArchiveSettings, timeout: float) -> bool | None:
    """Return whether it is behind, or None if it is down. That must not keep a job from restarting."""
    try:
        _require_own_right(settings.store, link.run, min(timeout, _CHECK_SECONDS))
        checked = link.ask_for(api.CheckArchive, api.ArchiveChecked, min(timeout, _CHECK_SECONDS))
    except UnavailableError as error:
        log.warning("The archive at %s does not answer, or is full. The job goes on. %s", settings.store, error)
        return None
    except ShardlineError as error:
        raise type(error)(f"The archive at {settings.store} cannot be used. {error}") from None
    if checked.warning and link.protocol.member.rank == 0:
        log.warning("%s", checked.warning)
    return checked.is_behind


def await_archive_if_behind(link: AgentClient, settings: api.ArchiveSettings, seconds: float) -> NotSavedError | None:
    """For a job that has only resumed. As it started, the archive may have been down, or a rescue unfinished."""
    try:
        if (is_behind := check_archive(link, settings, seconds)) is None:
            is_behind = bool(link.ask_for(api.AskSteps, Steps, seconds).steps)
    except ShardlineError as error:
        log.warning("%s", error)
        return None
    return await_archive(link, settings, seconds) if is_behind else None


def _require_own_right(archive: str, run: str, seconds: float) -> None:
    """The agent may have rights that this process lacks. A thread asks, since the archive's mount may hang."""
    answers = queue.SimpleQueue[ShardlineError | None]()
    start_daemon(lambda: answers.put(refusal_to_write(archive, run, is_archive=True)), "shardline-archive")
    try:
        refusal = answers.get(timeout=seconds)
    except queue.Empty:
        raise UnavailableError(f"Its folder has not answered for {seconds:g} s.") from None
    if refusal:
        raise refusal


def await_archive(link: AgentClient, settings: api.ArchiveSettings, seconds: float) -> NotSavedError | None:
    """Return the error for `close`. The first store may be scratch space, which goes once the job has succeeded."""
    deadline = clock.now() + seconds
    try:
        link.ask_for(api.AwaitArchive, Done, seconds)
    except ShardlineError as error:
        text = f"The job ends before its last commit is in the archive, so only its store has that. {error}"
        if isinstance(error, RefusedError):  # the verb would get round the very rule that guards the archive's steps
            return NotSavedError(text)
        return NotSavedError(
            f"{text} `shardline copy {link.run} --to {settings.store}` finishes the copy of that step alone. The "
            "archive may also lack kept, spared and sound steps. Compare `shardline ls` of both stores, and copy each "
            "of those with --step."
        )
    try:
        link.ask_for(api.AwaitEarlierSteps, Done, max(deadline - clock.now(), CONTROL_SECONDS))
    except ShardlineError as error:
        return NotSavedError(f"The job ends before its last commit and all kept and spared steps are archived. {error}")
    return None
