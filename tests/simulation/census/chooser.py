"""Chooses what a restore reads, from the run's record and the hosts' answers alone. Pure.

1. Only work that can still commit counts: that of launches which are not void, after their last commit and rewind.
2. The newest launch that has any such work comes first, and within it the newest that the answers have all ranks of.
3. But if a later snapshot may be held, the restore waits a minute for silent hosts. A host whose agent is new and has
   nothing gets two seconds, in which its workers can tell that agent of their arenas.
4. A job that still runs is left alone, and a reader of "held" gets the newest snapshot that has an outcome.
5. Answers that show a held snapshot, and lack it, may be from different moments. So a live job is asked again.
6. A restore that goes on without a snapshot which may be held says so.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from shardline.limits import SILENT_HOLDER_SECONDS

RETURN_SECONDS = 2.0


class Part(NamedTuple):
    """One host's part of a save or a snapshot, wherever the host that answers keeps it."""

    sequence: int
    step: int
    ranks: frozenset[int]
    is_mirror: bool = False
    is_whole: bool = True
    """Whether a leader has said that all ranks have staged it. Nothing is mirrored before that."""
    has_outcome: bool = True
    is_damaged: bool = False


class Answer(NamedTuple):
    parts: Sequence[Part] = ()
    mark: int = 0
    """The sequence of the newest snapshot that the host has heard to be held."""
    running_ranks: int = 0
    remembers: bool = True
    """Whether it still has all that it was to keep. A new agent does only if its files or workers had parts."""


class Launch(NamedTuple):
    epoch: int
    world_size: int
    sequences: range
    """Those that can still commit."""
    is_mirrored: bool
    domains: Mapping[str, str]
    """For each recorded host, what fails together with it. No held part has both its copies in one domain."""
    answers: Mapping[str, Answer]

    @property
    def is_running(self) -> bool:
        return sum(each.running_ranks for each in self.answers.values()) == self.world_size


class Chosen(NamedTuple):
    epoch: int = 0
    sequence: int = 0
    step: int | None = None
    """None stands for the latest commit."""
    given_up: tuple[int, ...] = ()
    """The epochs of the launches that may have a later held snapshot."""


class Wait(NamedTuple):
    hosts: frozenset[str]
    """Those to ask again."""


def choose(launches: Sequence[Launch], wants_held: bool, waited_seconds: float) -> Chosen | Wait:
    """`launches` are newest first. `waited_seconds` counts only time in which the store has served this restore."""
    given_up: list[int] = []
    for launch in launches:
        if (is_running := launch.is_running) and not wants_held:
            continue
        best = _newest_complete(launch, needs_outcome=is_running)
        later = range(best.sequence + 1 if best else launch.sequences.start, launch.sequences.stop)
        is_marked = any(each.mark in later for each in launch.answers.values())
        if is_marked or (not is_running and _may_be_held_unheard(launch, later)):
            is_early = waited_seconds < RETURN_SECONDS
            settled = (host for host, each in launch.answers.items() if each.remembers or not is_early)
            awaited = launch.domains.keys() - (() if is_running else settled)
            if awaited and waited_seconds < SILENT_HOLDER_SECONDS:
                return Wait(frozenset(awaited))
            given_up.append(launch.epoch)
        if best:
            return Chosen(launch.epoch, best.sequence, best.step, tuple(given_up))
    return Chosen(given_up=tuple(given_up))


def _newest_complete(launch: Launch, needs_outcome: bool) -> Part | None:
    copies = defaultdict[int, list[Part]](list)
    for answer in launch.answers.values():
        for part in answer.parts:
            if part.sequence in launch.sequences and not part.is_damaged:
                copies[part.sequence].append(part)
    for _, parts in sorted(copies.items(), reverse=True):
        is_complete = len(frozenset[int]().union(*(each.ranks for each in parts))) == launch.world_size
        if is_complete and (not needs_outcome or any(each.has_outcome for each in parts)):
            return parts[0]
    return None


def _may_be_held_unheard(launch: Launch, later: range) -> bool:
    """A snapshot can be held although no host that answers has heard so, if the others have both copies of a part."""
    witnesses = {host: answer for host, answer in launch.answers.items() if answer.remembers}
    in_doubt = {domain for host, domain in launch.domains.items() if host not in witnesses}
    in_doubt |= {launch.domains[host] for host, each in witnesses.items() if _has_damage(each, later)}
    if not (later and launch.is_mirrored and len(in_doubt) >= min(2, len(set(launch.domains.values())))):
        return False
    own = [{each.sequence for each in answer.parts if _awaits_outcome(each)} for answer in witnesses.values()]
    return not own or any(each in later for each in set.intersection(*own))  # Every host has a part of a held one.


def _awaits_outcome(part: Part) -> bool:
    return part.is_whole and not (part.is_mirror or part.has_outcome)


def _has_damage(answer: Answer, sequences: Collection[int]) -> bool:
    return any(part.is_damaged and part.sequence in sequences for part in answer.parts)
