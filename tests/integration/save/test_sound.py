"""A run that diverges keeps its last good step, and says so."""

import secrets

import numpy as np
import pytest
from commands import shardline, shardline_json
from figures import assert_figures_of, odd_values
from harness import eventually, outcome_of, split
from hypothesis import given, settings
from layouts import cases

from shardline import Admin, Figures, InvalidInputError, NotFoundError
from shardline.native.measure import FORMAT_NUMBERS


@pytest.fixture(params=["healthy", "hosted_folder"])
def store(request):
    return request.getfixturevalue(request.param)


@pytest.fixture
def run():
    return secrets.token_hex(8)


def state_of(step, rank=0, world_size=1, has_nan=False):
    weights = np.full((8, 600), step, np.float32)
    weights[7, 5] = np.nan if has_nan else 0
    return {"w": split(weights, rank, world_size), "mask": np.array([-np.inf, 0]), "count": np.array([step])}


def diverge(job, steps, since):
    for step in steps:
        job.each(lambda ckpt, step=step: ckpt.commit(step, state_of(step, ckpt.rank, job.size, step >= since)))


def restore(job, *step, **options):
    def on_rank(ckpt):
        restored = ckpt.restore(state := state_of(0, ckpt.rank, job.size), *step, **options)
        assert restored is None or state["count"][0] == state["w"].data[0, 0] == restored
        return restored

    (restored,) = set(job.each(on_rank))
    return restored


def said(caplog, words):
    return [each for each in caplog.messages if words in each]


def test_a_job_that_diverges_is_warned_once_and_can_go_back(store, run, caplog):
    with store.launch(run, 2, keep_last=2) as job:
        assert restore(job, "sound") is None
        diverge(job, range(1, 8), since=3)
        assert job.ranks[0].steps() == [2, 6, 7]
    (first, second) = said(caplog, "NaN")
    assert first == second and all(each in first for each in ("Step 3 ", "in 'w'.", "may_be_nan"))
    with store.launch(run, 3) as job:
        assert restore(job) == 7
        assert len(said(caplog, "The restored step 7 has NaNs in 'w'")) == 3
        assert restore(job, "sound") == 2
        assert len(said(caplog, "is 2. That is 5 steps before its latest, 7")) == 3
        assert job.ranks[0].steps() == [2, 6, 7]
        for _ in range(2):
            assert {each.step for each in job.each(lambda ckpt: ckpt.describe("sound"))} == {2}
            assert restore(job, "sound", rewind=True) == 2
            assert job.ranks[0].steps()[-1] == 2
            diverge(job, [3, 4, 5], since=0)
        assert not any(each.is_sound for each in job.each(lambda ckpt: ckpt.describe()))
        assert restore(job, "sound", rewind=True) == 2
        diverge(job, [3], since=9)
        assert restore(job) == restore(job, "sound") == 3


def test_a_run_with_no_sound_step_raises_and_stays_as_it_is(hosted_folder, run):
    with hosted_folder.launch(run, 1) as job:
        diverge(job, [1, 2], since=0)
        (ckpt,) = job.ranks
        for call in (lambda: restore(job, "sound", rewind=True), lambda: ckpt.describe("sound")):
            with pytest.raises(NotFoundError, match="no sound step"):
                call()
        diverge(job, [3], since=0)
    assert "no sound step" in shardline(hosted_folder, "rewind", run, "sound", exits=5)
    with hosted_folder.launch("branch", 1, start_from=(run, 3)) as job, pytest.raises(NotFoundError, match="no sound"):
        restore(job, "sound")


def test_the_nans_of_named_tensors_do_not_count_even_if_only_another_rank_names_them(hosted_folder, run, caplog):
    with pytest.raises(InvalidInputError, match="may_be_nan"):
        hosted_folder.launch(run, 1, may_be_nan="w")
    with hosted_folder.launch(run, 2, may_be_nan=["w*"], keep_last=1) as job:
        job.ranks[1]._protocol.may_be_nan = ()
        diverge(job, [1], since=9)
        job.each(lambda ckpt: ckpt.snapshot(2, state_of(2, ckpt.rank, 2, has_nan=True)))
    with hosted_folder.launch(run, 1, read_only=True) as job:
        described = job.ranks[0].describe("sound")
        assert (job.ranks[0].steps(), described.is_sound, described.figures["w"].nans) == ([2], True, 1)
        assert described.figures.keys() == {"w", "mask"} and described.figures["mask"] == Figures(0, 1, 0, 0)
    assert not said(caplog, "NaN")


def test_the_verbs_mark_a_step_with_nans_and_go_back_and_a_copy_keeps_the_figures(hosted_folder, run, tmp_path):
    with hosted_folder.launch(run, 1, keep_last=1) as job:
        diverge(job, [10, 20], since=20)
    assert [each.get("sound", True) for each in shardline_json(hosted_folder, "ls")] == [True, False]
    assert f"shardline rewind {run} sound" in shardline(hosted_folder, "ls")
    shown = shardline_json(hosted_folder, "show", run)
    assert (shown["sound"], shown["nans"]) == (False, {"count": 1, "names": ["w"]})
    expected = {"nans": 1, "infinities": 0, "largest": 20, "norm": pytest.approx(20 * 4799**0.5)}
    assert [each.get("figures") for each in shown["tensors"]][::2] == [None, expected]
    assert "step 10 of" in shardline(hosted_folder, "show", run, "--step", "sound")
    (admin := Admin(hosted_folder.store)).copy(run, to=tmp_path / "other")
    ours, theirs = admin.describe(run), Admin(tmp_path / "other").describe(run)
    assert (ours.nans, ours.tensors) == (theirs.nans, theirs.tensors)
    assert "10 steps before its latest, 20" in shardline(hosted_folder, "rewind", run, "sound")
    assert hosted_folder.steps(run) == [20, 10]


def test_an_archive_gets_the_sound_step_that_fell_between_its_copies_and_keeps_it(hosted_folder, run, tmp_path):
    archive = Admin(path := tmp_path / "archive")
    with hosted_folder.launch(run, 2, keep_last=1, archive=path) as job:
        diverge(job, [1], since=4)
        eventually(lambda: archive.checkpoints())
        diverge(job, [2, 3, 4, 5], since=4)
    assert archive.find(run, "sound").step == 3
    for step, since, expected in (6, 4, [3, 6]), (7, 9, [7]):
        with hosted_folder.launch(run, 1, archive=path) as job:
            diverge(job, [step], since)
        assert [each.step for each in archive.checkpoints()] == expected


def test_a_partner_takes_the_figures_of_a_lost_hosts_part(cluster, run):
    job = cluster.launch(run, 2, may_be_nan=["other"])
    states = [state_of(5, rank, 2, has_nan=True) for rank in range(2)]
    states[1]["other"] = np.array([np.nan])
    assert outcome_of(job.each(lambda ckpt: ckpt.snapshot(5, states[ckpt.rank]))).status == "held"
    with cluster.frozen(cluster.agent("host-1")):
        Admin(cluster.store).flush(run)
    shown = Admin(cluster.store).describe(run)
    assert shown.nans.names == ("w",)
    assert_figures_of(np.vstack([each["w"].data for each in states]), shown.tensors[-1].figures)
    job.close()


def test_an_import_has_figures(hosted_folder, run, tmp_path):
    safetensors, rng = pytest.importorskip("safetensors.numpy"), np.random.default_rng(0)
    arrays = {"a": np.ones(3, np.uint8), "b": odd_values(rng, "f2", 100, 0.2), "c": odd_values(rng, "f4", 9 << 20, 0)}
    safetensors.save_file(arrays, path := tmp_path / "model.safetensors")
    shardline(hosted_folder, "import", path, run, "--step", 1, "--may-be-nan", "b")
    shardline(hosted_folder, "import", path, run, "--step", 2)
    admin = Admin(hosted_folder.store)
    assert [each.sound for each in admin.checkpoints()] == [True, False]
    for entry in admin.describe(run).tensors[1:]:
        assert_figures_of(arrays[entry.name], entry.figures)


def test_figures_are_numpys_on_any_layout(healthy):
    @given(cases(ranks_max=4))
    @settings(max_examples=25)
    def check(case):
        with healthy.launch(secrets.token_hex(8), len(case.writers)) as job:
            job.each(lambda ckpt: ckpt.commit(1, case.writers[ckpt.rank]))
            described = job.each(lambda ckpt: ckpt.describe())[-1]
        floats = {name: each for name, each in case.tensors.items() if str(each.dtype) in FORMAT_NUMBERS}
        assert described.figures.keys() == floats.keys()
        assert described.is_sound == (not any(each.nans for each in described.figures.values()))
        for name, array in floats.items():
            assert_figures_of(array, described.figures[name])

    check()
