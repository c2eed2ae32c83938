"""lightning_job.py STORE: trains each case on 2 ranks and stops it midway. On 3 ranks it then resumes each."""

import json
import os
import sys
from pathlib import Path
from unittest import mock

import lightning
import pytest
import torch
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint, Timer
from torch.distributed.fsdp import fully_shard
from torch.optim.lr_scheduler import MultiStepLR, ReduceLROnPlateau
from torch.utils.data import DataLoader, DistributedSampler
from torchdata.stateful_dataloader import StatefulDataLoader
from torchmetrics import MeanMetric

from shardline.lightning import ShardlineDDPStrategy, ShardlineStrategy
from shardline.torch import Checkpointer

RANK, RANKS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
BATCH, BATCHES, END = 12, 4, 10
CASES = {
    "snapshots": {"stop": 6, "is_sharded": True, "snapshot_every": 1},
    "end-of-epoch": {"stop": 4},
    "stateful-loader": {"stop": 2, "loader": StatefulDataLoader},
    "accumulation": {"stop": 3, "snapshot_every": 2, "accumulate_grad_batches": 2},
}


class Model(lightning.LightningModule):
    def __init__(self, is_sharded):
        super().__init__()
        self.net = torch.nn.Sequential(torch.nn.Embedding(50, 7), torch.nn.Linear(7, 50))
        self.is_sharded, self.losses, self.mean = is_sharded, [], MeanMetric()

    def configure_model(self):
        if self.is_sharded:
            fully_shard(self.net, mesh=self.device_mesh["data_parallel"])

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=0.05)
        plateau = {"scheduler": ReduceLROnPlateau(optimizer, patience=END), "monitor": "own", "interval": "step"}
        return [optimizer], [{"scheduler": MultiStepLR(optimizer, [7]), "interval": "step"}, plateau]

    def training_step(self, tokens, _):
        loss = torch.nn.functional.cross_entropy(self.net(tokens), tokens // 2)
        self.losses.append(self.trainer.strategy.reduce(loss.detach().clone()).item())
        self.log("own", float(RANK - self.global_step))
        self.mean.update(loss.detach())
        return loss

    def on_train_batch_end(self, *_):
        if self.trainer.accumulate_grad_batches == 2 and self.global_step == self.trainer.max_steps < END:
            self.trainer.save_checkpoint("side.ckpt")


def fit(run, seed, stop, is_sharded=False, snapshot_every=None, loader=DataLoader, path="shardline", **more):
    torch.manual_seed(seed)
    own = {
        "snapshot_every": snapshot_every,
        "options": {"keep_last": 2},
        "resume_from_held": run in ("held", "held-last"),
    }
    if isinstance(run, Checkpointer):
        strategy = ShardlineDDPStrategy(run, **own)
    elif is_sharded:
        strategy = ShardlineStrategy(sys.argv[1], run, data_parallel_size=RANKS, tensor_parallel_size=1, **own)
    else:
        strategy = ShardlineDDPStrategy(sys.argv[1], run, **own) if run else "ddp"
    callbacks = [ModelCheckpoint(run, every_n_train_steps=stop)] if run and not snapshot_every else []
    quiet = {"logger": False, "enable_progress_bar": False, "enable_model_summary": False}
    by_rank = [Timer(), EarlyStopping("own", patience=END)]  # Their states differ between the ranks.
    more |= {"callbacks": callbacks + by_rank, "enable_checkpointing": bool(callbacks), **quiet}
    trainer = lightning.Trainer(accelerator="cpu", devices=RANKS, strategy=strategy, max_steps=stop, **more)
    samples = range(BATCH * BATCHES)
    batches = loader(samples, BATCH // RANKS, sampler=DistributedSampler(samples, RANKS, RANK))
    (model := Model(is_sharded)).mean.persistent(not isinstance(run, Checkpointer))  # That would need `may_differ`.
    trainer.fit(model, batches, ckpt_path=path if run else None)
    return model.losses


def begin():
    for run, case in CASES.items():
        unbroken = fit(None, 0, END, accumulate_grad_batches=case.get("accumulate_grad_batches", 1))
        first = fit(run, 0, **case)
        assert first == pytest.approx(unbroken[: len(first)], rel=1e-5)
        Path(f"{run}-{RANK}.json").write_text(json.dumps(rest := unbroken[len(first) :]))
    assert Path("side.ckpt").is_file()  # As a step it would hide the snapshots.
    assert fit("from-a-file", 1, **case | {"stop": END, "path": "side.ckpt"}) == pytest.approx(rest, rel=1e-5)

    # While the first launch is open, nothing commits its snapshot. It ends as a crashed job does.
    with pytest.raises(InterruptedError), Checkpointer(sys.argv[1], "held") as ckpt:
        first = fit(ckpt, 0, 3, snapshot_every=3)
        assert ckpt.wait().status == "held" and not ckpt.steps()
        assert first + fit("held", 1, END, snapshot_every=END) == pytest.approx(fit(None, 0, END), rel=1e-5)
        raise InterruptedError
    end_with_nothing_left_to_train()


def end_with_nothing_left_to_train():
    """The first launch crashes at the last moment, so only a wait can see its snapshot committed."""

    def tear_down(strategy):
        with pytest.raises(InterruptedError), first:
            raise InterruptedError
        with mock.patch.object(Checkpointer, "close", lambda ckpt: (listed.extend(ckpt.steps()), close(ckpt))):
            teardown(strategy)

    listed, teardown, close = [], ShardlineDDPStrategy.teardown, Checkpointer.close
    fit(first := Checkpointer(sys.argv[1], "held-last"), 0, 3, snapshot_every=3)
    assert first.wait().status == "held"
    with mock.patch.object(ShardlineDDPStrategy, "teardown", tear_down):
        assert fit("held-last", 1, 3, snapshot_every=3) == [] and listed == [1]


def resume():
    for run, case in CASES.items():
        expected = json.loads(Path(f"{run}-0.json").read_text())
        losses = fit(run, 1, **case | {"stop": END})
        assert expected and losses == pytest.approx(expected, rel=1e-5), (run, losses, expected)


begin() if RANKS == 2 else resume()
