"""What a source has beside its tensors comes back from an export, or the command names it."""

import json
import os
import secrets
import shutil
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from safetensors import safe_open
from safetensors.torch import load_file, save_file, save_model
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save
from torch.distributed.checkpoint.state_dict import get_state_dict
from torch.distributed.tensor import Shard
from torch_ranks import is_identical, mesh_of, needs_torch, on_ranks, spread

import shardline
from shardline import InvalidInputError, PerRank
from shardline.admin.transfer import source
from shardline.cli import export, import_
from shardline.torch import Checkpointer, StorageWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

DCP = export.Format.DCP


class Verbs:
    """Runs the verbs in this process, since each new one would import torch again."""

    def __init__(self, cluster, folder, capsys):
        self.store, self._folder, self._capsys = cluster.store, folder, capsys

    def take_in(self, path, **options):
        import_.import_(path, run := secrets.token_hex(8), self.store, trust_pickle=True, json=True, **options)
        said, self.warned = self._capsys.readouterr()
        self.said = json.loads(said)
        return run

    def give_out(self, run, **options):
        export.export(run, folder := self._folder / secrets.token_hex(4), self.store, json=True, **options)
        self.said = json.loads(self._capsys.readouterr().out)
        return folder

    def commit(self, step, state):
        with shardline.Checkpointer(self.store, run := secrets.token_hex(8), rank=0, world_size=1, launch="a") as ckpt:
            ckpt.commit(step, state)
        return run

    def restore(self, run, state):
        with Checkpointer(self.store, run, read_only=True) as ckpt:
            ckpt.restore(state, unexpected="raise")
        return state


@pytest.fixture
def verbs(healthy, tmp_path_factory, capsys):
    return Verbs(healthy, tmp_path_factory.mktemp("exports"), capsys)


def headers_in(folder):
    return {path.name: safe_open(path, "pt").metadata() for path in folder.glob("*.safetensors")}


def nested(folder):
    """This is how DCP's converters see a folder."""
    dcp_to_torch_save(folder, file := folder.with_suffix(".pt"))
    return torch.load(file, weights_only=False)


def test_each_file_keeps_its_name_and_its_metadata(verbs, tmp_path):
    save_file({"a": torch.ones(9), "b": torch.ones(9)}, tmp_path / "adapter.safetensors", {"alpha": "64"})
    save_file({"c": torch.ones(9)}, tmp_path / "head.safetensors", {"alpha": "8", "format": "flax"})
    files = {"a": "adapter.safetensors", "b": "adapter.safetensors", "c": "head.safetensors"}
    index = {"metadata": {"total_size": 108, "total_parameters": 27}, "weight_map": files}
    (tmp_path / "unet.safetensors.index.json").write_text(json.dumps(index))
    run = verbs.take_in(tmp_path, prefix="model.")
    assert headers_in(out := verbs.give_out(run, strip_prefix="model.")) == headers_in(tmp_path)
    assert json.loads((out / "unet.safetensors.index.json").read_text()) == index
    cut = sorted(headers_in(verbs.give_out(run, file_size="40")).items())
    assert [header["alpha"] for _, header in cut] == ["64", "64", "8"]
    assert list(nested(verbs.give_out(run, format=DCP))) == ["model"]
    assert verbs.said["left_out"] == [f"the safetensors metadata {key!r}" for key in ("alpha", "total_parameters")]


def test_a_trainer_s_files_that_no_restore_sees_are_named(verbs, tmp_path, capsys):
    save_file({"w": torch.ones(3)}, tmp_path / "model.safetensors")
    torch.save({"last_epoch": 7}, tmp_path / "scheduler.pt")
    (tmp_path / "trainer_state.json").write_text('{"global_step": 7}')
    import_.import_(tmp_path, secrets.token_hex(8), verbs.store)
    assert "only for an export: scheduler.pt, trainer_state.json." in capsys.readouterr().out
    verbs.take_in(tmp_path)
    assert verbs.said["side_files"] == ["scheduler.pt", "trainer_state.json"]


def test_side_files_come_back_or_are_named(verbs, tmp_path):
    carried = {"config.json": b"{}", "empty": b"", ".gitattributes": b"*", "2_Dense/model.safetensors": os.urandom(999)}
    for name, data in (carried | {".git/HEAD": b"", "large.bin": bytes(1001), "secret.txt": b"a"}).items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(data)
    (tmp_path / "outside").symlink_to(__file__)
    os.mkfifo(tmp_path / "pipe")
    save_file({"w": torch.ones(3)}, tmp_path / "model.safetensors")
    with mock.patch.object(source, "SIDE_FILE_BYTES_MAX", 1000):
        run = verbs.take_in(tmp_path, exclude=["secret.*"])
    assert [each.split()[0] for each in verbs.said["left_out"]] == [".git", "large.bin", "outside", "pipe"]
    assert verbs.restore(run, {"w": torch.zeros(3)})["w"].tolist() == [1, 1, 1]
    for format in (DCP, export.Format.SAFETENSORS):
        out = verbs.give_out(run, format=format)
        assert {name: (out / name).read_bytes() for name in carried} == carried and not (out / "secret.txt").exists()
        run = verbs.take_in(out)
        assert verbs.said["left_out"] == []


def test_a_checkpoint_cannot_make_an_export_write_outside_its_folder(verbs):
    names = [f"shardline_source/files/{name}" for name in ("../beside", ".metadata", "shardline.json")]
    out = verbs.give_out(verbs.commit(1, {name: torch.ones(1, dtype=torch.uint8).numpy() for name in ["w", *names]}))
    assert sorted(verbs.said["left_out"]) == names and list(out.parent.iterdir()) == [out]


@pytest.mark.parametrize("format", [export.Format.SAFETENSORS, export.Format.DCP])
def test_the_step_comes_back(verbs, tmp_path, format):
    def step_of(path, **options):
        verbs.take_in(path, **options)
        return verbs.said["step"]

    out = verbs.give_out(verbs.commit(50, {"w": torch.ones(3).numpy()}), format=format).rename(tmp_path / "step-70")
    assert (step_of(out), step_of(out, step=0)) == (50, 0)
    dcp.save({"other": torch.ones(99)}, checkpoint_id=out)
    assert step_of(out) == 70 and "shardline.json" in verbs.said["left_out"][0]
    assert step_of(out.rename(tmp_path / "llama-70")) == 0


def test_an_export_that_has_failed_is_not_imported(verbs, tmp_path):
    run = verbs.commit(1, {"w": torch.ones(3).numpy()})
    with mock.patch.object(export, "write_side_files", side_effect=OSError), pytest.raises(OSError):
        export.export(run, tmp_path, verbs.store)
    with pytest.raises(InvalidInputError, match="incomplete"):
        verbs.take_in(tmp_path)


def test_the_nesting_comes_back_whichever_way_the_state_went_in(verbs, tmp_path):
    one = torch.tensor(1)
    state = {"model": {"layers.0.w": one}, "moments": {0: {"m": one}}, "list": [one, {"a": one, "lr": 0.5}], "step": 3}
    dcp.save(state, checkpoint_id=tmp_path / "in")
    dcp.save(state, storage_writer=StorageWriter(verbs.store, written := secrets.token_hex(8), 1))
    with Checkpointer(verbs.store, committed := secrets.token_hex(8)) as ckpt:
        ckpt.commit(1, state)
    for run in (verbs.take_in(tmp_path / "in"), written, committed):
        assert nested(verbs.give_out(run, format=DCP)) == nested(tmp_path / "in")
    some = verbs.give_out(verbs.take_in(tmp_path / "in", prefix="app."), format=DCP, match=["app.model.*"])
    assert nested(some) == {"app": {"model": state["model"]}}


def test_a_backup_keeps_the_types_and_the_order_of_keys(verbs):
    saved = {7: torch.ones(2).numpy(), "b": {}, "a": [torch.zeros(1).numpy()]}
    run = verbs.take_in(verbs.give_out(verbs.commit(1, {"extra": saved}), format=DCP))
    with shardline.Checkpointer(verbs.store, run, rank=0, world_size=1, launch="a") as ckpt:
        ckpt.restore(state := {"extra": None})
    assert repr(state["extra"]) == repr(saved)


def tied_job(seed):
    torch.manual_seed(seed)
    model = torch.nn.Sequential(torch.nn.Embedding(9, 4), torch.nn.Linear(4, 4), torch.nn.Linear(4, 9))
    model[2].weight = model[0].weight
    return {"model": model, "optimizer": torch.optim.AdamW(model.parameters(), lr=0.1 / seed)}


def three_losses(model, optimizer):
    losses = []
    for _ in range(3):
        (loss := model(torch.arange(9)).square().mean()).backward()
        optimizer.step()
        optimizer.zero_grad()
        losses.append(loss.item())
    return losses


def test_a_model_with_tied_weights_and_its_optimizer_resume_from_imports(verbs, tmp_path):
    three_losses(**(old := tied_job(1)))
    dcp.save(dict(zip(old, get_state_dict(*old.values()), strict=True)), checkpoint_id=tmp_path / "tutorial")
    save_model(old["model"], tmp_path / "once.safetensors")
    fresh = verbs.restore(
        verbs.take_in(tmp_path / "once.safetensors", prefix="model."), {"model": tied_job(2)["model"]}
    )
    assert all(map(is_identical, fresh["model"].state_dict().values(), old["model"].state_dict().values()))
    with Checkpointer(verbs.store, run := secrets.token_hex(8)) as ckpt:
        ckpt.commit(3, old)
    backup, expected = verbs.give_out(run, format=DCP), three_losses(**old)
    assert nested(backup).keys() == old.keys() and nested(backup)["model"].keys() == old["model"].state_dict().keys()
    for folder in (tmp_path / "tutorial", backup):
        assert three_losses(**verbs.restore(verbs.take_in(folder), tied_job(2))) == expected


@needs_torch(2, 8, reason="fp4")
def test_fp4_goes_in_and_out_as_the_library_writes_it(verbs, tmp_path):
    pairs = torch.arange(12, dtype=torch.uint8).view(3, 4).view(torch.float4_e2m1fn_x2)
    save_file({"w": pairs}, tmp_path / "model.safetensors")
    run = verbs.take_in(tmp_path)
    assert is_identical(verbs.restore(run, {"w": torch.zeros(3, 4, dtype=torch.uint8).view(pairs.dtype)})["w"], pairs)
    assert is_identical(load_file(verbs.give_out(run) / "model.safetensors")["w"], pairs)


WHOLE = {"rows": torch.arange(28.0).view(7, 4), "few": torch.arange(8).view(4, 2), "copy": torch.tensor(5.0)}


def write_layouts(_, folder):
    from torch.distributed.checkpoint._extension import ZStandard
    from torch.distributed.checkpoint.filesystem import SerializationFormat

    state = WHOLE | {name: spread(WHOLE[name], mesh_of(-1), [Shard(axis)]) for axis, name in enumerate(["rows", "few"])}
    dcp.save(state, storage_writer=dcp.HuggingFaceStorageWriter(f"{folder}/pieces", save_distributed=True))
    two_files = dcp.HuggingFaceStorageWriter(f"{folder}/files", {"rows": 1, "copy": 1, "few": 2}, save_distributed=True)
    dcp.save(state, storage_writer=two_files)
    state |= {"lr": 0.5}
    dcp.save(state, storage_writer=dcp.FileSystemWriter(folder / "zstd", _extensions=[ZStandard()]))
    within = dcp.FileSystemWriter(folder / "within", serialization_format=SerializationFormat.SAFETENSORS)
    dcp.save(state, storage_writer=within)
    dcp.save(state | {"seed": dist.get_rank()}, checkpoint_id=folder / "alone", use_collectives=False)
    dcp.save({"rng": torch.tensor(dist.get_rank())}, checkpoint_id=folder / "differing", use_collectives=False)


@needs_torch(2, 9, reason="some of these layouts")
def test_every_layout_of_dcp_is_imported_unless_it_is_incomplete(healthy, verbs, tmp_path):
    from torch.distributed.checkpoint._consolidate_hf_safetensors import consolidate_safetensors_files

    on_ranks(healthy, 3, write_layouts, tmp_path)
    lr, seed = {"lr": None}, PerRank(None, merge=list)
    for name, values in {"pieces": {}, "files": {}, "zstd": lr, "within": lr, "alone": lr | {"seed": seed}}.items():
        run = verbs.take_in(tmp_path / name, ranks=3 if name in ("pieces", "files") else None)
        state = verbs.restore(run, {key: 0 * each for key, each in WHOLE.items()} | values)
        assert all(is_identical(state[key], each) for key, each in WHOLE.items()) and state.get("lr", 0.5) == 0.5, name
        assert verbs.said["left_out"] == []
    assert seed.value == [0, 1, 2]
    out = verbs.give_out(verbs.take_in(tmp_path / "pieces", ranks=3))
    dcp.load(state := {"rows": torch.zeros(7, 4)}, storage_reader=dcp.HuggingFaceStorageReader(str(out)))
    assert is_identical(state["rows"], WHOLE["rows"])

    (tmp_path / "joined").mkdir()
    consolidate_safetensors_files(f"{tmp_path}/pieces", f"{tmp_path}/joined", {"rows": 1})  # It takes no integers.
    state = verbs.restore(verbs.take_in(tmp_path / "joined"), {"rows": torch.zeros(7, 4)})
    assert is_identical(state["rows"], WHOLE["rows"])

    first, second, last = sorted((tmp_path / "pieces").iterdir())
    shutil.copytree(tmp_path / "pieces", tmp_path / "short", ignore=shutil.ignore_patterns(last.name))
    shutil.copy(first, tmp_path / "first.safetensors")
    (one_of_the_last_rank := max((tmp_path / "files").iterdir())).unlink()
    shutil.copy(first, next((tmp_path / "joined").glob("*.safetensors")))
    for name, ranks, words in [
        ("short", None, "with --ranks"),
        ("short", 3, f"lacks {last.name}"),
        ("files", 3, f"lacks {one_of_the_last_rank.name}"),
        ("first.safetensors", None, "with --ranks"),
        ("first.safetensors", 3, "lacks shard-00002"),
        ("pieces", 2, "more than 2 ranks"),
        ("joined", None, "its index counts"),
        ("zstd", 3, "leave out --ranks"),
        (out, 3, "leave out --ranks"),
    ]:
        with pytest.raises(InvalidInputError, match=words):
            verbs.take_in(tmp_path / name, ranks=ranks)

    shutil.move(second, tmp_path / "renamed.safetensors")
    (tmp_path / "alone" / "__2.metadata").unlink()
    refusals = {first: "one rank's", "pieces": "incomplete", "renamed.safetensors": "only a piece"}
    for name, words in (refusals | {"alone": "lacks __2", "differing": "'rng' that differ"}).items():
        with pytest.raises(InvalidInputError, match=words):
            verbs.take_in(tmp_path / name, ranks={"pieces": 3, "renamed.safetensors": 1}.get(name))
