"""The Lightning example, under a real torchrun."""

import secrets
from pathlib import Path

import pytest
from harness import Cluster
from integration.torch.test_torchrun import ROOT, output_of, torchrun
from torch.distributed.checkpoint import FileSystemReader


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
    assert cluster.steps("run") == [3, 6]
    assert not any(folder.iterdir())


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
    assert healthy.steps(run) == [2]
    folder, mark = sorted((tmp_path / "weights").iterdir())
    assert mark.name == f"{folder.name}.newest"
    assert "state_dict.net.0.weight" in FileSystemReader(folder).read_metadata().state_dict_metadata
    assert list(losses(healthy, run, ranks=1, steps=4, save_every=2)) == [3, 4]


THEN_TEST = """
import sys
sys.path.insert(0, sys.argv.pop(1))
import lightning, train_lightning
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
        reader.step_of_path, reader.saved_paths = {}, set()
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
import copy, os, lightning, shardline, train_lightning
from unittest import mock

class Trainer(lightning.Trainer):
    def save(self, step, path, **options):
        self.fit_loop.epoch_loop.automatic_optimization.optim_progress.optimizer.step.total.completed = step
        self.save_checkpoint(path, **options)

    def fit(self, *arguments, **options):
        super().fit(*arguments, **options)
        other = copy.copy(self.strategy)
        other.step_of_path, other.saved_paths = {}, set()
        load = lambda path: other.load_checkpoint(path, False)["global_step"]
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
        "self.save(1, 'a'); load('a'); self.save(2, 'a'); load('shardline')",
        "self._accelerator_connector.strategy = other; self.save(3, 'c')",
        "print('right', load('a') == 2)",
    ),
    "a failed save leaves the path to the weights": (
        "self.save(1, 'a'); self.save(2, 'a', weights_only=True)",
        "other.optimizers, self.strategy.ckpt = [], mock.Mock()",
        "self.strategy.ckpt.save().wait.return_value = shardline.Outcome('failed', 'A rank has died.')",
        "self.save(3, 'a')",
        "print('right', load('a') == 2)",
    ),
    "the folder may be read-only": (
        "with mock.patch('pathlib.Path.unlink', side_effect=OSError('Read-only file system')):",
        "    self.save(1, 'a'); self.save(2, 'b'); self.strategy.remove_checkpoint('a')",
        "print('right', load('b') == 2)",
    ),
    "a save after a load of another step leaves its step to the paths that name it": (
        "weight = lambda: self.lightning_module.net[1].bias.detach().full_tensor().tolist()",
        "self.save(1, 'a'); first = weight(); self.lightning_module.net[1].bias.detach().add_(1)",
        "self.save(2, 'b'); second = weight(); self.strategy.load_checkpoint('a', False); self.save(2, 'c')",
        "print('right', [load(each) and weight() for each in ('b', 'c', 'shardline')] == [second, first, second])",
    ),
    "so does a save after a change of the weights, and no other": (
        "bias = self.lightning_module.net[1].bias; weight = lambda: bias.detach().full_tensor().tolist()",
        "self.save(1, 'a'); first = weight(); self.save(1, 'same')",
        "with train_lightning.torch.no_grad(): bias.add_(1)",
        "second = weight(); self.save(1, 'b')",
        "print('right', [load(each) and weight() for each in 'ab'] == [first, second] and not os.path.exists('same'))",
    ),
    "the module may have a state_dict that takes no options": (
        "usual = self.lightning_module.state_dict; self.lightning_module.state_dict = lambda: usual()",
        "self.save(1, 'a'); self.save(1, 'b')",
        "print('right', load('b') == 1 and not os.path.exists('b'))",
    ),
    "a link that is made over a path does not give that path's step to its target": (
        "self.save(1, 'a'); self.save(2, 'b'); os.symlink('a', 'b')",
        "print('right', load('a') == load('b') == 1)",
    ),
    "a callback that saves other weights within fit replaces no step": (
        "bias = self.lightning_module.net[1].bias; weight = lambda: bias.detach().full_tensor().tolist()",
        "self.state.fn, self.state.status = 'fit', 'running'; self.save(1, 'a'); first = weight()",
        "with train_lightning.torch.no_grad(): bias.add_(1)",
        "second = weight(); self.save(1, 'b')",
        "print('right', [load(each) and weight() for each in 'ab'] == [first, second])",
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
    "an older table may have two spellings": (
        "self.save(1, 'x'); self.save(2, 'y'); real = os.path.realpath",
        "self.strategy.step_of_path = {'a': 1, real('a'): 2, 'b': 2, real('b'): 1, 'c': 1}; self.save(3, 'z')",
        "print('right', [load(each) for each in ('a', 'b', real('b'), 'c')] == [2, 2, 2, 1])",
    ),
    "to remove a link leaves the step that it leads to": (
        "self.save(1, 'a'); os.symlink('a', 'link'); self.strategy.remove_checkpoint('link'); self.save(2, 'b')",
        "print('right', load('a') == 1)",
    ),
    "an older step does not bring back a path that has gone to the weights": (
        "self.save(1, 'a'); self.save(1, 'b'); self.save(2, 'a', weights_only=True); os.remove('a.newest')",
        "self.strategy.load_checkpoint('b', False); self.save(3, 'c'); other.optimizers = []",
        "print('right', load('a') == 2)",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_another_job_finds_what_a_path_stands_for(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, case: str
) -> None:
    monkeypatch.chdir(tmp_path)
    (program := tmp_path / "program.py").write_text(WITH_ANOTHER_JOB.replace("CASE", "\n        ".join(CASES[case])))
    options = "--store", healthy.store, "--name", secrets.token_hex(8), "--steps", 1
    with torchrun(healthy, 1, program, ROOT / "examples", *options) as launcher:
        assert "right True" in output_of(launcher)


def test_all_ranks_save_rank_0_s_paths(healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    case = (
        "self.strategy.ckpt, self.strategy.step_of_path = mock.Mock(), {f'rank {self.global_rank}': 0}",
        "self.save(1, 'a')",
        "assert 'rank 0' in self.strategy.ckpt.save.call_args.args[1]['rest'][0]['step_of_path']",
        "print('right', flush=True)",
    )
    (program := tmp_path / "program.py").write_text(WITH_ANOTHER_JOB.replace("CASE", "\n        ".join(case)))
    options = "--store", healthy.store, "--name", secrets.token_hex(8), "--steps", 1
    with torchrun(healthy, 2, program, ROOT / "examples", *options) as launcher:
        assert output_of(launcher).count("right") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-lightning-second-save-replaces-the-step.md")
def test_a_save_after_a_write_through_data_replaces_no_step(
    healthy: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    case = (
        "bias = self.lightning_module.net[1].bias; weight = lambda: bias.detach().full_tensor().tolist()",
        "self.save(1, 'a'); first = weight(); bias.data.add_(1); self.save(1, 'b'); self.strategy.ckpt.wait()",
        "print('right', load('a') and weight() == first)",
    )
    (program := tmp_path / "program.py").write_text(WITH_ANOTHER_JOB.replace("CASE", "\n        ".join(case)))
    options = "--store", healthy.store, "--name", secrets.token_hex(8), "--steps", 1
    with torchrun(healthy, 1, program, ROOT / "examples", *options) as launcher:
        output = output_of(launcher)
    assert output.split("right ")[1].startswith("True")
