"""Which host keeps the mirror of each host's part. It follows from the racks alone, so anybody can work it out.

The hosts stand in a ring, rack after rack, and each sends its part half way round. That leaves its own rack, and gives
every host one mirror, unless one rack has more than half of the hosts. The others then share that rack's parts evenly.
"""

from collections import Counter
from collections.abc import Sequence

PARTNERS = 3
"""How many hosts a part may try, so that it gets past one or two that are sick."""
MIRRORS_MAX = 4
"""The most parts that a host is given for the sake of the racks. Each takes three shares of memory, and link time."""


def crowded_rack(racks: Sequence[str]) -> str:
    """Return the rack whose parts the other racks are too small to take, or "" if there is none."""
    for rack, size in Counter(filter(None, racks)).most_common(1):
        if size > MIRRORS_MAX * (len(racks) - size):
            return rack
    return ""


def choose_partners(racks: Sequence[str]) -> list[list[int]]:
    """For each host, return the hosts that it should try in turn. None of them is in its rack.

    `racks` has each host's, in the order of their ranks. A host whose rack is "" or crowded counts as a rack by itself.
    """
    crowded, by_rack = crowded_rack(racks), dict[str | int, list[int]]()
    for host, rack in enumerate(racks):
        by_rack.setdefault(host if rack in ("", crowded) else rack, []).append(host)
    ring, count = [host for hosts in by_rack.values() for host in hosts], len(racks)
    half_way = max([count // 2, *map(len, by_rack.values())])
    partners: list[list[int]] = [[] for _ in racks]
    end = 0
    for hosts in by_rack.values():
        end, outside = end + len(hosts), count - len(hosts)
        for at, host in enumerate(hosts):
            # Places are counted round the ring from the rack's end. Those of one host lie far apart, in other racks.
            first, stride = at + half_way - len(hosts), max(outside // PARTNERS, 1)
            places = ((first + turn * stride) % outside for turn in range(min(PARTNERS, outside)))
            partners[host] = [ring[(end + place) % count] for place in places]
    return partners
