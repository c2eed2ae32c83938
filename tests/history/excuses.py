"""Says when a fault may explain an error, and counts how often the checker lets something pass. Pure.

An excuse that outlasts its cause blinds the checker for the rest of the run. So trouble begins with a fault, and ends
as soon as all faults are lifted and a save that began after that has committed.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from math import inf

from history import record
from history.record import Entry

CATALOG_FAULTS = ("empty catalog", "old catalog")
NO_WITNESSES = "needs a record copy on witnesses"
_NODES_PAUSED_SECONDS = 20.0
"""An outage of anything else begins with a pause of most nodes, of up to 11 s. The leader must then hear them again."""
_RETURN_SECONDS = 10.0
"""After any other fault, a server may have to start, and the leader must hear the nodes again."""


@dataclass
class _Trouble:
    began: float
    lost_catalog: float = inf
    ended: float = inf


@dataclass
class _Spell:
    """The time for which a fault, other than an outage, may keep one of its victims away."""

    kind: str
    victim: str
    began: float
    ended: float


class Excuses:
    def __init__(self, history: Sequence[Entry]) -> None:
        self.used = Counter[str]()
        self._troubles = _find_troubles(history)
        faults = (each for each in history if isinstance(each, record.Fault | record.Lifted))
        edges = [each for each in faults if each.kind == "outage"]  # they never overlap, so they begin and end in turn
        ends = [*(each.at for each in edges[1::2]), inf]
        self._without_nodes = [
            (each.at, end if each.target.endswith("nodes") else min(end, each.at + _NODES_PAUSED_SECONDS))
            for each, end in zip(edges[::2], ends, strict=False)
        ]
        self._spells = _find_spells(history)
        self._first: float = history[0].at if history else 0
        self._last: float = history[-1].at if history else 0

    def allow(self, name: str, holds: bool) -> bool:
        """Ask this only about what would be a violation without the excuse. It counts the use, and returns `holds`."""
        self.used[name] += holds
        return holds

    def outage(self, began: float, ended: float) -> bool:
        """Whether a call that lasted from `began` to `ended` may have got no answer."""
        return self.allow("outage", any(each.began < ended and began < each.ended for each in self._troubles))

    def too_few_witnesses(self, text: str, began: float, ended: float) -> bool:
        """Whether such a call was refused for lack of witnesses while most nodes may have been out of reach."""
        spells = [each for each in self._spells if each.began < ended and began < each.ended]
        of_nodes = [each for each in spells if each.victim.startswith(("node", "domain"))]
        are_away = (
            any(a < ended and began < b for a, b in self._without_nodes)
            or any(each.victim.startswith("coordinator") and each.kind in ("partition", "pause") for each in spells)
            or any(a.victim != b.victim and a.began <= b.began < a.ended for a in of_nodes for b in of_nodes)
        )
        return self.allow("rewind with too few witnesses", NO_WITNESSES in text and are_away)

    def lost_catalog(self, began: float, ended: float) -> bool:
        """Whether such a call may have been told that the catalog is lost."""
        holds = any(each.lost_catalog < ended and began < each.ended for each in self._troubles)
        return self.allow("lost catalog", holds)

    def seconds(self) -> Counter[str]:
        """How long the run was, and for how much of it each of these two excuses held."""
        seconds = Counter({"run": round(self._last - self._first)})
        ends = [(each, min(each.ended, self._last)) for each in self._troubles]
        seconds["outage"] = round(sum(end - each.began for each, end in ends))
        seconds["lost catalog"] = round(sum(max(end - each.lost_catalog, 0) for each, end in ends))
        return seconds


def _find_spells(history: Sequence[Entry]) -> list[_Spell]:
    spells, in_force = list[_Spell](), list[record.Fault]()
    for event in history:
        if isinstance(event, record.Fault) and event.kind != "outage":
            in_force.append(event)
        elif isinstance(event, record.Lifted):
            for fault in [each for each in in_force if (each.kind, each.target) == (event.kind, event.target)][:1]:
                in_force.remove(fault)
                spells += [_Spell(fault.kind, each, fault.at, event.at + _RETURN_SECONDS) for each in fault.victims]
    return spells + [_Spell(fault.kind, each, fault.at, inf) for fault in in_force for each in fault.victims]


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
