"""`diff`, the norms in `report`, and the values in `show`."""

import collections
import json
import subprocess

import ml_dtypes
import numpy as np
import pytest
from commands import argv, shardline, shardline_json
from harness import PATIENCE
from hosted import Hosted

from shardline import PerRank, Shard, register_type

Moments = collections.namedtuple("Moments", "mean count")
register_type(Moments, "tests.Moments", list, Moments._make)


def commit(store, run, step, state, ranks=1, axis=0):
    """The arrays of two dimensions are cut along that axis."""

    def share(value, rank):
        if not (isinstance(value, np.ndarray) and value.ndim == 2):
            return value(rank) if callable(value) else value
        parts = np.array_split(value, ranks, axis)
        start = sum(each.shape[axis] for each in parts[:rank])
        return Shard(parts[rank], value.shape, (0, start) if axis else (start, 0))

    with store.launch(run, ranks, keep_last=99) as job:
        job.each(lambda ckpt: ckpt.restore({}))
        outcome = job.save(step, lambda rank: {name: share(each, rank) for name, each in state.items()})
        assert outcome.status == "committed", outcome


def diff(store, *words):
    done = subprocess.run(argv(store, "diff", *words, "--json"), capture_output=True, text=True, timeout=PATIENCE)
    found = json.loads(done.stdout)
    assert done.returncode == bool(found) and "Comparing" in done.stderr and "restored" not in done.stderr
    return {each.pop("name"): each for each in found}


def compare_two_layouts(store):
    rng = np.random.default_rng(1)
    first = {name: rng.standard_normal((37, 23)).astype(np.float32) for name in ("a", "b", "c", "nan", "same", "cast")}
    first["same"][3, 3] = np.nan
    first |= {"large": rng.standard_normal((4500, 4000), np.float32).astype(np.float64), "empty": np.zeros((0, 4))}
    first |= {"grown": np.ones((6, 6)), "gone": np.ones(3), "loss": 0.5, "epoch": 3, "moments": Moments(1.0, 2)}
    first |= {"dates": np.array(["2020-01-01"] * 2, "M8[D]"), "seeds": lambda rank: PerRank(rank)}
    first["seen"] = {Moments(0, 0)}
    second = first | {"a": first["a"] * 1.01, "b": first["b"] * 9, "c": first["c"] * 2, "nan": first["nan"].copy()}
    second |= {"large": first["large"].copy(), "grown": np.ones((9, 6)), "new": "text", "loss": float("nan")}
    second |= {
        "cast": first["cast"].astype(ml_dtypes.bfloat16),
        "moments": Moments(1.0, 3),
        "dates": first["dates"] + 1,
    }
    second["nan"][0, :2], second["large"][-1, -1] = (np.nan, np.inf), first["large"][-1, -1] + 0.25
    del second["gone"]
    commit(store, "run", 1, first, ranks=2)
    commit(store, "run", 2, second, ranks=3, axis=1)
    commit(store, "twin", 7, first, ranks=2, axis=1)

    found = diff(store, "run", 1, 2)
    assert list(found) == [
        "nan",
        "b",
        "c",
        "a",
        "cast",
        "large",
        "dates",
        "grown",
        "gone",
        "new",
        "loss",
        "moments",
        "seeds",
    ]
    assert (found["nan"]["changed"], found["nan"]["not_finite"], found["dates"]["changed"]) == (2, 2, 2)
    assert (found["large"]["changed"], found["large"]["largest"]) == (1, pytest.approx(0.25))
    assert found["large"]["relative"] == pytest.approx(0.25 / np.linalg.norm(first["large"]))
    assert [found[name]["relative"] for name in "bca"] == pytest.approx([8, 1, 0.01], 1e-4)
    sides = {name: (each.get("first"), each.get("second")) for name, each in found.items()}
    assert (sides["loss"], sides["new"], sides["seeds"]) == ((0.5, "nan"), (None, "text"), ("[0, 1]", "[0, 1, 2]"))
    assert sides["moments"][1] == "('tests.Moments', [1.0, 3])"
    assert diff(store, "run", 1, 7, "--other-run", "twin") == {}

    lines = [line.split() for line in shardline(store, "diff", "run", 1, 2, "--match", "[bl]*", exits=1).splitlines()]
    assert ["loss", "0.5", "nan"] in lines and lines[3][:2] == ["b", "8"]
    values = {
        each["name"]: each["value"] for each in shardline_json(store, "show", "run")["tensors"] if "value" in each
    }
    assert "tests.Moments" in values.pop("seen")
    assert values == {"epoch": 3} | {name: sides[name][1] for name in ("loss", "new", "seeds", "moments")}
    assert "no step 9" in shardline(store, "diff", "run", 1, 9, exits=5)


def test_steps_of_two_layouts_are_compared_on_servers(cluster):
    compare_two_layouts(cluster)


def test_steps_of_two_layouts_are_compared_in_a_folder_or_a_bucket(place, tmp_path):
    with Hosted(place, tmp_path / "logs") as store:
        compare_two_layouts(store)


def test_the_report_does_not_vouch_for_the_oldest_kept_step(hosted_folder, tmp_path):
    for step, bias, weight in (20, 1, 1e18), (30, np.nan, np.nan):
        commit(hosted_folder, "run", step, {"bias": np.full(4, bias, "f4"), "weight": np.full(4, weight, "f4")})
    said = " ".join(shardline(hosted_folder, "report", "run", "--out", tmp_path / "page.html").split())
    assert "may have diverged already" in said and "2e+18, that of weight" in said and "to before it" not in said


def test_the_report_does_not_blame_a_kept_step_that_a_rewind_has_left(hosted_folder, tmp_path):
    for step, value in (10, 1), (25, np.nan), (20, 1), (30, 1), (40, np.nan):
        commit(hosted_folder, "run", step, {"weight": np.full(4, value, "f4")})
        if step == 25:
            shardline(hosted_folder, "keep", "run", 25)
            shardline(hosted_folder, "rewind", "run", 10)
    said = " ".join(shardline(hosted_folder, "report", "run", "--out", tmp_path / "page.html").split())
    assert "Between steps 30 and 40, NaNs appear" in said


def test_the_report_names_the_first_layer_of_a_spike_among_thousands(hosted_folder, tmp_path):
    names, rng = [f"layers.{number}.<w>" for number in range(3000)], np.random.default_rng(2)
    with hosted_folder.launch("run", 1, keep_last=9, may_be_nan=["padded"]) as job:
        for step in range(10, 70, 10):
            state = {name: np.full(4, rng.uniform(1, 2) * (1e3 if step >= 50 else 1), np.float32) for name in names}
            state[names[1234]] *= 40 if step == 40 else 1
            state[names[7]][0] = np.nan if step == 60 else 1
            state |= {"padded": np.full(2, np.nan), "count": np.array(float(step) ** 3), "loss": 1 / step}
            assert job.save(step, lambda _, state=state: state).status == "committed"
    result = shardline_json(hosted_folder, "report", "run", "--out", (file := tmp_path / "page.html"))
    assert (result["onset"]["step"], result["onset"]["tensor"], result["onset"]["jumped"]) == (40, names[1234], 1)
    assert [(each["step"], each["with_new_nans"]) for each in result["jumps"]] == [(40, 0), (50, 0), (60, 1)]
    page = file.read_text()
    assert "Between steps 30 and 40, the norm of layers.1234.&lt;w&gt; rises" in page and "<w>" not in page
    assert "shardline rewind run 30" in page and ">loss</text>" in page and len(page) < 200_000
    assert "No norm jumps" in shardline(hosted_folder, "report", "run", "--match", "padded", "--out", file)
    shown = shardline_json(hosted_folder, "show", "run", "--match", "count")
    assert shown["tensors"][0]["value"] == 60**3

    shardline(hosted_folder, "rewind", "run", 30)
    assert shardline_json(hosted_folder, "report", "run", "--out", file)["jumps"] == result["jumps"]
    commit(hosted_folder, "run", 45, {name: np.ones(4, np.float32) for name in names})
    assert "No norm jumps from step 10 to step 45" in shardline(hosted_folder, "report", "run", "--out", file)
