"""The shares of a broadcast cover every item once, and a batch shows damage."""

import math
import random
from collections import Counter
from types import SimpleNamespace

import pytest
import torch

from shardline.torch.broadcast.ring import Ring, _Batch
from shardline.torch.broadcast.shares import GRAIN_BYTES, Shares


@pytest.mark.parametrize("seed", range(50))
def test_each_item_is_in_one_share_and_hosts_get_equally_much(seed):
    draw = random.Random(seed)
    shapes = [[draw.choice([1, 3, 257]) for _ in range(draw.randrange(4))] for _ in range(draw.randint(1, 20))]
    hosts = [draw.randrange(4) for _ in range(draw.randint(2, 12))]
    shares = Shares([(shape, draw.choice([1, 2, 4, 8, 16])) for shape in shapes], hosts)
    covered, fetched = [0] * len(shapes), Counter()
    for host, stretch in zip(hosts, shares.stretches, strict=True):
        fetched[host] += len(stretch)
        for box, start, stop, _ in shares.items_in(stretch):
            assert start == covered[box]
            covered[box] = stop
    assert covered == list(map(math.prod, shapes))
    assert all(abs(fetched[host] - shares.size / len(fetched)) <= GRAIN_BYTES * hosts.count(host) for host in hosts)


DAMAGES = {
    "none": lambda message: None,
    "a bit": lambda message: message[7:8].bitwise_xor_(1 << 20),
    "every sign": lambda message: message[:400].bitwise_xor_(-(1 << 63)),
    "a swap": lambda message: message[:2].copy_(message[:2].flip(0)),
    "zeros": lambda message: message.zero_(),
}


@pytest.mark.parametrize(("damage", "start"), [*((each, 0) for each in DAMAGES), ("none", 3200)])
def test_only_the_batch_that_was_sent_passes(damage, start):
    def batch_of(tensor, first):
        wanted = SimpleNamespace(views=lambda start, stop: [tensor[start:stop].view(torch.uint8)])
        ring = Ring((0, 1), [wanted], Shares([((800,), 8)], [0, 1]))
        return _Batch(buffer, ring, range(first, first + 3200), label=5)

    buffer, right, found = torch.zeros(1000, dtype=torch.int64), torch.arange(800), torch.zeros(800, dtype=torch.int64)
    batch_of(right, 0).pack()
    DAMAGES[damage](buffer)
    batch_of(found, start).unpack(is_damaged := torch.tensor(False))
    assert bool(is_damaged) != torch.equal(found[:400], right[:400]) == ((damage, start) == ("none", 0))
