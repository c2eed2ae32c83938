"""Says when a fault may explain an error, and counts how often the checker lets something pass. Pure.

An excuse that outlasts its cause blinds the checker for the rest of the run. So an error needs a fault that can cause
it, and that was in force shortly before. Even that explains nothing once all faults are lifted and a save that began
after that has committed.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from math import inf

from msgspec.structs import replace

from history import record
from history.record import Entry, Launch

CATALOG_FAULTS = ("empty catalog", "old catalog")
WAITS_FOR_A_LAUNCH = "The restore waits for"
LACKS_A_HOST = "Some host of the launch that restores does not reach"
"""A launch gives no other launch's hosts up unless all its own reach the store, so one that has lost a host waits."""
_SHORTAGES = {"no memory": ("MemoryError", "Cannot allocate memory"), "no descriptors": ("Too many open files",)}
_ROT = ("flipped bits", "swapped fragments", "truncated fragments")
_DAMAGE = ("empty disk", "old disk", *_ROT)
"""These last until repair has mended them, which the record does not show."""
_RETURN_SECONDS = 10.0
"""After `recover`, a call may still hear from an agent that the catalog is lost."""
_HEALING_SECONDS = 20.0
"""The store gets over a fault in 5 to 15 s, and a command that was waiting may give up 5 s after it began."""
_HEALING_SECONDS_AFTER_A_CUT = 35.0
"""A transfer that a cut has silenced is given up after 30 s."""
_NOTICING_SECONDS, _RESTARTING_SECONDS = 3.0, 12.0
"""The least that a fault holds a call up beyond its own time, and the least if a process must start or a term begin."""
_CLEAR_SECONDS = 5.0
"""A join or a restore that nothing holds up for so long must get on, which begins its timeout anew."""
_TICK_SECONDS = 0.25
_LAUNCHING_SECONDS = 5.0
"""The conductor may give ranks to a host that has just been killed."""
_LOGGING_SECONDS = 1.0
"""A coordinator may take this long to learn that it no longer leads, and the conductor to read of it."""
_STARVED_SECONDS_MIN = 3
_TIMEOUT_SECONDS = 15.0
_LONG_WAIT = "outage in a wait for another launch"


@dataclass
class _Trouble:
    began: float
    lost_catalog: float = inf
    ended: float = inf


@dataclass(eq=False)
class _Spell:
    """The time for which a fault was in force. A lost catalog is so until `recover` has succeeded."""

    fault: record.Fault
    ended: float = inf

    @property
    def domains(self) -> set[str]:
        return _domains_among(self.fault.victims)

    @property
    def spares_all_but_nodes(self) -> bool:
        return self.domains == set(self.fault.victims or [""])

    @property
    def healed(self) -> float:
        is_cut = "partition" in self.fault.kind or self.fault.target == "network"
        return self.ended + (_HEALING_SECONDS_AFTER_A_CUT if is_cut else _HEALING_SECONDS)

    def is_felt_at(self, moment: float) -> bool:
        return self.fault.at < moment < self.healed

    def holds_up_at(self, moment: float) -> bool:
        """Retries back off while a fault lasts, so a short one is soon over."""
        leaves_all_running = self.fault.kind in ("pause", "slow host", "partition", "one-way partition", "hung files")
        least = _NOTICING_SECONDS if leaves_all_running else _RESTARTING_SECONDS
        return self.is_felt_at(moment) and moment < self.ended + least + 2 * (self.ended - self.fault.at)


@dataclass
class _Term:
    leader: str
    began: float
    ended: float = inf


class Excuses:
    def __init__(self, history: Sequence[Entry]) -> None:
        self.used = Counter[str]()
        self._troubles = _find_troubles(history)
        self._spells = _find_spells(history)
        self._terms = _find_terms(history)
        self._starved = [each.at for each in history if isinstance(each, record.Starved)]
        self._first_exits = _find_exits(history)
        self._first: float = history[0].at if history else 0
        self._last: float = history[-1].at if history else 0

    def allow(self, name: str, holds: bool) -> bool:
        """Ask this only about what would be a violation without the excuse. It counts the use, and returns `holds`."""
        self.used[name] += holds
        return holds

    def outage(
        self, began: float, ended: float, launch: Launch | None = None, is_patient: bool = False, text: str = ""
    ) -> bool:
        """Whether a call that lasted from `began` to `ended` may have got no answer.

        A patient call, such as a join or a restore, waits for long enough to go around any one failure domain or
        standby. Faults must account for its whole timeout, unless it says that it waits for another launch. That wait
        begins anew after each fault.
        """
        if not self._is_in_trouble(began, ended):
            is_short = LACKS_A_HOST in text and launch is not None and self._lacks_a_rank(launch, ended)
            return self.allow("launch that has lost a rank", is_short)
        if not is_patient:
            name = "outage of a command or a commit"
            holds = any(each.is_felt_at(ended) and each.fault.kind not in _ROT for each in self._spells)
        elif WAITS_FOR_A_LAUNCH in text:
            name, holds = _LONG_WAIT, self._was_disturbed(began, ended)
        else:
            name, holds = "outage", self._was_held_up(began, ended)
        return (
            self.allow(name, holds)
            or self.allow("launch that has lost a rank", launch is not None and self._lacks_a_rank(launch, ended))
            or self.allow("overloaded machine", self.is_overloaded(ended))
        )

    def shortage(self, text: str, began: float, ended: float) -> bool:
        """Whether a coordinator may have met what this `InternalError` names. A call must go around a node that has."""
        spells = (each for each in self._spells if each.fault.at < ended and began < each.ended)
        kinds = (each.fault.kind for each in spells if not each.spares_all_but_nodes)
        return self.allow(
            "server's shortage", any(words in text for each in kinds for words in _SHORTAGES.get(each, ()))
        )

    def full_storage(self, began: float, ended: float) -> bool:
        """Whether a folder was full in such a call. An agent remembers that for a moment."""
        spells = (each for each in self._spells if (each.fault.kind, each.fault.target) == ("full disk", "storage"))
        return self.allow(
            "full folder", any(each.fault.at < ended and began < each.ended + _NOTICING_SECONDS for each in spells)
        )

    def lost_catalog(self, began: float, ended: float) -> bool:
        """Whether such a call may have been told that the catalog is lost."""
        return self.allow("lost catalog", self._is_catalog_lost(began, ended))

    def seconds(self) -> Counter[str]:
        """How long the run was, and in how many of its seconds each excuse would let a restore raise."""
        seconds = Counter[str]()
        for at in range(round(self._first), round(self._last)):
            is_in_trouble = self._is_in_trouble(began := at - _TIMEOUT_SECONDS, at)
            is_disturbed = is_in_trouble and self._was_held_up(began, at)
            seconds["run"] += 1
            seconds["outage"] += is_disturbed
            seconds[_LONG_WAIT] += is_in_trouble and self._was_disturbed(began, at)
            seconds["overloaded machine"] += is_in_trouble and not is_disturbed and self.is_overloaded(at)
            seconds["lost catalog"] += self._is_catalog_lost(at, at)
        return seconds

    def _is_in_trouble(self, began: float, ended: float) -> bool:
        return any(each.began < ended and began < each.ended for each in self._troubles)

    def _was_disturbed(self, began: float, ended: float) -> bool:
        suspects, damage = self._suspects(began, ended)
        return _stop_a_patient_call([each for each in suspects if each.is_felt_at(ended)], damage, ended)

    def _was_held_up(self, began: float, ended: float) -> bool:
        """Whether faults are still felt as the call ends, and never left it alone for long in its last timeout."""
        if not self._was_disturbed(began, ended):
            return False
        suspects, damage = self._suspects(began, ended)
        first = max(began, ended - _TIMEOUT_SECONDS)
        moments = (ended - n * _TICK_SECONDS for n in range(int((ended - first) / _TICK_SECONDS), -1, -1))
        held_up = [
            at
            for at in moments
            if _stop_a_patient_call([each for each in suspects if each.holds_up_at(at)], damage, at)
        ]
        return bool(held_up) and all(b - a <= _CLEAR_SECONDS for a, b in pairwise([first, *held_up, ended]))

    def _suspects(self, began: float, ended: float) -> tuple[list[_Spell], list[_Spell]]:
        """The faults that a patient call may have felt, and the damage that may not have been mended."""
        since = min(each.began for each in self._troubles if began < each.ended)
        spells = [each for each in self._spells if each.fault.at < ended]
        felt = (each for each in spells if ended - _TIMEOUT_SECONDS < each.healed)
        felt = (each for each in felt if not self._strikes_only_a_standby(each.fault, ended))
        return list(felt), [each for each in spells if each.fault.kind in _DAMAGE and since <= each.fault.at]

    def _strikes_only_a_standby(self, fault: record.Fault, until: float) -> bool:
        return bool(fault.victims) and not self._without_standbys(fault, until).victims

    def _without_standbys(self, fault: record.Fault, until: float) -> record.Fault:
        """A coordinator is known to stand by only if another led from before the fault until after the call."""
        terms = [each for each in self._terms if each.began < until + _LOGGING_SECONDS and fault.at < each.ended]
        if len(terms) != 1 or fault.at < terms[0].began or terms[0].ended < until + _LOGGING_SECONDS:
            return fault
        victims, others = (
            tuple(each for each in side if each == terms[0].leader or not each.startswith("coordinator"))
            for side in (fault.victims, fault.others)
        )
        return replace(fault, victims=victims, others=others)

    def _lacks_a_rank(self, launch: Launch, at: float) -> bool:
        """A rank that was killed, or has exited with an error of its own, stays away however well the store is."""
        is_killed = any(self.may_be_killed(launch, host, at) for host in set(launch.hosts))
        return is_killed or self._first_exits.get(launch.number, inf) < at

    def may_be_killed(self, launch: Launch, host: str, at: float) -> bool:
        """Whether a fault may have killed one of the launch's workers on that host."""
        kills = (each for each in self._spells if each.fault.kind.startswith("kill") and each.fault.at < at)
        kills = (each for each in kills if launch.at - _LAUNCHING_SECONDS < each.ended)
        return any(host in each.fault.victims and "agent" not in each.fault.target for each in kills)

    def is_cut_off(self, host: str, began: float, ended: float) -> bool:
        """Whether it is certain that no leader has heard from that host in all this time."""
        leaders = {each.leader for each in self._terms}
        lasting = (each for each in self._spells if each.fault.at + _LOGGING_SECONDS < began)
        for fault in (each.fault for each in lasting if ended + _LOGGING_SECONDS < each.ended):
            beyond = fault.others if host in fault.victims else fault.victims if host in fault.others else ()
            if (fault.kind, fault.target) in (("pause", host), ("outage", "network")):
                return True
            if fault.kind == "partition" and leaders and leaders <= set(beyond):
                return True
        return False

    def may_be_slow(self, began: float, ended: float) -> bool:
        return self.is_overloaded(ended) or any(each.fault.at < ended and began < each.healed for each in self._spells)

    def is_overloaded(self, at: float) -> bool:
        return sum(at - _HEALING_SECONDS < each < at for each in self._starved) >= _STARVED_SECONDS_MIN

    def _is_catalog_lost(self, began: float, ended: float) -> bool:
        losses = (each for each in self._spells if each.fault.kind in CATALOG_FAULTS)
        return any(each.fault.at < ended and began < each.ended + _RETURN_SECONDS for each in losses) and any(
            each.lost_catalog < ended and began < each.ended for each in self._troubles
        )


def _stop_a_patient_call(spells: Sequence[_Spell], damage: Sequence[_Spell], at: float) -> bool:
    if not all(each.spares_all_but_nodes for each in spells):
        return True
    domains = {domain for each in (*spells, *damage) if each.fault.at < at for domain in each.domains}
    return len(domains) > 1 and any(each.fault.kind not in _ROT for each in spells)


def _domains_among(names: Sequence[str]) -> set[str]:
    return {each for each in names if each.startswith(("node", "domain"))}


def _find_terms(history: Sequence[Entry]) -> list[_Term]:
    terms = list[_Term]()
    for event in history:
        match event:
            case record.Leading(leads=True):
                terms.append(_Term(event.name, event.at))
                continue
            case record.Leading():
                deposed: Sequence[str] = [event.name]
            case record.Fault() if event.kind.startswith("kill") or event.kind in CATALOG_FAULTS:
                deposed = event.victims
            case _:
                continue
        for term in (each for each in terms if each.leader in deposed):
            term.ended = min(term.ended, event.at)
    return terms


def _find_exits(history: Sequence[Entry]) -> dict[int, float]:
    """For each launch, when a rank first died or left after an error."""
    exits, have_failed = dict[int, float](), set[tuple[int, int]]()
    for event in (each for each in history if isinstance(each, record.OfRank)):
        if isinstance(event, record.Raised | record.Refused):
            have_failed.add((event.launch, event.rank))
        has_given_up = isinstance(event, record.Left) and (event.launch, event.rank) in have_failed
        if has_given_up or isinstance(event, record.HostLost | record.Gone):
            exits.setdefault(event.launch, event.at)
    return exits


def _find_spells(history: Sequence[Entry]) -> list[_Spell]:
    spells, in_force = list[_Spell](), list[_Spell]()
    for event in history:
        match event:
            case record.Fault() if event.kind not in ("signals", "sick local disk"):  # those excuse nothing
                spells.append(_Spell(event))
                in_force.append(spells[-1])
                continue
            case record.Lifted() if event.kind not in CATALOG_FAULTS:
                over = [each for each in in_force if (each.fault.kind, each.fault.target) == (event.kind, event.target)]
                del over[1:]
            case record.Recovered():
                over = [each for each in in_force if each.fault.kind in CATALOG_FAULTS]
            case _:
                continue
        for spell in over:
            spell.ended = event.at
            in_force.remove(spell)
    return spells


def _find_troubles(history: Sequence[Entry]) -> list[_Trouble]:
    troubles, in_force = list[_Trouble](), 0
    saves_since = set[tuple[int, int, int]]()
    for event in history:
        match event:
            case record.Fault():
                if not troubles or troubles[-1].ended < inf:
                    troubles.append(_Trouble(event.at))
                if event.kind in CATALOG_FAULTS:
                    troubles[-1].lost_catalog = min(troubles[-1].lost_catalog, event.at)
                in_force, saves_since = in_force + 1, set()
            case record.Lifted():
                in_force -= 1
            case record.Saving() if not in_force:  # a save commits only after all its ranks have called
                saves_since.add((event.launch, event.step, event.rollbacks))
            case record.Decided(status="committed") if (event.launch, event.step, event.rollbacks) in saves_since:
                if troubles:
                    troubles[-1].ended = min(troubles[-1].ended, event.at)
    return troubles
