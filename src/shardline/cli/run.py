"""`shardline run`"""

import contextlib
import itertools
import os
import resource
import signal
import subprocess
import sys
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Annotated, NoReturn

import typer

from shardline import linux
from shardline.limits import RETRY_SECONDS
from shardline.runtime.supervisor import END_IS_NEAR, Roll

_TAKEN = signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU}
"""The others stop this process beside its command, as a shell expects."""
_OF_THE_TERMINAL = signal.SIGINT, signal.SIGQUIT, signal.SIGWINCH
"""A terminal sends these to the command as well."""
_SENT_BY_THE_KERNEL = 0x80
_UNSAFE = "shardline: The agent has ended, and this host's newest snapshot or save may not be committed. See its log."
_AGENT = [b"-m", b"shardline", b"agent"]


def run(command: Annotated[list[str], typer.Argument(help="A launcher such as torchrun, or a worker.")]) -> None:
    """Run a job on this host, and outlive it until the host's newest snapshot is committed.

    A scheduler kills the agent that the job has started as soon as the job exits. This keeps it for up to
    `save_deadline`, however the job has ended. It passes signals on, and exits as the command did.
    """
    linux.become_subreaper()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # if it is ignored, the kernel keeps no exit status
    child = _start(command, roll := Roll(), signal.pthread_sigmask(signal.SIG_BLOCK, _TAKEN))
    while child.pid not in (ended := _reap()):
        heard = signal.sigwaitinfo(_TAKEN)
        has_it_too = heard.si_signo in _OF_THE_TERMINAL and heard.si_code == _SENT_BY_THE_KERNEL
        if heard.si_signo != signal.SIGCHLD and not has_it_too:
            os.kill(child.pid, heard.si_signo)
        if heard.si_signo == signal.SIGTERM:  # The job's own handler may hang until the scheduler kills everything.
            roll.note_notice()
            _tell_agents(roll, END_IS_NEAR)
    _stop_agents(roll)
    _exit_like(ended[child.pid])


def _start(command: list[str], roll: Roll, blocked: Iterable[int]) -> subprocess.Popen[bytes]:
    environment = os.environ | roll.variables
    unblock = partial(signal.pthread_sigmask, signal.SIG_SETMASK, blocked)
    try:
        return subprocess.Popen(command, env=environment, close_fds=False, preexec_fn=unblock)
    except OSError as error:
        print(f"shardline: {command[0]!r} cannot be run: {error.strerror}.", file=sys.stderr)
        sys.exit(127 if isinstance(error, FileNotFoundError) else 126)


def _reap() -> dict[int, int]:
    """Return the status of each child that has ended."""
    ended = {}
    with contextlib.suppress(ChildProcessError):
        while (found := os.waitpid(-1, os.WNOHANG))[0]:
            ended[found[0]] = found[1]
    return ended


def _stop_agents(roll: Roll) -> None:
    """Each exits once nothing would be lost. Ctrl-C leaves them to it."""
    agents = _tell_agents(roll, signal.SIGTERM, signal.SIGCONT)
    while agents and getattr(signal.sigtimedwait(_TAKEN, RETRY_SECONDS), "si_signo", 0) != signal.SIGINT:
        ended = _reap()
        if any(ended.get(each) for each in agents):
            with contextlib.suppress(OSError):  # whatever read the job's output may have gone
                print(_UNSAFE, file=sys.stderr)
        agents = {each for each in agents - ended.keys() if _is_child(each) or _is_agent(each)}


def _tell_agents(roll: Roll, *signals: int) -> set[int]:
    children = filter(_is_child, (int(each.name) for each in Path("/proc").glob("[0-9]*")))
    agents = set(filter(_is_agent, roll.agents().union(children)))
    for agent, number in itertools.product(agents, signals):
        with contextlib.suppress(ProcessLookupError):  # One that is no child may have just ended.
            os.kill(agent, number)
    return agents


def _is_child(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid()
    return False


def _is_agent(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:4] == _AGENT
    return False


def _exit_like(status: int) -> NoReturn:
    if os.WIFEXITED(status):
        os._exit(os.WEXITSTATUS(status))
    number = os.WTERMSIG(status)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # or this process's core would replace the command's
    with contextlib.suppress(OSError):  # SIGKILL has no handler
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [number])
    os.kill(os.getpid(), number)
    os._exit(128 + number)  # The first process of a PID namespace cannot kill itself.
