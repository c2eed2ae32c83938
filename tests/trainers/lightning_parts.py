"""A small Lightning program, and the means to run it as jobs that may die."""

import multiprocessing
import os
import pickle
import signal
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

import lightning
import pytest
import torch
import torch._dynamo  # Each job's first optimizer would import it.
from harness import PATIENCE
from lightning.pytorch.strategies import DDPStrategy, ModelParallelStrategy
from one_gloo_thread import use_one_gloo_thread
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch.utils.data import DataLoader, DistributedSampler

from shardline.lightning import ShardlineDDPStrategy, ShardlineStrategy
from shardline.local.ports import Ports

KILLED = "killed"
BATCHES = 4


class Net(lightning.LightningModule):
    """`trained` counts its batches, and so tells checkpoints apart. `scores` are its validation losses by epoch."""

    def __init__(self, scores=(), seed=0, has_norm=False):
        super().__init__()
        torch.manual_seed(seed)
        self.body = torch.nn.Embedding(32, 6)
        self.norm = torch.nn.BatchNorm1d(6, affine=False) if has_norm else torch.nn.Identity()
        self.head = torch.nn.Linear(6, 4)
        self.register_buffer("trained", torch.tensor(0))
        self.scores, self.batches = scores, []

    def configure_model(self):
        if self.device_mesh and not isinstance(self.head.weight, DTensor):
            for layer in self.body, self.head:
                fully_shard(layer, mesh=self.device_mesh["data_parallel"])

    def configure_optimizers(self):
        return torch.optim.Adam([each for each in self.parameters() if each.requires_grad], 0.05)

    def forward(self, tokens):
        return torch.nn.functional.cross_entropy(self.head(self.norm(self.body(tokens))), tokens % 4)

    def training_step(self, tokens):
        self.trained += 1
        self.batches.append((self.current_epoch, tokens.tolist()))
        return self(tokens)

    def validation_step(self, tokens):
        score = self.scores[self.current_epoch] if self.scores else self.trained.item() * 5 % 13
        self.log("score", float(score), batch_size=1)

    def test_step(self, tokens):
        pass


class Death(lightning.Callback):
    """Ends the job at that call of a hook, once its saves have their outcomes."""

    def __init__(self, hook, call, how="kill"):
        self._left, self._how = call, how
        setattr(self, hook, self._count)

    def _count(self, trainer, *_):
        self._left -= 1
        if self._left:
            return
        if run := getattr(trainer.strategy, "_run", None):
            run.ckpt.wait()
        trainer.strategy.barrier()
        if self._how == "raise":
            raise InterruptedError
        os.kill(os.getpid(), signal.SIGKILL if self._how == "kill" else signal.SIGTERM)


def data(kind=DataLoader):
    ranks, rank = int(os.environ["WORLD_SIZE"]), int(os.environ["RANK"])
    return kind(tokens := range(BATCHES * 6), 6 // ranks, sampler=DistributedSampler(tokens, ranks, rank))


def make_trainer(*callbacks, is_stock=False, is_sharded=False, ours=None, **options):
    ranks, ours = int(os.environ["WORLD_SIZE"]), {"store": os.environ["STORE"], "run": "run"} | (ours or {})
    if is_sharded:
        mesh = {"data_parallel_size": ranks, "tensor_parallel_size": 1}
        strategy = ModelParallelStrategy(**mesh) if is_stock else ShardlineStrategy(**ours, **mesh)
    else:
        strategy = DDPStrategy() if is_stock else ShardlineDDPStrategy(**ours)
    options |= {"enable_progress_bar": False, "enable_model_summary": False, "num_sanity_val_steps": 0}
    return lightning.Trainer(
        accelerator="cpu", devices=ranks, strategy=strategy, callbacks=list(callbacks), logger=False, **options
    )


def weights_of(module):
    entries = module.state_dict().items()
    return {key: (each.full_tensor() if isinstance(each, DTensor) else each).tolist() for key, each in entries}


def loaded(path, *callbacks, model=None, **options):
    """Return a model as a new Trainer tests it."""
    model = model or Net(seed=9)
    make_trainer(*callbacks, **options).test(model, data(), ckpt_path=path, verbose=False, weights_only=False)
    return model


@pytest.fixture(scope="module")
def parent_of_jobs():
    """It imports Lightning once. The shared fork server has whatever the first test asked for."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        yield pool


@pytest.fixture
def job(parent_of_jobs, hosted_folder, tmp_path):
    """Runs a function on new ranks in a folder, and returns rank 0's result or `KILLED`."""

    def run(work, *arguments, ranks=1, folder="job"):
        (tmp_path / folder).mkdir(exist_ok=True)
        env = os.environ | {"STORE": hosted_folder.store, "WORLD_SIZE": str(ranks), "LOCAL_WORLD_SIZE": str(ranks)}
        return parent_of_jobs.submit(_job, tmp_path / folder, env, work, arguments).result()

    return run


def _job(folder, env, work, arguments):
    with closing(Ports()) as ports, tempfile.TemporaryDirectory() as scratch:
        env |= {"MASTER_PORT": str(ports.claim_any()), "TORCHELASTIC_RUN_ID": "job", "GROUP_RANK": "0"}
        files = [Path(scratch, str(rank)) for rank in range(int(env["WORLD_SIZE"]))]
        fork = multiprocessing.get_context("fork").Process
        ranks = [fork(target=_rank, args=(folder, env, work, arguments, file)) for file in files]
        for each in ranks:
            each.start()
        for each in ranks:
            each.join(2 * PATIENCE)
        for each in (hung := [each for each in ranks if each.is_alive()]):
            each.kill()
        ends = [pickle.loads(file.read_bytes()) if file.exists() else (KILLED, "") for file in files]
    assert not (errors := "".join(error for _, error in ends)), errors
    assert not hung and {each.exitcode for each in ranks} <= {0, -signal.SIGKILL}
    return ends[0][0]


def _rank(folder, env, work, arguments, file):
    os.chdir(folder)
    os.environ.clear()
    os.environ.update(env, RANK=file.name, LOCAL_RANK=file.name)
    use_one_gloo_thread()
    try:
        end = work(*arguments), ""
    except BaseException:
        end = None, traceback.format_exc()
    file.write_bytes(pickle.dumps(end))
