"""Two plain values have one digest just if they are equal."""

import pickle
from argparse import Namespace
from collections import Counter, OrderedDict, defaultdict, deque
from itertools import combinations
from typing import Any

import numpy as np
import torch

from shardline.format.values import pack_value
from shardline.state.comparing import digest_of_packed
from shardline.torch.comparing import to_compare
from shardline.torch.values import to_plain

AB, BA = {"a": 1, "b": 2}, {"b": 2, "a": 1}
CLASSES: list[list[Any]] = [
    [AB, BA, Counter(BA), defaultdict(int, BA)],
    [{"a": 2, "b": 1}],
    [OrderedDict(x=AB, y=0), OrderedDict(x=BA, y=0)],
    [OrderedDict(y=0, x=AB)],
    [Namespace(**AB), Namespace(**BA)],
    [[(AB,)], [(BA,)]],
    [deque([AB], 3), deque([BA])],
    [{"dict": AB, 1: None}, {1.0: None, "dict": BA}],
    [{1, 10}, frozenset({10.0, True})],
    [1, 1.0, True, np.int64(1), np.float32(1)],
    [0, -0.0],
    [0.5, np.float64(0.5)],
    [b"1", bytearray(b"1")],
    *([each] for each in ("1", None, [1, 2], [2, 1], (1, 2), 2**70, 2**70 + 1, float("inf"), float("nan"))),
    *([each] for each in (np.zeros(2), np.ones(2), np.ones((1, 2)))),
]


def test_only_equal_values_share_a_digest() -> None:
    digests = [{digest_of_packed(pack_value(each)) for each in values} for values in CLASSES]
    assert list(map(len, digests)) == [1] * len(CLASSES)
    assert all(left != right for left, right in combinations(digests, 2))


def test_tensors_and_pickles_are_compared_by_what_they_hold() -> None:
    def digest(value: Any) -> bytes:
        return digest_of_packed(pack_value(to_compare(to_plain("", value))))

    rows = torch.arange(6).view(2, 3)
    first, alike, other = {"a": rows, "b": 1}, {"b": 1, "a": rows.T.contiguous().T}, {"a": -rows, "b": 1}
    assert digest(first) == digest(alike) != digest(other)
    assert digest([pickle.dumps(first)]) == digest([pickle.dumps(alike, 2)]) != digest([pickle.dumps(other)])
    unread = [pickle.dumps(range(1)), pickle.dumps(range(2)), b"\x80\x04?.", {pickle.dumps(AB)}, {pickle.dumps(AB): 1}]
    assert len({*map(digest, unread), digest((np.ones(2), np.ones(2)))}) == 6


def test_a_pickle_that_would_take_far_more_memory_stays_closed() -> None:
    assert to_compare(data := pickle.dumps(torch.zeros(1).expand(1 << 27))) is data
