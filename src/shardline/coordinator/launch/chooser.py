"""Chooses what a launch has left that is worth waiting for, from a census of its hosts. Pure.

1. The *best* is the newest save or snapshot of which the hosts that have answered have every rank's part intact.
2. Hosts that have not answered may have the rest of a later one. Each gets a minute of silence if that may be held,
   and 10 s if a program may count on it otherwise. For anything else it gets half a second.
3. The answers are of different moments. So a later snapshot counts as lost only if it was known to be whole before the
   hosts were asked. Otherwise they are asked again.
4. A job that runs frees a snapshot only for a later one, so there an outcome stands for the parts.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from shardline.format.records import Attempt
from shardline.limits import LOST_HOST_SECONDS, SILENT_HOLDER_SECONDS
from shardline.protocol.census import Copy, Holding, Stage

LAST_WORD_SECONDS = 0.5


class Count(NamedTuple):
    """A census of one launch. It has only the copies that can still commit. A host is named by its first rank."""

    world_size: int
    answers: Sequence[Holding]
    silences: Mapping[int, float]
    """For each host that has not answered, for how many seconds it has been waited for."""
    domains: Mapping[int, object]
    """For each host, what may fail together with it. No held part has both its copies in one domain."""
    known: Sequence[Copy] = ()
    """Word of what the leader has heard of itself."""
    is_mirrored: bool = True
    has_heard_all: bool = False
    """Whether every host has called this leader, which then knows all outcomes."""
    may_hide_a_snapshot: bool = False
    may_hide_a_save: bool = False
    """These two say what the record allows for, if no host can tell."""
    is_running: bool = False
    has_ended: bool = False
    has_a_mark: bool = False
    """Whether the launch is known to have held a snapshot, which may be committed by now."""
    newest_whole: int = 0
    """The sequence of the newest snapshot that was known to be whole before the hosts were asked."""
    accounted_for: Sequence[int] = ()
    """Hosts whose parts no silent host can have, since all possible holders have died and their disks have answered."""


class Choice(NamedTuple):
    best: Copy | None = None
    is_final: bool = False
    """Until then, a better one may turn up."""
    missed: Copy | None = None
    """A later snapshot on which a program may count, and that cannot be had from those who have answered."""
    is_blind: bool = False
    """Whether no host can tell what the launch has staged."""
    lacks_word: bool = False
    """Whether a host that has not answered may have something on which a program counts."""
    asks_again: bool = False


def choose(count: Count, needs_outcome: bool = False) -> Choice:
    """With `needs_outcome`, a snapshot that the job is still mirroring is passed over."""
    words, ranks = dict[Attempt, Copy](), defaultdict[Attempt, set[int]](set)
    for copy in (*count.known, *(copy for answer in count.answers for copy in answer.copies)):
        if copy.attempt not in words or copy.stage > words[copy.attempt].stage:
            words[copy.attempt] = copy
        ranks[copy.attempt].update(() if copy.is_damaged else copy.ranks)

    def will_do(word: Copy) -> bool:
        is_complete = len(ranks[word.attempt]) == count.world_size
        if word.stage >= Stage.STAGED:
            return is_complete or count.is_running
        return is_complete and not (needs_outcome and word.attempt.is_snapshot)

    best = max(filter(will_do, words.values()), key=lambda each: each.sequence, default=None)
    later = [each for each in words.values() if best is None or each.sequence > best.sequence]
    if needs_outcome or count.is_running:  # the job goes on, and will decide those itself
        later = [each for each in later if each.stage >= Stage.STAGED or not each.attempt.is_snapshot]
    witnesses = [each for each in count.answers if each.remembers]
    patience = {each: _seconds_for(each, count, witnesses) for each in later}
    counted_on = (each for each in later if each.attempt.is_snapshot and patience[each] >= LOST_HOST_SECONDS)
    missed = max((each for each in counted_on if each.stage), key=lambda each: each.sequence, default=None)
    is_blind = not witnesses and (count.may_hide_a_snapshot or count.may_hide_a_save)
    hopes = (patience[each] for each in later if ranks[each.attempt].issuperset(count.accounted_for))
    seconds = max([0.0 if witnesses or count.has_ended else LAST_WORD_SECONDS, *hopes])
    if is_blind:
        may_be_held = count.may_hide_a_snapshot and count.is_mirrored
        seconds = max(seconds, SILENT_HOLDER_SECONDS if may_be_held else LOST_HOST_SECONDS)
    is_awaited = any(silence < seconds for silence in count.silences.values())
    is_new = missed is not None and missed.sequence > count.newest_whole
    lacks_word = bool(count.silences) and seconds >= LOST_HOST_SECONDS
    return Choice(best, not (is_awaited or is_new), missed, is_blind, lacks_word, is_new and not is_awaited)


def _seconds_for(word: Copy, count: Count, witnesses: Sequence[Holding]) -> float:
    """How long a silent host is waited for, which may have the rest of this save or snapshot."""
    if word.stage == Stage.HELD:
        return SILENT_HOLDER_SECONDS
    own = [
        [each for each in answer.copies if each.attempt == word.attempt and not each.is_mirror] for answer in witnesses
    ]
    may_be_mirrored = count.is_mirrored and word.stage and all(each and each[0].stage for each in own)
    if may_be_mirrored and not count.has_heard_all and _may_both_copies_be_away(word, count, witnesses):
        return SILENT_HOLDER_SECONDS  # an earlier leader may have said "held" to those hosts alone
    if word.stage == Stage.STAGED or (all(own) and not word.attempt.is_snapshot):
        return LOST_HOST_SECONDS
    if not all(own):  # every host has a part of one that is whole
        return LAST_WORD_SECONDS
    is_of_no_account = count.has_a_mark or (count.has_heard_all and not word.stage)
    return LAST_WORD_SECONDS if is_of_no_account else LOST_HOST_SECONDS


def _may_both_copies_be_away(word: Copy, count: Count, witnesses: Sequence[Holding]) -> bool:
    def is_sound(answer: Holding) -> bool:
        return not any(each.is_damaged and each.attempt == word.attempt for each in answer.copies)

    sound = {rank for answer in filter(is_sound, witnesses) for rank in answer.ranks}
    in_doubt = {domain for host, domain in count.domains.items() if host not in sound}
    return len(in_doubt) >= min(2, len(set(count.domains.values())))
