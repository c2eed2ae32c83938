"""`export --format hf`, as the real Transformers opens it."""

import secrets
from pathlib import Path

import pytest
import torch
import transformers
from safetensors.torch import load_file

from shardline.admin.transfer import streaming
from shardline.cli import export, import_
from shardline.torch import Checkpointer
from trainers.test_torchtitan import TEXT, use
from trainers.torchtitan_jobs import Job

TOKENS = torch.arange(32).view(2, 16) * 5 % 97
SIZES = {"vocab_size": 2048, "hidden_size": 64, "intermediate_size": 192}
SIZES |= {"num_attention_heads": 8, "num_key_value_heads": 2}
CONFIGS = {
    "llama": transformers.LlamaConfig(num_hidden_layers=2, **SIZES),
    "tied gpt2": transformers.GPT2Config(vocab_size=100, n_positions=100, n_embd=32, n_layer=2, n_head=4),
}


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def exported(store, run, folder, **options):
    export.export(run, folder, store, format=export.Format.HF, **options)
    model, loading = transformers.AutoModelForCausalLM.from_pretrained(folder, output_loading_info=True)
    assert not any(loading.values()), loading
    return model


def weights_in(folder):
    return {name: each for path in folder.glob("*.safetensors") for name, each in load_file(path).items()}


def assert_same_model(ours, theirs):
    torch.testing.assert_close(ours.state_dict(), theirs.state_dict(), rtol=0, atol=0)
    torch.testing.assert_close(ours.float().eval()(TOKENS).logits, theirs.float().eval()(TOKENS).logits)


@pytest.mark.parametrize("kind", CONFIGS)
def test_a_model_is_imported_trained_and_exported(healthy, tmp_path, kind):
    run, new_model = secrets.token_hex(8), transformers.AutoModelForCausalLM.from_config
    new_model(CONFIGS[kind]).save_pretrained(tmp_path / "base")
    import_.import_(tmp_path / "base", run, healthy.store, prefix="model.")
    optimizer = torch.optim.AdamW((model := new_model(CONFIGS[kind])).parameters())
    with Checkpointer(healthy.store, run) as ckpt:
        assert ckpt.restore({"model": model}) == 0
        model(TOKENS, labels=TOKENS).loss.backward()
        optimizer.step()
        ckpt.commit(1, {"model": model, "optimizer": optimizer})

    assert_same_model(exported(healthy.store, run, tmp_path / "out", file_size="50KB"), model)
    assert len(list((tmp_path / "out").glob("*.safetensors"))) > 1
    assert weights_in(tmp_path / "out").keys() == weights_in(tmp_path / "base").keys()
    halved = exported(healthy.store, run, tmp_path / "half", like=tmp_path / "base", dtype=export.Dtype.BFLOAT16)
    torch.testing.assert_close(halved.state_dict(), model.bfloat16().state_dict(), rtol=0, atol=0)


def test_a_config_alone_serves_for_a_model_whose_files_have_other_names(healthy, tmp_path):
    model = transformers.MixtralForCausalLM(transformers.MixtralConfig(num_hidden_layers=1, **SIZES))
    model.config.save_pretrained(tmp_path / "config")
    with Checkpointer(healthy.store, run := secrets.token_hex(8)) as ckpt:
        ckpt.commit(1, {"net": model, "seed": torch.tensor(7)})
    assert_same_model(exported(healthy.store, run, tmp_path / "out", like=tmp_path / "config"), model)


def test_torchtitans_llama_has_the_weights_of_its_own_adapter_and_its_logits(healthy, tmp_path, monkeypatch):
    arguments = *TEXT, *use(healthy, "for-hf"), "--training.steps", 3
    job = Job(tmp_path / "job", 2, arguments, setup=write_reference_at_the_end).finish()
    weights, logits = torch.load(job.folder / "reference-0.pt")
    rope = {"rope_type": "default", "rope_theta": 500000.0}
    config = transformers.LlamaConfig(num_hidden_layers=4, rms_norm_eps=1e-5, rope_parameters=rope, **SIZES)
    config.save_pretrained(tmp_path / "config")
    monkeypatch.setattr(streaming, "BATCH_BYTES", 15000)  # It cuts the queries' weight, and is no multiple of a head.
    model = exported(healthy.store, "for-hf", tmp_path / "out", like=tmp_path / "config")
    torch.testing.assert_close(weights_in(tmp_path / "out"), weights, rtol=0, atol=0)
    torch.testing.assert_close(model(TOKENS).logits, logits, rtol=0, atol=5e-5)


def write_reference_at_the_end():
    from torchtitan.models.llama3.state_dict_adapter import Llama3StateDictAdapter
    from torchtitan.trainer import Trainer

    train = Trainer.train

    def train_and_write(trainer):
        train(trainer)
        (model,) = trainer.model_parts
        whole = {name: each.full_tensor() for name, each in model.state_dict().items()}
        with torch.no_grad():  # The trainer leaves the head to its loss.
            logits = model(TOKENS) @ whole["lm_head.weight"].T
        reference = Llama3StateDictAdapter(trainer.model_config, None).to_hf(whole), logits
        torch.save(reference, Path(f"reference-{torch.distributed.get_rank()}.pt"))

    Trainer.train = train_and_write
