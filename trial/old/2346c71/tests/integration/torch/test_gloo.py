"""Two threads in one gloo group can corrupt the heap, and so make any test of several ranks fail now and then."""

from typing import Any

import torch
import torch.distributed as dist
from harness import Cluster
from torch_ranks import on_ranks


def _threads_of_groups(_: str) -> list[int]:
    groups: list[Any] = [dist.group.WORLD, dist.new_group([0, 1])]
    return [group._get_backend(torch.device("cpu")).options._threads for group in groups]


def test_the_groups_of_the_tests_have_one_thread(healthy: Cluster) -> None:
    assert on_ranks(healthy, 2, _threads_of_groups) == [[1, 1]] * 2
