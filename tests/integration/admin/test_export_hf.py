"""What `export --format hf` writes and refuses. tests/trainers/test_hugging_face.py opens it with Transformers."""

import json
import secrets
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from commands import shardline_json
from hosted import Hosted
from safetensors.torch import load_file, save_file

from shardline import InvalidInputError
from shardline.admin.client import Admin
from shardline.admin.transfer import streaming
from shardline.cli.export import Dtype, Format, export
from shardline.cli.import_ import import_
from shardline.torch import Checkpointer

EMBEDDING, HEAD, NORM = "model.embed_tokens.weight", "lm_head.weight", "model.norm.weight"
MODEL = {EMBEDDING: torch.arange(5005.0).view(1001, 5) / 7, NORM: torch.ones(5)}
TIED = MODEL | {HEAD: MODEL[EMBEDDING].clone()}
ONLY_FILE = "model-00001-of-00001.safetensors"


def committed(store, state):
    with Checkpointer(store, run := secrets.token_hex(8)) as ckpt:
        ckpt.commit(1, state)
    return run


def template(folder, weights=MODEL, **config):
    folder.mkdir()
    (folder / "config.json").write_text(json.dumps({"tie_word_embeddings": True, "dtype": "float16"} | config))
    if weights:
        save_file(weights, folder / "model.safetensors")
    return folder


def test_a_model_gets_its_side_files_and_its_tied_weights_once(place, tmp_path):
    like = template(tmp_path / "like", MODEL | {"model.rotary_emb.inv_freq": torch.ones(2)})
    for name in ("tokenizer.json", "templates/chat.jinja", "pytorch_model.bin", "onnx/model.onnx", "onnx/config.json"):
        (like / name).parent.mkdir(exist_ok=True)
        (like / name).write_text(name)
    with Hosted(place, tmp_path / "logs") as store:
        run = committed(store.store, {"net": {"_orig_mod": TIED}, "moment": torch.ones(3), "lr": 0.5})
        words = "--format", "hf", "--like", f"{like}/", "--dtype", "bfloat16"
        said = shardline_json(store, "export", run, out := tmp_path / "out", *words)
    assert {"lr", "moment", f"net._orig_mod.{HEAD}", "onnx", "pytorch_model.bin"} == set(said["left_out"])
    expected = {name: each.bfloat16() for name, each in MODEL.items()}
    torch.testing.assert_close(load_file(out / ONLY_FILE), expected, rtol=0, atol=0)
    index = json.loads((out / "model.safetensors.index.json").read_text())
    assert index == {"metadata": {"total_size": 2 * 5010}, "weight_map": dict.fromkeys(MODEL, ONLY_FILE)}
    assert json.loads((out / "config.json").read_text()) == {"tie_word_embeddings": True, "dtype": "bfloat16"}
    assert all((out / name).read_text() == name for name in ("tokenizer.json", "templates/chat.jinja"))
    assert not (out / "onnx").exists() and not (out / "pytorch_model.bin").exists()


def test_the_config_does_not_name_the_old_weights(healthy, tmp_path):
    like = template(tmp_path / "like", transformers_weights="model.safetensors")
    export(committed(healthy.store, MODEL), out := tmp_path / "out", healthy.store, format=Format.HF, like=like)
    assert "transformers_weights" not in json.loads((out / "config.json").read_text())


@pytest.mark.parametrize("has_index", [True, False])
def test_an_export_in_kilobytes_is_imported_after_a_stay_on_a_mac(healthy, tmp_path, has_index):
    export(committed(healthy.store, MODEL), out := tmp_path / "out", healthy.store, file_size="1kB")
    assert len(list(out.glob("*.safetensors"))) == 2
    if not has_index:
        (out / "model.safetensors.index.json").unlink()
        (out / "shardline.json").unlink()
    for each in list(out.iterdir()):
        (out / f"._{each.name}").write_bytes(b"\0\5\x16\7".ljust(4096, b"\0"))
    shardline_json(healthy, "import", out, run := secrets.token_hex(8), "--step", 1)
    with Checkpointer(healthy.store, run, read_only=True) as ckpt:
        ckpt.restore(state := {name: torch.zeros_like(each) for name, each in MODEL.items()})
    torch.testing.assert_close(state, MODEL, rtol=0, atol=0)


@pytest.mark.parametrize("dtype", Dtype)
def test_floats_are_rounded_as_torch_rounds_them_across_batches(healthy, tmp_path, monkeypatch, dtype):
    monkeypatch.setattr(streaming, "BATCH_BYTES", 30001)
    values = torch.randn(20011, generator=torch.Generator().manual_seed(0))
    values[:5] = torch.tensor([torch.inf, torch.nan, 1e-40, 1 + 2**-8, 1 + 3 * 2**-8])
    values.view(torch.int32)[5:8] = torch.tensor([0x7F800001, 0x7FFFFFFF, -1])  # These are NaNs too.
    floats = {"single": values, "half": values.half(), "brain": values.bfloat16(), "one": torch.tensor(0.1)}
    floats["none"] = torch.ones(0, 3)
    others = {"count": torch.arange(7), "mask": torch.ones(3, dtype=torch.bool)}
    export(committed(healthy.store, floats | others), tmp_path / "out", healthy.store, dtype=dtype)
    expected = {name: each.to(getattr(torch, dtype)) for name, each in floats.items()} | others
    torch.testing.assert_close(load_file(tmp_path / "out" / ONLY_FILE), expected, rtol=0, atol=0, equal_nan=True)


def test_what_would_open_as_another_model_is_refused_and_leaves_nothing(healthy, tmp_path):
    titan = {"tok_embeddings.weight": torch.ones(4, 4), "layers.0.attention.qkv_linear.wq.weight": torch.ones(4, 4)}
    models = {
        "whole": TIED,
        "short": {EMBEDDING: MODEL[EMBEDDING]},
        "wide": MODEL | {NORM: torch.ones(6)},
        "deep": MODEL | {"model.layers.9.weight": torch.ones(2)},
        "untied": MODEL | {HEAD: MODEL[EMBEDDING] + 1},
        "huge": MODEL | {NORM: torch.full((5,), 1e6).bfloat16()},
        "titan": titan,
    }
    run, out, like = committed(healthy.store, models), tmp_path / "out", template(tmp_path / "like")
    (template(damaged := tmp_path / "damaged") / "config.json").write_text("{")
    for options, words in [
        ({"strip_prefix": None}, "under each of 'deep.'"),
        ({"strip_prefix": "other."}, "begins with 'other.'"),
        ({"strip_prefix": "short"}, f"lacks 'short.{NORM}'"),
        ({"strip_prefix": "wide."}, "has the shape"),
        ({"strip_prefix": "deep."}, "no place for 'deep.model.layers.9.weight'"),
        ({"strip_prefix": "untied."}, f"no place for 'untied.{HEAD}'"),
        ({"strip_prefix": "untied.", "like": template(tmp_path / "config", None)}, "different values"),
        ({"strip_prefix": "huge.", "dtype": Dtype.FLOAT16}, "too large for float16"),
        ({"strip_prefix": "titan.", "like": template(tmp_path / "qwen", model_type="qwen3")}, "only Llama"),
        ({"like": template(tmp_path / "q", quantization_config={"bits": 4}), "dtype": Dtype.FLOAT16}, "quantized"),
        ({"like": None}, "with --like"),
        ({"like": Path("someone/model")}, "not a folder"),
        ({"like": tmp_path}, "has no config.json"),
        ({"like": damaged}, "damaged"),
        ({"format": Format.SAFETENSORS}, "needs --format hf"),
        ({"format": Format.DCP, "dtype": Dtype.FLOAT16}, "--dtype is for"),
    ]:
        with pytest.raises(InvalidInputError, match=words):
            export(run, out, healthy.store, **{"format": Format.HF, "like": like, "strip_prefix": "whole."} | options)
        assert not list(out.glob("*")), words
    export(run, out, healthy.store, format=Format.HF, like=like, strip_prefix="whole.")
    torch.testing.assert_close(load_file(out / ONLY_FILE), MODEL, rtol=0, atol=0)
    assert json.loads((out / "config.json").read_text())["dtype"] == "float32"


@pytest.mark.parametrize("outer", ["", "model."])
def test_a_head_beside_the_names_of_a_folder_that_lacks_the_prefix_is_not_left_out(healthy, tmp_path, outer):
    trunk = {"wte.weight": MODEL[EMBEDDING], "h.0.ln_1.weight": torch.ones(5), "ln_f.weight": torch.zeros(5)}
    model = {f"{branch}.{name}": each for branch in ("transformer", "moments") for name, each in trunk.items()}
    model |= {HEAD: trunk["wte.weight"].clone(), "score.weight": torch.ones(2, 5), "rng": torch.ones(3)}
    run = committed(healthy.store, {outer + name: each for name, each in model.items()})
    options = {"format": Format.HF, "like": template(tmp_path / "like", trunk), "strip_prefix": f"{outer}transformer"}
    for narrowed in ({}, {"strip_prefix": None, "match": ["*transformer.*", "*score.*"]}):
        with pytest.raises(InvalidInputError, match=f"no place for '{outer}score.weight'"):
            export(run, out := tmp_path / "out", healthy.store, **options | narrowed)
    export(run, out, healthy.store, **options, match=["*transformer.*", "*moments.*", f"*{HEAD}", "*rng"])
    torch.testing.assert_close(load_file(out / ONLY_FILE), trunk, rtol=0, atol=0)


def test_plain_safetensors_take_a_prefix_without_its_dot_too_and_refuse_a_mistyped_one(healthy, tmp_path):
    run = committed(healthy.store, {"net": MODEL})
    with pytest.raises(InvalidInputError, match="begins with 'nets'"):
        export(run, tmp_path / "out", healthy.store, strip_prefix="nets")
    export(run, tmp_path / "out", healthy.store, strip_prefix="net")
    assert load_file(tmp_path / "out" / ONLY_FILE).keys() == MODEL.keys()


def test_the_benchmark_runs_and_finds_its_export_right(tmp_path):
    options = "--megabytes", "1", "--formats", "bfloat16", "--folder", tmp_path
    command = sys.executable, "-m", "benchmarks.speed.transfer", *options
    assert "export bfloat16" in subprocess.check_output(command, cwd=Path(__file__).parents[3], text=True)


def test_the_config_is_that_of_the_nearest_import_that_has_led_to_the_step(healthy, tmp_path):
    def exported_theta(step):
        export(run, out := tmp_path / secrets.token_hex(4), healthy.store, step, format=Format.HF)
        return json.loads((out / "config.json").read_text())["rope_theta"]

    def train_to(step):
        with Checkpointer(healthy.store, run, keep_last=10) as ckpt:
            ckpt.restore({})
            ckpt.commit(step, MODEL)

    run = secrets.token_hex(8)
    for step in 0, 100:
        import_(template(tmp_path / str(step), rope_theta=step), run, healthy.store, step)
        train_to(step + 50)
    assert [exported_theta(step) for step in (50, 100, 150, None)] == [0, 100, 100, 100]
    Admin(healthy.store).rewind(run, 50)
    train_to(200)
    assert [exported_theta(step) for step in (150, 200)] == [100, 0]


def test_a_language_model_within_a_larger_one_is_not_taken_for_the_whole(healthy, tmp_path):
    like = template(tmp_path / "like", None, tie_word_embeddings=False, vision_config={"model_type": "clip"})
    model = {f"language_model.{name}": each for name, each in TIED.items()} | {"vision_model.weight": torch.ones(2)}
    run, options = committed(healthy.store, {"net": model}), {"format": Format.HF, "like": like}
    with pytest.raises(InvalidInputError, match=r"--strip-prefix.*net\.vision_model\.weight"):
        export(run, out := tmp_path / "out", healthy.store, **options)
    export(run, out, healthy.store, **options, strip_prefix="net.")
    assert load_file(out / ONLY_FILE).keys() == model.keys()

    model = TIED | {"model.vision_tower.weight": torch.ones(2)}
    export(committed(healthy.store, {"net": model}), out := tmp_path / "flat", healthy.store, **options)
    assert load_file(out / ONLY_FILE).keys() == model.keys()
