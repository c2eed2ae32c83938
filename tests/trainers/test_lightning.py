"""The Lightning example, under a real torchrun."""

import secrets
from pathlib import Path

import pytest
from harness import Cluster
from integration.torch.test_torchrun import ROOT, output_of, torchrun
from torch.distributed.checkpoint import FileSystemReader

from shardline import InvalidInputError
from shardline.lightning import ShardlineStrategy
from shardline.lightning.files import pointer_at


def losses(cluster: Cluster, run: str, ranks: int, steps: int, save_every: int) -> dict[int, float]:
    options = "--store", cluster.store, "--name", run, "--steps", steps, "--save-every", save_every
    with torchrun(cluster, ranks, ROOT / "examples" / "train_lightning.py", *options) as launcher:
        lines = [line.split() for line in output_of(launcher).splitlines() if line.startswith("step ")]
    return {int(words[1].rstrip(":")): float(words[-1]) for words in lines}


def test_the_example_resumes_on_another_world_size(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (folder := tmp_path / "empty").mkdir()
    monkeypatch.chdir(folder)
    uninterrupted = losses(cluster, "uninterrupted", ranks=2, steps=8, save_every=1)
    assert cluster.steps("uninterrupted") == [6, 7, 8]  # No save was skipped.

    assert list(losses(cluster, "run", ranks=2, steps=3, save_every=3)) == [1, 2, 3]
    resumed = losses(cluster, "run", ranks=3, steps=8, save_every=3)
    assert resumed == pytest.approx({step: uninterrupted[step] for step in range(4, 9)}, rel=1e-5)
    assert cluster.steps("run") == [1, 2]
    assert sorted(pointer_at(str(each))[:2] for each in folder.glob("*/*")) == [("run", 2), ("uninterrupted", 8)]


WITH_WEIGHTS_ONLY = """
import sys
sys.path.insert(0, sys.argv.pop(1))
import lightning, train_lightning
usual = lightning.Trainer
weights = train_lightning.ModelCheckpoint("weights", "{step}", every_n_train_steps=1, save_weights_only=True)
lightning.Trainer = lambda callbacks, **options: usual(callbacks=[*callbacks, weights], **options)
train_lightning.main()
"""


def test_a_checkpoint_of_only_the_weights_goes_to_its_path_and_replaces_no_step(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    (program := tmp_path / "program.py").write_text(WITH_WEIGHTS_ONLY)
    options = "--store", healthy.store, "--name", (run := secrets.token_hex(8)), "--steps", 3, "--save-every", 2
    with torchrun(healthy, 1, program, ROOT / "examples", *options) as launcher:
        output_of(launcher)
    assert healthy.steps(run) == [1]
    (folder,) = (tmp_path / "weights").iterdir()
    assert "state_dict.net.0.weight" in FileSystemReader(folder).read_metadata().state_dict_metadata
    assert list(losses(healthy, run, ranks=1, steps=4, save_every=2)) == [3, 4]


THEN_TEST = """
import sys
sys.path.insert(0, sys.argv.pop(1))
import lightning, shardline, train_lightning
mode, usual = sys.argv.pop(1), lightning.Trainer

class Model(train_lightning.Model):
    def configure_model(self):
        if not hasattr(self.net, "unshard"):
            super().configure_model()
    def training_step(self, *arguments):
        self.log("score", float(self.global_step))
        return super().training_step(*arguments)
    def test_step(self, *_):
        pass
    def on_load_checkpoint(self, checkpoint):
        print("loaded", checkpoint["global_step"], flush=True)

class Trainer(usual):
    def __init__(self, callbacks, **options):
        best = train_lightning.ModelCheckpoint(monitor="score", mode=mode, save_top_k=2, every_n_train_steps=2)
        super().__init__(callbacks=[best], **options)
    def fit(self, model, *arguments, **options):
        if not any(each.run == sys.argv[4] for each in shardline.Admin(sys.argv[2]).checkpoints()):
            options["ckpt_path"] = None
        if not options["ckpt_path"]:
            super().fit(model, *arguments, **options)
        self.test(model, range(1), ckpt_path=options["ckpt_path"] or "best", verbose=False)

lightning.Trainer, train_lightning.Model = Trainer, Model
train_lightning.main()
"""


@pytest.mark.parametrize(("mode", "best"), [("max", 4), ("min", 2)])
def test_a_test_after_fit_loads_the_best_step(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mode: str, best: int
) -> None:
    monkeypatch.chdir(tmp_path)
    (program := tmp_path / "program.py").write_text(THEN_TEST)
    options = "--store", healthy.store, "--name", secrets.token_hex(8), "--steps", 4
    with torchrun(healthy, 1, program, ROOT / "examples", mode, *options) as launcher:
        assert f"loaded {best}" in output_of(launcher)


def test_a_new_process_can_test_a_saved_run(healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    (program := tmp_path / "program.py").write_text(THEN_TEST)
    losses(healthy, run := secrets.token_hex(8), ranks=1, steps=2, save_every=2)
    with torchrun(healthy, 1, program, ROOT / "examples", "max", "--store", healthy.store, "--name", run) as launcher:
        assert "loaded 2" in output_of(launcher)


def test_the_best_step_may_be_from_before_a_restart(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    resumes = THEN_TEST.replace('if not options["ckpt_path"]:', "if True:").replace('options["ckpt_path"] or ', "")
    (program := tmp_path / "program.py").write_text(resumes)
    options = "--store", healthy.store, "--name", secrets.token_hex(8), "--steps"
    for steps in (4, 6):
        with torchrun(healthy, 1, program, ROOT / "examples", "min", *options, steps) as launcher:
            assert output_of(launcher).rpartition("loaded ")[2].startswith("2")


def test_a_path_is_never_taken_for_the_latest_step(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    both = "[best, train_lightning.ModelCheckpoint(every_n_train_steps=4)]"
    text = THEN_TEST.replace("save_top_k=2", "save_weights_only=True").replace("[best]", both)
    unknown = 'try:\n            self.test(model, range(1), ckpt_path="absent")\n        except FileNotFoundError:'
    text = text.replace("verbose=False)", f"verbose=False)\n        {unknown}\n            print('no such path')")
    (program := tmp_path / "program.py").write_text(text)
    options = "--store", healthy.store, "--name", secrets.token_hex(8), "--steps", 4
    with torchrun(healthy, 1, program, ROOT / "examples", "min", *options) as launcher:
        output = output_of(launcher)
    assert "loaded 2" in output and "no such path" in output


def test_a_step_comes_before_an_older_file_at_its_path(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    (tmp_path / "last.ckpt").mkdir()
    fit = "super().fit(model, *arguments, **options)"
    text = THEN_TEST.replace(fit, f"{fit}; return self.save_checkpoint('last.ckpt')")
    (program := tmp_path / "program.py").write_text(text.replace('options["ckpt_path"] or "best"', '"last.ckpt"'))
    options = "--store", healthy.store, "--name", secrets.token_hex(8), "--steps", 3
    for _ in range(2):
        with torchrun(healthy, 1, program, ROOT / "examples", "min", *options) as launcher:
            output = output_of(launcher)
    assert "loaded 3" in output


IN_TURNS = """
import sys
sys.path.insert(0, sys.argv.pop(1))
import copy, lightning, train_lightning

class Trainer(lightning.Trainer):
    def fit(self, *arguments, **options):
        super().fit(*arguments, **options)
        reader, loaded = copy.copy(self.strategy), []  # It knows only what another job would.
        for step in (1, 2, 3, 4):
            self.fit_loop.epoch_loop.automatic_optimization.optim_progress.optimizer.step.total.completed = step
            self.save_checkpoint("model.ckpt", weights_only=step == 3)
            reader.optimizers = [] if step == 3 else self.optimizers
            loaded.append(reader.load_checkpoint("model.ckpt", False)["global_step"])
        print("loaded", loaded)

lightning.Trainer = Trainer
train_lightning.main()
"""


def test_a_path_stands_for_what_was_last_saved_under_it_by_any_job(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    (program := tmp_path / "program.py").write_text(IN_TURNS)
    options = "--store", healthy.store, "--name", secrets.token_hex(8), "--steps", 1
    with torchrun(healthy, 1, program, ROOT / "examples", *options) as launcher:
        assert "loaded [1, 2, 3, 4]" in output_of(launcher)


WITH_ANOTHER_JOB = """
import sys
sys.path.insert(0, sys.argv.pop(1))
import copy, os, lightning, pytest, shardline, train_lightning
import contextlib, torch.distributed as dist
from unittest import mock

dist.init_process_group("gloo")
opened, usual = contextlib.ExitStack(), train_lightning.ShardlineStrategy

def with_one_checkpointer(store, run, **options):
    return usual(opened.enter_context(shardline.torch.Checkpointer(store, run)), **options)

train_lightning.ShardlineStrategy = with_one_checkpointer
OWN = "hpc_ckpt_1.ckpt"  # Lightning saves under this name when Slurm preempts the job.

class Trainer(lightning.Trainer):
    def save(self, step, path, **options):
        self.fit_loop.epoch_loop.automatic_optimization.optim_progress.optimizer.step.total.completed = step
        self.save_checkpoint(path, **options)

    def fit(self, *arguments, **options):
        super().fit(*arguments, **options)
        other = copy.copy(self.strategy)
        load = lambda path: other.load_checkpoint(path, False)["global_step"]
        bias = self.lightning_module.net[1].bias
        weight = lambda: bias.detach().full_tensor().tolist()
        with opened:
            CASE

lightning.Trainer = Trainer
train_lightning.main()
"""
CASES = {
    "an older step's paths do not replace the latest's": (
        "self.save(1, 'a'); self.save(1, 'b'); self.save(2, 'b'); load('a')",
        "self._accelerator_connector.strategy = other; self.save(3, 'c')",
        "print('right', load('b') == 2)",
    ),
    "a resume learns what has been saved since the last load": (
        "self.save(1, 'a'); load('a'); self.save(2, 'a'); self.save(2, 'shardline'); load('shardline')",
        "self._accelerator_connector.strategy = other; self.save(3, 'c')",
        "print('right', load('a') == 2)",
    ),
    "the folder may be read-only": (
        "with mock.patch('pathlib.Path.unlink', side_effect=OSError('Read-only file system')):",
        "    self.save(1, 'a'); self.save(2, 'b'); self.strategy.remove_checkpoint('a')",
        "print('right', load('b') == 2)",
    ),
    "a save after a load of another step leaves its step to the paths that name it": (
        "self.save(1, 'a'); first = weight(); self.lightning_module.net[1].bias.detach().add_(1)",
        "self.save(2, OWN); second = weight(); self.strategy.load_checkpoint('a', False); self.save(2, 'c')",
        "print('right', [load(each) and weight() for each in (OWN, 'c', 'shardline')] == [second, first, second])",
    ),
    "so does a save after a change of the weights, and no other": (
        "self.save(1, 'a'); first = weight(); self.save(1, 'same')",
        "with train_lightning.torch.no_grad(): bias.add_(1)",
        "second = weight(); self.save(1, 'b')",
        "print('right', [load(each) and weight() for each in 'ab'] == [first, second] and os.path.isdir('same'))",
    ),
    "the module may have a state_dict that takes no options": (
        "usual = self.lightning_module.state_dict; self.lightning_module.state_dict = lambda: usual()",
        "self.save(1, 'a'); self.save(1, 'b')",
        "print('right', load('b') == 1 and os.path.isdir('b'))",
    ),
    "a link that is made over a path does not give that path's step to its target": (
        "self.save(1, 'a'); self.save(2, 'b'); os.rename('b', 'away'); os.symlink('a', 'b')",
        "print('right', load('a') == load('b') == 1)",
    ),
    "a callback that saves other weights within fit replaces no step": (
        "self.state.fn, self.state.status = 'fit', 'running'; self.save(1, 'a'); first = weight()",
        "with train_lightning.torch.no_grad(): bias.add_(1)",
        "second = weight(); self.save(1, 'b')",
        "print('right', [load(each) and weight() for each in 'ab'] == [first, second])",
    ),
    "a write through data replaces no step, and is not resumed from": (
        "self.save(1, OWN); first = weight(); bias.data.add_(1); second = weight(); self.save(1, 'b')",
        "print('right', [load(each) and weight() for each in (OWN, 'b', 'shardline')] == [first, second, first])",
    ),
    "no number of saves after fit retires the step that fit resumes from": (
        "self.state.status = 'running'; self.save(1, OWN); first = weight()",
        "self.state.status = 'finished'; bias.data.add_(1); second = weight()",
        "for each in 'bcde': self.save(2, each)",
        "print('right', [load(each) and weight() for each in ('shardline', *'bcde')] == [first, *[second] * 4])",
    ),
    "averages that are saved within fit, at a batch of their own, are not resumed from": (
        "self.state.status = 'running'; self.save(1, OWN); first = weight(); bias.data.add_(1)",
        "self.save(2, 'average')",
        "print('right', [load('average'), load('shardline'), weight()] == [2, 1, first])",
    ),
    "fit begins a run that has only such averages": (
        "self.state.status = 'running'; self.save(1, 'average')",
        "assert not other.load_checkpoint('shardline')",
        "print('right', load('average') == 1)",
    ),
    "fit resumes from what Lightning saves on an exception": (
        "self.callbacks.append(callback := lightning.pytorch.callbacks.OnExceptionCheckpoint('.'))",
        "self.state.status = 'interrupted'; self.save(1, OWN); self.save(2, callback.ckpt_path)",
        "print('right', load('shardline') == 2)",
    ),
    "a program may say where fit resumes": (
        "self.save(1, 'a'); bias.data.add_(1); second = weight(); self.save(1, 'shardline'); load('a')",
        "print('right', load('shardline') and weight() == second)",
    ),
    "a path may be relative or a link": (
        "self.save(1, os.path.realpath('a')); self.save(2, 'b'); os.symlink('a', 'link')",
        "print('right', load('a') == load('link') == 1)",
    ),
    "two spellings stand for the same step": (
        "self.save(1, 'a'); self.save(2, os.path.realpath('a')); self.save(3, os.path.realpath('b'))",
        "self.save(4, './b'); own = self.strategy.load_checkpoint('a', False)['global_step']",
        "print('right', (own, load('a'), load(os.path.realpath('b'))) == (2, 2, 4))",
    ),
    "to remove a link leaves the step that it leads to": (
        "self.save(1, OWN); os.symlink(OWN, 'link'); self.strategy.remove_checkpoint('link'); self.save(2, 'b')",
        "print('right', load(OWN) == 1)",
    ),
    "an older step does not bring back a path that has gone to the weights": (
        "self.save(1, 'a'); self.save(1, 'b'); self.save(2, 'a', weights_only=True)",
        "self.strategy.load_checkpoint('b', False); self.save(3, 'c'); other.optimizers = []",
        "print('right', load('a') == 2)",
    ),
}


EACH_CASE = """
import traceback
arguments = sys.argv
for number, (name, lines) in enumerate(CASES.items()):
    os.makedirs(folder := os.path.join(os.path.dirname(__file__), str(number)))
    os.chdir(folder)
    sys.argv = [*arguments[:-1], f"{arguments[-1]}-{number}"]
    print("case", name)
    try:
        train_lightning.main()
    except Exception:
        print("raised", repr(traceback.format_exc()))
"""


def test_another_job_finds_what_a_path_stands_for(healthy: Cluster, tmp_path: Path) -> None:
    """One process runs all cases, each in a run and a folder of its own."""
    text = WITH_ANOTHER_JOB.replace("CASE", "exec('\\n'.join(lines), globals() | locals())")
    text = text.replace("train_lightning.main()", EACH_CASE.replace("CASES", repr(CASES)))
    (program := tmp_path / "program.py").write_text(text)
    options = "--store", healthy.store, "--steps", 1, "--name", secrets.token_hex(8)
    with torchrun(healthy, 1, program, ROOT / "examples", *options) as launcher:
        said = [line for line in output_of(launcher).splitlines() if line.startswith(("case", "right", "raised"))]
    assert said == [line for case in CASES for line in (f"case {case}", "right True")]


SEVERAL_TRAINERS = """
import sys
sys.path.insert(0, sys.argv[1])
from train_lightning import *
import torch.distributed as dist
from shardline.lightning import LATEST
from shardline.torch import Checkpointer

weight = lambda model: model.net[1].bias.detach().full_tensor().tolist()
saved = {}

class Raw(Model):
    def __init__(self):
        super().__init__()
        self.automatic_optimization = False
    def training_step(self, samples, *_):
        self.manual_backward(super().training_step(samples))
        self.optimizers(use_pl_optimizer=False).step()
    def on_train_batch_end(self, outputs, batch, index):
        saved[f"raw-{index}"] = saved[LATEST] = weight(self)
        self.trainer.save_checkpoint(f"raw-{index}")
        self.trainer.save_checkpoint(LATEST)

class Averaging(Model):
    def on_train_batch_end(self, outputs, batch, index):
        if index < 2:  # After the third batch only an average is saved.
            saved[LATEST] = weight(self)

class SavesAnAverage(lightning.Callback):  # Lightning calls this before the ModelCheckpoint.
    def on_train_batch_end(self, trainer, model, *_):
        model.net[1].bias.data.mul_(2)
        saved["average"] = weight(model)
        trainer.save_checkpoint("average")
        model.net[1].bias.data.div_(2)

def fit_and_check(model, batches, *callbacks, then_save=None):
    strategy = ShardlineStrategy(ckpt, options={"keep_last": 20}, data_parallel_size=2, tensor_parallel_size=1)
    options = {"enable_checkpointing": bool(callbacks), "logger": False, "enable_progress_bar": False, "max_epochs": 1}
    trainer = lightning.Trainer(accelerator="cpu", devices=2, strategy=strategy, callbacks=list(callbacks), **options)
    trainer.fit(model, DataLoader(range(batches * BATCH), BATCH // 2))
    if then_save:
        saved[then_save] = saved[LATEST] = weight(model)
        trainer.save_checkpoint(then_save)
        trainer.save_checkpoint(LATEST)
    for path, expected in saved.items():
        strategy.load_checkpoint(path)
        assert weight(model) == expected, path

dist.init_process_group("gloo")
with Checkpointer(*sys.argv[2:], keep_last=20) as ckpt:
    fit_and_check(Raw(), 3)
    fit_and_check(Averaging(), 2, SavesAnAverage(), ModelCheckpoint(every_n_train_steps=1))
    fit_and_check(Averaging(), 3, SavesAnAverage(), ModelCheckpoint(every_n_train_steps=2))
    fit_and_check(Model(), 2, then_save="third")
    fit_and_check(Model(), 2, then_save="fourth")
dist.destroy_process_group()
"""


def test_no_save_replaces_another_and_fit_resumes_from_the_last_trained_weights(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The Trainers share a run. In one `global_step` never moves, and the others all reach the same."""
    monkeypatch.chdir(tmp_path)
    (program := tmp_path / "program.py").write_text(SEVERAL_TRAINERS)
    with torchrun(healthy, 2, program, ROOT / "examples", healthy.store, run := secrets.token_hex(8)) as launcher:
        output_of(launcher)
    assert healthy.steps(run) == list(range(1, 9))
    saved = {each.parent.name for each in tmp_path.glob("*/meta.pt")}
    assert saved == {"raw-0", "raw-1", "raw-2", "average", "third", "fourth"}


WITH_CALLBACKS = """
import sys
sys.path.insert(0, sys.argv[1])
from lightning.pytorch.callbacks import BaseFinetuning, EMAWeightAveraging
from train_lightning import *
import torch.distributed as dist
from shardline.lightning import LATEST
from shardline.torch import Checkpointer

class Unsharded(Model):
    def configure_model(self):
        pass
    def configure_optimizers(self):
        return torch.optim.AdamW(each for each in self.parameters() if each.requires_grad)

class Thawing(BaseFinetuning):
    def freeze_before_training(self, model):
        self.freeze(model.net[0])
    def finetune_function(self, model, epoch, optimizer):
        if epoch == 1:
            self.unfreeze_and_add_param_group(model.net[0], optimizer)

weights = lambda model: [each.tolist() for each in model.parameters()]

def fit(run, callback, epochs, path=None):
    torch.manual_seed(bool(path))
    with Checkpointer(sys.argv[2], f"{sys.argv[3]}-{run}") as ckpt:
        strategy = ShardlineStrategy(ckpt, data_parallel_size=1, tensor_parallel_size=1)
        callbacks = [callback, saving := ModelCheckpoint(run, save_last="link")]
        options = {"logger": False, "enable_progress_bar": False, "max_epochs": epochs, "callbacks": callbacks}
        trainer = lightning.Trainer(accelerator="cpu", strategy=strategy, **options)
        trainer.fit(model := Unsharded(), DataLoader(range(2 * BATCH), BATCH), ckpt_path=path)
        at_the_end = weights(model)
        strategy.load_checkpoint(saving.last_model_path)
        assert weights(model) == at_the_end
    return at_the_end

dist.init_process_group("gloo")
fit("average", EMAWeightAveraging(decay=0.5), 2)
assert fit("average", EMAWeightAveraging(decay=0.5), 4, LATEST) == fit("unbroken", EMAWeightAveraging(decay=0.5), 4)
fit("thaw", Thawing(), 2)
assert fit("thaw", Thawing(), 4, LATEST) == fit("thawed", Thawing(), 4)
dist.destroy_process_group()
"""


def test_averages_and_links_and_an_optimizer_that_has_grown_resume(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """`fit` ends with the averages in the model, and a path stands for those too, as Lightning's own files do."""
    monkeypatch.chdir(tmp_path)
    (program := tmp_path / "program.py").write_text(WITH_CALLBACKS)
    with torchrun(healthy, 1, program, ROOT / "examples", healthy.store, secrets.token_hex(8)) as launcher:
        output_of(launcher)


def test_both_strategies_go_on_with_their_data_from_a_folder(
    hosted_folder: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    for ranks in (2, 3):
        with torchrun(hosted_folder, ranks, Path(__file__).with_name("lightning_job.py"), "./store") as launcher:
            output_of(launcher)
    assert hosted_folder.steps("snapshots") == [6, 10]


@pytest.mark.parametrize(("wrong", "named"), [({"run": ""}, "run"), ({"snapshot_every": 0}, "snapshot_every")])
def test_a_wrong_argument_is_refused_at_once(tmp_path: Path, wrong: dict[str, object], named: str) -> None:
    with pytest.raises(InvalidInputError, match=named):
        ShardlineStrategy(tmp_path, **{"run": "run"} | wrong)
