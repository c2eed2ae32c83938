import itertools
import random
from typing import Any

import ml_dtypes
import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from shardline import VersionError
from shardline.format.manifest import Index, Manifest, Root, pack_manifest, unpack_manifest
from shardline.format.segments import Segment, check, decode, encode, salvage, spans_of
from shardline.format.values import pack_value, unpack_value
from shardline.limits import BLOCK_BYTES
from shardline.storage.placement import choose_code


def coded(size: int, k: int, m: int) -> tuple[Segment, bytes, list[memoryview]]:
    segment, data = Segment(random.getrandbits(63), size, k, m), random.randbytes(size)
    fragments = [memoryview(bytearray(segment.fragment_size)) for _ in range(segment.width)]
    encode(segment, spans_of(data), fragments)
    return segment, data, fragments


@given(st.integers(1, 5 * BLOCK_BYTES), st.integers(1, 8), st.integers(1, 2), st.data())
def test_any_k_fragments_give_any_run_of_blocks(size: int, k: int, m: int, choice: st.DataObject) -> None:
    segment, data, fragments = coded(size, k, m)
    blocks = segment.blocks[choice.draw(st.sampled_from(segment.blocks)) :]
    for indexes in itertools.combinations(range(k + m), k):
        records = {index: fragments[index][segment.record_offset(blocks.start) :] for index in indexes}
        out = bytearray(segment.plain_size(blocks))
        assert decode(segment, blocks, records, memoryview(out)).intact.all()
        assert out == data[blocks.start * BLOCK_BYTES :]


@given(st.integers(0, 5), st.data())
def test_any_flipped_bit_is_found_and_read_around(index: int, choice: st.DataObject) -> None:
    segment, data, fragments = coded(2 * BLOCK_BYTES + 77, 4, 2)
    fragments[index][choice.draw(st.integers(0, segment.fragment_size - 1))] ^= 1 << choice.draw(st.integers(0, 7))
    out = memoryview(bytearray(segment.size))

    assert not check(segment, index, segment.blocks, fragments[index]).all()
    with_damage = {each % 6: fragments[each % 6] for each in range(index, index + 4)}
    assert not decode(segment, segment.blocks, with_damage, out).intact.all() or out == data
    assert salvage(segment, segment.blocks, dict(enumerate(fragments)), out).intact.all()
    assert out == data


def test_damage_in_every_fragment_is_survived_if_no_block_has_too_much() -> None:
    segment, data, fragments = coded(6 * BLOCK_BYTES, 4, 2)
    for index, fragment in enumerate(fragments):
        fragment[segment.record_offset(index)] ^= 1
    out = memoryview(bytearray(segment.size))
    assert salvage(segment, segment.blocks, dict(enumerate(fragments)), out).intact.all()
    assert out == data


def test_intact_bytes_in_the_wrong_place_fail_their_checksums() -> None:
    segment, _, fragments = coded(2 * BLOCK_BYTES, 4, 2)
    first_records = {index: fragments[index][: segment.record_offset(1)] for index in range(4)}
    other_save = msgspec.structs.replace(segment, id=segment.id ^ 1)
    out = memoryview(bytearray(BLOCK_BYTES))

    assert decode(segment, range(1), first_records, out).intact.all()
    assert not decode(segment, range(1, 2), first_records, out).intact.any()
    assert not decode(other_save, range(1), first_records, out).intact.any()
    assert not decode(segment, range(1), first_records | {0: first_records[1], 1: first_records[0]}, out).intact.any()
    assert not check(segment, 1, segment.blocks, fragments[0]).any()


@pytest.mark.parametrize(
    ("total", "usable", "code"),
    [
        (2, 2, (1, 1)),
        (4, 4, (3, 1)),
        (6, 6, (4, 2)),
        (6, 5, (4, 2)),
        (6, 3, (2, 2)),
        (10, 10, (8, 2)),
        (64, 60, (8, 2)),
    ],
)
def test_the_code_fits_the_nodes(total: int, usable: int, code: tuple[int, int]) -> None:
    assert choose_code(total, usable) == code


scalars = st.none() | st.booleans() | st.integers() | st.floats(allow_nan=False) | st.text() | st.binary()
values = st.recursive(
    scalars,
    lambda inner: st.lists(inner) | st.lists(inner).map(tuple) | st.dictionaries(scalars | st.tuples(scalars), inner),
)


@given(values)
def test_plain_values_keep_their_types(value: Any) -> None:
    assert repr(unpack_value(pack_value(value))) == repr(value)


@pytest.mark.parametrize(
    "value",
    [
        random.getstate(),
        np.random.default_rng(1).bit_generator.state,
        np.random.RandomState(1).get_state(),
        np.float32(0.1),
        np.arange(6).astype(ml_dtypes.bfloat16).reshape(2, 3).T,
        np.zeros((0, 2), "i1,>f4"),
        [{1, 2}, 1j, float("nan"), bytearray(b"x"), ["int", "0x1"]],
    ],
    ids=lambda value: type(value).__name__,
)
def test_generator_states_and_other_odd_values_come_back(value: Any) -> None:
    restored = unpack_value(pack_value(value))
    assert repr(restored) == repr(value)
    assert pack_value(restored) == pack_value(value)


def test_a_manifest_of_another_version_is_refused() -> None:
    packed = pack_manifest(Manifest([], Index(Root(1, [], [], []), [])))
    with pytest.raises(VersionError, match="format 2"):
        unpack_manifest(b"\x02" + packed[1:])
