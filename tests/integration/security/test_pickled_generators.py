"""A dataset's state often has a random generator in it."""

import pickle
import random
from typing import Any

import numpy as np
import pytest
import torch

from integration.security.test_forged_arrays import Call
from shardline.torch.dcp.unpickling import load_state


@pytest.mark.parametrize("kind", ["MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"])
@pytest.mark.parametrize("wrapper", [np.random.Generator, np.random.RandomState])
def test_numpys_generators_go_on_where_they_were(kind: str, wrapper: Any) -> None:
    (saved := wrapper(getattr(np.random, kind)(7))).standard_normal(3)
    found = load_state(pickle.dumps(saved))
    assert found.standard_normal(700).tolist() == saved.standard_normal(700).tolist()


def test_other_generators_go_on_where_they_were() -> None:
    saved = random.Random(7), torch.Generator().manual_seed(7), np.random.RandomState(7), np.random.default_rng(7)
    spawns = np.__version__ >= "2"  # Earlier pickles lack the seed for that.
    draws = [
        (a.random(), torch.rand(1, generator=b).item(), c.rand(), (d.spawn(1)[0] if spawns else d).random())
        for a, b, c, d in (load_state(pickle.dumps(saved)), saved)
    ]
    assert draws[0] == draws[1]


def test_a_generator_cannot_be_made_to_read_outside_its_buffer() -> None:
    twister, philox = np.random.MT19937(1).state, np.random.Philox(1).state
    far: Any = {**twister, "state": {**twister["state"], "pos": -(10**8)}}
    for made, state in [
        (np.random.MT19937(1), far),
        (np.random.RandomState(1), far),
        (np.random.Philox(1), {**philox, "buffer_pos": -(10**8)}),
    ]:
        with pytest.raises(pickle.UnpicklingError, match="position"):
            load_state(pickle.dumps(Call(*made.__reduce__()[:2], state)))


def test_a_generator_cannot_be_made_without_its_constructor() -> None:
    with pytest.raises((pickle.UnpicklingError, AttributeError, TypeError)):
        load_state(b"\x80\x02cnumpy.random._pcg64\nPCG64\n)\x81.")
