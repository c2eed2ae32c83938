"""`describe`, and restores into a state whose names, dtypes or padding differ from the saved ones."""

import secrets
from collections.abc import Iterator
from typing import Any

import ml_dtypes
import numpy as np
import pytest
from harness import PATIENCE, Cluster, Job, in_background, outcome_of, split, tensor_of

from shardline import Checkpointer, InvalidInputError, NotFoundError, PerRank, Shard

WEIGHTS = np.random.default_rng(0).standard_normal((10, 6), np.float32)


@pytest.fixture
def saved(healthy: Cluster) -> Iterator[Job]:
    """Three ranks, about to restore what two have saved."""
    with healthy.launch(run := secrets.token_hex(8), 2) as job:

        def state_of(rank: int) -> Any:
            model = {"w": split(WEIGHTS, rank, 2), "count": np.array(300, np.int32)}
            return {"model": model, "ema": {"w": split(-WEIGHTS, rank, 2)}, "lr": 0.5, "rng": PerRank(rank)}

        assert job.save(7, state_of).status == "committed"
    with healthy.launch(run, 3) as job:
        yield job


def restored(job: Job, shape: tuple[int, ...], dtype: Any, **options: Any) -> Any:
    whole = np.full(shape, 9, dtype)
    shards = [split(whole, rank, 3) for rank in range(3)]
    job.each(lambda ckpt: ckpt.restore({"model": {"w": shards[ckpt.rank]}}, **options))
    return np.concatenate([each.data for each in shards])


def test_describe_gives_all_ranks_the_names_shapes_and_dtypes(saved: Job) -> None:
    for found in saved.each(Checkpointer.describe):
        assert found and (found.step, found.world_size, set(found.values)) == (7, 2, {"lr", "rng"})
        assert found.tensors == {
            "model.w": ((10, 6), np.float32),
            "ema.w": ((10, 6), np.float32),
            "model.count": ((), np.int32),
        }


def test_the_restore_after_describe_reads_that_step_even_if_it_has_been_retired(healthy: Cluster) -> None:
    with (
        healthy.launch("described-and-fitted", 2, keep_last=1) as writer,
        healthy.launch("described-and-fitted", 2, read_only=True) as reader,
    ):
        assert reader.each(Checkpointer.describe) == [None, None]
        writer.commit(1)
        assert reader.restore_tensor(tensor_of(1))[0] is None
        assert [found and found.step for found in reader.each(Checkpointer.describe)] == [1, 1]
        writer.commit(2)
        assert healthy.steps("described-and-fitted") == [2]
        step, whole = reader.restore_tensor(tensor_of(1))
        assert step == 1 and np.array_equal(whole, tensor_of(1))
        assert reader.restore_tensor(tensor_of(1))[0] == 2


def test_a_restore_may_name_another_step_than_was_described_or_rewind_to_it(healthy: Cluster) -> None:
    with healthy.launch("named", 2) as job:
        job.commit(1)
        job.commit(2)
        job.each(Checkpointer.describe)
        assert job.restore_tensor(tensor_of(1), 1)[0] == 1
        with pytest.raises(NotFoundError):
            job.each(lambda ckpt: ckpt.describe(5))
        job.each(lambda ckpt: ckpt.describe(1))
        assert job.each(lambda ckpt: ckpt.restore({}, rewind=True)) == [1, 1]
        job.each(Checkpointer.describe)
        job.commit(3)
        assert job.restore_tensor(tensor_of(1))[0] == 3
    assert healthy.steps("named") == [2, 1, 3]


def test_describing_is_not_resuming(saved: Job) -> None:
    saved.each(Checkpointer.describe)
    with pytest.raises(InvalidInputError, match="overwrite=True"):
        saved.each(lambda ckpt: ckpt.commit(1, {"lr": 1}))


def test_describe_discards_no_snapshot(healthy: Cluster) -> None:
    with healthy.launch("snapshots-described", 2) as job:
        job.commit(1)
        snapshots = job.each(lambda ckpt: ckpt.snapshot(2, {"w": split(tensor_of(2), ckpt.rank, 2)}))
        assert outcome_of(snapshots).status == "held"
        assert [found and found.step for found in job.each(Checkpointer.describe)] == [1, 1]
    assert healthy.steps("snapshots-described") == [1, 2]


def test_describe_does_not_wait_for_a_save_that_lacks_a_rank(healthy: Cluster) -> None:
    """A rank that waited there would seem to have left out the restore that the others have begun."""
    with healthy.launch("described-in-flight", 2, save_deadline=10 * PATIENCE) as job:
        job.commit(1)
        (save,) = job.begin(2, ranks=[0])
        found = in_background(job.ranks[0].describe).result(PATIENCE)
        assert found and found.step == 1 and save.wait(PATIENCE).status == "failed"


@pytest.mark.parametrize("options", [{}, {"unexpected": "raise"}])
def test_one_error_names_every_difference(saved: Job, options: Any) -> None:
    state = {"new": np.zeros(2), "newer": 1, "model": {"w": np.zeros((10, 7), np.float32), "count": np.array(0.0)}}
    with pytest.raises(NotFoundError) as raised:
        saved.each(lambda ckpt: ckpt.restore(state, **options))
    names = ["'new'", "'newer'", "'model.w'", "'model.count'", *(["'ema.w'", "'lr'", "'rng'"] if options else [])]
    assert [name for name in names if name not in str(raised.value)] == []


def test_a_lenient_restore_fills_what_it_can_and_reports_the_rest(saved: Job) -> None:
    def restore(ckpt: Checkpointer) -> None:
        state: Any = {"new": np.ones(2), "newer": 1, "seed": PerRank(5), "lr": 0, "ema": {"w": np.zeros_like(WEIGHTS)}}
        assert ckpt.restore(state, missing="skip", unexpected="report") == 7
        assert (state["new"].tolist(), state["newer"], state["seed"].value, state["lr"]) == ([1, 1], 1, 5, 0.5)
        assert np.array_equal(state["ema"]["w"], -WEIGHTS)
        assert ckpt.last_restore and ckpt.last_restore.missing == ("new", "newer", "seed")
        assert ckpt.last_restore.unexpected == ("model.count", "model.w", "rng")
        assert ckpt.restore({"only_new": 2}, missing="skip") == 7
        with pytest.raises(NotFoundError, match="none of the tensors"):
            ckpt.restore({"only_new": np.ones(2)}, missing="skip")

    saved.each(restore)


@pytest.mark.parametrize("dtype", [np.float64, np.float16, ml_dtypes.bfloat16, ml_dtypes.float8_e4m3fn])
def test_a_restore_casts_only_on_request(saved: Job, dtype: Any) -> None:
    with pytest.raises(InvalidInputError, match="was saved as float32"):
        restored(saved, (10, 6), dtype)
    assert restored(saved, (10, 6), dtype, cast=True).tobytes() == WEIGHTS.astype(dtype).tobytes()


def test_a_cast_never_cuts_an_integer_short(saved: Job) -> None:
    with pytest.raises(InvalidInputError, match="was saved as float32"):
        restored(saved, (10, 6), np.int32, cast=True)
    with pytest.raises(InvalidInputError, match="was saved as int32"):
        saved.each(lambda ckpt: ckpt.restore({"model.count": np.array(0, np.int8)}, cast=True))
    count = np.array(0, np.int64)
    saved.each(lambda ckpt: ckpt.restore({"model.count": count}, cast=True))
    assert count == 300


@pytest.mark.parametrize("shape", [(30, 6), (9, 6), (12, 4)])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_a_resized_tensor_gets_the_common_part_and_keeps_the_rest(saved: Job, shape: Any, dtype: Any) -> None:
    with pytest.raises(InvalidInputError, match=r"of shape \(10, 6\)"):
        restored(saved, shape, dtype, cast=True, resize=["ema.*"])
    expected = np.full(shape, 9, dtype)
    expected[:10, :6] = WEIGHTS[: shape[0], : shape[1]]
    assert np.array_equal(restored(saved, shape, dtype, cast=True, resize=["model.*"]), expected)


@pytest.mark.parametrize("rename", [{"ema": "model"}, {"ema.w": "model.w"}, lambda name: name.replace("ema", "model")])
def test_a_renamed_tensor_hides_the_one_that_was_saved_under_that_name(saved: Job, rename: Any) -> None:
    assert np.array_equal(restored(saved, (10, 6), np.float32, rename=rename), -WEIGHTS)


def test_a_rename_that_is_backwards_or_ambiguous_is_refused(saved: Job) -> None:
    with pytest.raises(NotFoundError, match="nothing was saved as 'encoder'"):
        restored(saved, (10, 6), np.float32, rename={"encoder": "ema"}, missing="skip")
    with pytest.raises(InvalidInputError, match="both"):
        restored(saved, (10, 6), np.float32, rename={"ema": "x", "model": "x"})


def test_a_wrong_option_is_refused_while_there_is_no_checkpoint_yet(healthy: Cluster) -> None:
    slips: list[Any] = [
        {"missing": "ignore"},
        {"resize": "model.*"},
        {"resize": iter("a")},
        {"rename": ["a"]},
        {"strict": False},
    ]
    with healthy.launch("wrong-option", 1) as job:
        for options in slips:
            with pytest.raises((InvalidInputError, TypeError)):
                job.ranks[0].restore({}, **options)


def test_flat_ranges_restore_as_boxes_and_as_other_ranges(healthy: Cluster) -> None:
    def flat_part(whole: Any, rank: int, world_size: int) -> list[Shard]:
        start, stop = (whole.size * each // world_size for each in (rank, rank + 1))
        return Shard.flat(whole.reshape(-1)[start:stop], whole.shape, start)

    with healthy.launch("flat", 7) as job:
        assert job.save(1, lambda rank: {"model.w": flat_part(WEIGHTS, rank, 7)}).status == "committed"
    with healthy.launch("flat", 3) as job:
        assert np.array_equal(restored(job, (10, 6), np.float32), WEIGHTS)
        whole = np.zeros_like(WEIGHTS)
        job.each(lambda ckpt: ckpt.restore({"model.w": flat_part(whole, ckpt.rank, 3)}))
        assert np.array_equal(whole, WEIGHTS)


@pytest.mark.parametrize(("dtype", "narrow"), [(np.int64, np.float64), (np.uint8, ml_dtypes.float8_e4m3fn)])
def test_a_cast_never_rounds_an_integer(healthy: Cluster, dtype: Any, narrow: Any) -> None:
    """NumPy calls both of these casts safe."""
    with healthy.launch(secrets.token_hex(8), 1) as job:
        job.ranks[0].commit(1, {"seed": np.array(np.iinfo(dtype).max, dtype), "count": np.array(32767, np.int16)})
        with pytest.raises(InvalidInputError, match="'seed' was saved as"):
            job.ranks[0].restore({"seed": np.zeros((), narrow)}, cast=True)
        job.ranks[0].restore({"count": (count := np.zeros((), np.float32))}, cast=True)
        assert count == 32767
