"""Where the fragments of one save go, on stores with several disks in a server. It only counts: no disks, no clock.

    python benchmarks/domains.py

Prints a line of JSON for each layout. `stored` is over the save's size, and `fullest` is that disk over the mean.
`fatal_pairs` is the share of all pairs of disks whose loss together would lose the save.
"""

import json
import math
from collections import Counter
from itertools import combinations

import typer

from shardline.storage.placement import choose_stripe, first_with_room, placement_order, stripe_width

LAYOUTS = {
    "64x1": [1] * 64,
    "64x8": [8] * 64,
    "6x4": [4] * 6,
    "3x8": [8] * 3,
    "2x8": [8] * 2,
    "5x4 and 3": [4] * 5 + [3],
    "5x8 and 1": [8] * 5 + [1],
    "2x8 and 1": [8, 8, 1],
    "8x12, 8x8 and 8x4": [12] * 8 + [8] * 8 + [4] * 8,
}


def count(sizes: list[int], segments: int) -> dict[str, object]:
    domains = {f"{server}/{disk}": str(server) for server, size in enumerate(sizes) for disk in range(size)}
    k, m, per_domain = code = choose_stripe(stripe_width(tuple(sizes), len(domains)), sizes)
    orders = (placement_order(domains, {}, code, "", number) for number in range(segments))
    stripes = [first_with_room(order, domains, per_domain)[: k + m] for order in orders]
    load = Counter(node for stripe in stripes for node in stripe)
    pairs = {pair for stripe in stripes for pair in combinations(sorted(stripe), 2)} if m == 1 else set()
    return {
        "code": f"{k}+{m}",
        "stored": round((k + m) / k, 2),
        "fullest": round(max(load.values()) * len(domains) / load.total(), 3),
        "tolerates": m // max(max(Counter(map(domains.get, stripe)).values()) for stripe in stripes),
        "fatal_pairs": round(len(pairs) / math.comb(len(domains), 2), 2),
    }


def main(segments: int = 4096) -> None:
    for name, sizes in LAYOUTS.items():
        print(json.dumps({"layout": name} | count(sizes, segments)))


if __name__ == "__main__":
    typer.run(main)
