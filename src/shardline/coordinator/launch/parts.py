"""The parts of one save, and which agents hold them.

A snapshot that goes well needs only a few sets, into which a group's news goes at one stroke. So the news is sorted
into a `Part` for each host only once a rule looks at one, as in a commit or when a host is in trouble.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, KeysView, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from shardline.protocol.coordinator_api import Fingerprints, Tally, UploadGrant, UploadResult
from shardline.protocol.summaries import AlikeSaves

_UNSORTED_PER_PART = 8
"""Hosts may repeat themselves for as long as a snapshot is kept."""


class PartHolder(NamedTuple):
    agent: int
    is_mirror: bool
    mirrored_rank: int = 0
    """The first of the part's. With uneven racks an agent has several mirrors, and each can fail by itself."""


@dataclass(slots=True)
class Part:
    """What the ranks of one host have staged."""

    ranks: list[int]
    holders: set[PartHolder] = field(default_factory=set)
    reports: dict[PartHolder, UploadResult] = field(default_factory=dict)
    """Each holder's last. A partner keeps repeating that of an earlier upload, which must not hide the owner's."""
    sealed_for: dict[PartHolder, bytes] = field(default_factory=dict)
    seals: dict[PartHolder, int] = field(default_factory=dict)
    lacks_files: bool = False
    """Whether its own host has last said that it is not in the memory folder."""

    @property
    def owners(self) -> list[int]:
        """The agents of the part's own host. There are several if one has replaced another."""
        return [each.agent for each in self.holders if not each.is_mirror]

    def report_of(self, upload: UploadGrant | None) -> UploadResult | None:
        for report in self.reports.values():
            if report.upload == upload:
                return report
        return None


class Parts(Mapping[bytes, Part]):
    """By the digest of the host's layout, which names a part whichever agent holds it."""

    def __init__(self) -> None:
        self.ranks: dict[bytes, list[int]] = {}
        self.by_rank: dict[int, bytes] = {}
        self.fingerprints: dict[bytes, Fingerprints | Tally | None] = {}
        self.failed_partners = defaultdict[bytes, dict[int, list[str]]](dict)
        """By part and agent, the addresses to which that could not mirror it."""
        self.agents: set[int] = set()
        self.partners: set[int] = set()
        """The agents that hold any part, and those that hold a mirror."""
        self.unowned: set[bytes] = set()
        self.unmirrored: set[bytes] = set()
        """The parts that have no holder on their own host, and those that have none on another."""
        self.mirrored_for: set[bytes] = set()
        """Each `sealed_for` that a mirror has had."""
        self._owned: set[tuple[bytes, int]] = set()
        self._in_order: list[bytes] = []
        self._plan_digest = b""
        self._unsorted: list[AlikeSaves] = []
        self._sorted: dict[bytes, Part] = {}
        self._held_by = defaultdict[int, set[bytes]](set)
        self._unreported: tuple[UploadGrant, dict[bytes, Part]] | None = None
        """The last answer of `unreported`, which `_sort` keeps up to date."""

    def __getitem__(self, digest: bytes) -> Part:
        if self._unsorted:
            self._sort()
        return self._sorted[digest]

    def __iter__(self) -> Iterator[bytes]:
        return iter(self.ranks)

    def __len__(self) -> int:
        return len(self.ranks)

    def keys(self) -> KeysView[bytes]:
        return self.ranks.keys()

    def add(self, told: AlikeSaves) -> bool:
        """Return whether any part is new."""
        save, known = told.save, self.ranks
        rows = zip(told.layout_digests, told.ranks, strict=True)
        is_new = not all(map(known.__contains__, told.layout_digests)) and self._enter(
            {digest: ranks for digest, ranks in rows if digest not in known}
        )
        (self.unmirrored if save.is_mirror else self.unowned).difference_update(told.layout_digests)
        self.fingerprints.update(zip(told.layout_digests, told.fingerprints, strict=True))
        self.agents.update(told.agents)
        if save.is_mirror:
            self.partners.update(told.agents)
            self.mirrored_for.add(save.sealed_for)
        else:
            self._owned.update(zip(told.layout_digests, told.agents, strict=True))
        for digest, agent in zip(told.layout_digests, told.agents, strict=True) if save.failed_partners else ():
            self.failed_partners[digest][agent] = save.failed_partners
        self._unsorted.append(told)
        if len(self._unsorted) > _UNSORTED_PER_PART * len(known):
            self._sort()
        return is_new

    def in_order(self) -> list[bytes]:
        self._in_order = self._in_order or list(dict.fromkeys(map(self.by_rank.__getitem__, sorted(self.by_rank))))
        return self._in_order

    def plan_digest(self) -> bytes:
        self._plan_digest = self._plan_digest or hashlib.blake2b(b"".join(self.in_order()), digest_size=16).digest()
        return self._plan_digest

    def only_owners(self) -> dict[bytes, int]:
        """Each part's own agent, or nothing if some part has several."""
        return owners if len(owners := dict(self._owned)) == len(self._owned) else {}

    def held_by(self, agents: Iterable[int]) -> set[bytes]:
        """Some may have been replaced since."""
        if agents := list(agents):
            self._sort()
        return set().union(*(self._held_by.get(each, ()) for each in agents))

    def unreported(self, upload: UploadGrant) -> dict[bytes, Part]:
        self._sort()
        if not (self._unreported and self._unreported[0] == upload):
            self._unreported = upload, {each: part for each, part in self.items() if not part.report_of(upload)}
        return self._unreported[1]

    def forget_tallied_reports(self) -> None:
        """Their parts count as not uploaded until their holders have sent the fingerprints."""
        for part in self.values():
            part.reports = {holder: report for holder, report in part.reports.items() if not report.tally}
        self._unreported = None

    def _enter(self, new: dict[bytes, list[int]]) -> bool:
        """A restarted agent finds its workers one by one, so a part replaces any that has only some of its ranks."""
        by_rank = {rank: digest for digest, ranks in new.items() for rank in ranks}
        others = set(map(self.by_rank.__getitem__, self.by_rank.keys() & by_rank.keys()))
        if len(new) > 1 and (others or len(by_rank) < sum(map(len, new.values()))):
            return sum(self._enter({digest: ranks}) for digest, ranks in new.items()) > 0
        if not all(set(self.ranks[other]) < by_rank.keys() for other in others):
            return False
        for other in others:
            del self.ranks[other]
            self._sorted.pop(other, None)
        for lacking in self.unowned, self.unmirrored:
            lacking.difference_update(others)
            lacking.update(new)
        self.ranks.update(new)
        self.by_rank.update(by_rank)
        self._in_order, self._plan_digest, self._unreported = [], b"", None
        return True

    def _sort(self) -> None:
        unsorted, self._unsorted = self._unsorted, []
        for told in unsorted:
            save = told.save
            columns = told.layout_digests, told.agents, told.ranks, told.seals, told.reports
            for digest, agent, ranks, seal, report in zip(*columns, strict=True):
                if not (part := self._sorted.get(digest)):
                    if digest not in self.ranks:
                        continue
                    self._sorted[digest] = part = Part(self.ranks[digest])
                part.holders.add(holder := holder_of(agent, ranks, save.is_mirror))
                self._held_by[agent].add(digest)
                part.sealed_for[holder], part.seals[holder] = save.sealed_for, seal
                if save.sealed_for and not save.is_mirror:
                    part.lacks_files = save.lacks_files
                if report:
                    part.reports[holder] = report
                    if self._unreported and self._unreported[0] == report.upload:
                        self._unreported[1].pop(digest, None)
                    else:  # it may have taken the place of one that counted
                        self._unreported = None


def holder_of(agent: int, ranks: list[int], is_mirror: bool) -> PartHolder:
    return PartHolder(agent, is_mirror, ranks[0] if is_mirror else 0)
