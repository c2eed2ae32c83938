"""Rebuilds NumPy's random generators from a pickle.

A pickle never gets their classes, since one that is made without its constructor has null pointers in it.
"""

import pickle
from collections.abc import Callable
from typing import Any

import numpy as np

_BIT_GENERATORS = {
    "MT19937": "_mt19937",
    "PCG64": "_pcg64",
    "PCG64DXSM": "_pcg64",
    "Philox": "_philox",
    "SFC64": "_sfc64",
}
_MT_WORDS, _PHILOX_WORDS = 624, 4


def _bit_generator(kind: Any = "MT19937", *_: object) -> Any:
    """NumPy 1 pickles the kind's name, and NumPy 2 its class or a bit generator. A class is its name here."""
    if isinstance(kind, np.random.BitGenerator):
        return kind
    if kind not in _BIT_GENERATORS:
        raise pickle.UnpicklingError("it has an unknown kind of random generator")
    return getattr(np.random, kind)(0)


def _seed_sequence(_: object, __: object, state: object) -> np.random.SeedSequence:
    if state is not None:
        raise pickle.UnpicklingError("it has a seed sequence of an unknown form")
    return np.random.SeedSequence(0)


NUMPY_GENERATORS: dict[tuple[str, str], Callable[..., object] | str] = {
    ("numpy.random._pickle", "__bit_generator_ctor"): _bit_generator,
    ("numpy.random._pickle", "__generator_ctor"): lambda *kind: np.random.Generator(_bit_generator(*kind)),
    ("numpy.random._pickle", "__randomstate_ctor"): lambda *kind: np.random.RandomState(_bit_generator(*kind)),
    ("numpy.random.bit_generator", "__pyx_unpickle_SeedSequence"): _seed_sequence,
    ("numpy.random.bit_generator", "SeedSequence"): "SeedSequence",
    **{(f"numpy.random.{module}", name): name for name, module in _BIT_GENERATORS.items()},
}
"""By module and name, what a pickle gets in the place of what it asks for."""


def require_sound_generator(built: object) -> None:
    """NumPy takes any position in a generator's buffer, and would then read memory outside it."""
    state: Any
    if isinstance(built, np.random.RandomState):
        state = built.get_state(legacy=False)
    elif isinstance(built, np.random.Generator | np.random.BitGenerator):
        state = getattr(built, "bit_generator", built).state  # type: ignore[union-attr]
    else:
        return
    if not (0 <= state["state"].get("pos", 0) <= _MT_WORDS and 0 <= state.get("buffer_pos", 0) <= _PHILOX_WORDS):
        raise pickle.UnpicklingError("it has a random generator at an impossible position")
