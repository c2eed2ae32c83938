"""The limit on what the leader plans counts all hosts together."""

import numpy as np
import pytest

from shardline.errors import InvalidInputError
from shardline.plan import rows
from shardline.plan.boxes import Tensor
from shardline.plan.layout import Holdings, Layout
from shardline.plan.save import plan_save

HOSTS, BOXES = 24, 1000


def layout_of(host: int, items: np.ndarray, names: int = 0) -> Layout:
    zero, lo = np.zeros(BOXES, np.int64), items[:, None]
    empty = [Tensor(f"{host}.{number}", "uint8", (0,)) for number in range(names)]
    boxes = Holdings(zero, lo, lo + 1, zero + 1, zero + host, zero, zero + 1, zero)
    return Layout([Tensor("w", "uint8", (HOSTS * BOXES,)), *empty], boxes)


def test_hosts_that_are_each_within_the_limit_are_refused_together(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(rows, "PLAN_BYTES_MAX", 4 * 64 * BOXES, raising=False)
    hosts = (layout_of(host, np.arange(BOXES) * HOSTS + host) for host in range(HOSTS))
    with pytest.raises(InvalidInputError, match="too many pieces"):
        plan_save(hosts, joins=True)
    assert len(list(hosts)) >= HOSTS - 5
    with pytest.raises(InvalidInputError, match="too many pieces"):
        plan_save((layout_of(host, np.arange(BOXES) + BOXES * host, 500) for host in range(HOSTS)), joins=True)
    assert plan_save((layout_of(host, np.arange(BOXES) + BOXES * host) for host in range(HOSTS)), joins=True)
