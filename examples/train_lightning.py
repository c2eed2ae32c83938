"""Trains with Lightning and FSDP2, and resumes by itself on any number of ranks that divides the batch of 24.

torchrun --nproc-per-node 2 examples/train_lightning.py --store ./checkpoints
"""

import argparse
import os
from typing import Any

import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader

from shardline.lightning import ShardlineStrategy

TOKENS, WIDTH, BATCH = 97, 30, 24


class Model(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.net = torch.nn.Sequential(torch.nn.Embedding(TOKENS, WIDTH), torch.nn.Linear(WIDTH, TOKENS))

    def configure_model(self) -> None:
        fully_shard(self.net, mesh=self.device_mesh["data_parallel"])

    def configure_optimizers(self) -> Any:
        optimizer = torch.optim.AdamW(self.parameters(), lr=0.02)
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.MultiStepLR(optimizer, [4]), "interval": "step"}]

    def training_step(self, samples: torch.Tensor, *_: object) -> torch.Tensor:
        tokens = samples * 7 % TOKENS
        loss = torch.nn.functional.cross_entropy(self.net(tokens), (tokens + 3) % TOKENS)
        self.print(f"step {self.global_step + 1}: loss {self.trainer.strategy.reduce(loss.detach().clone()).item()}")
        return loss


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--store", required=True)
    parser.add_argument("--name", default="lightning", help="the name of the run")
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--save-every", type=int, default=3)
    args = parser.parse_args()

    rank, ranks = int(os.environ.get("RANK", 0)), int(os.environ.get("WORLD_SIZE", 1))
    torch.manual_seed(0)
    trainer = lightning.Trainer(
        accelerator="cpu",
        devices=ranks,
        strategy=ShardlineStrategy(args.store, args.name, data_parallel_size=ranks, tensor_parallel_size=1),
        callbacks=[ModelCheckpoint(every_n_train_steps=args.save_every)],
        max_steps=args.steps,
        use_distributed_sampler=False,
        logger=False,
        enable_progress_bar=False,
    )
    loader = DataLoader(range(rank, 1_000_000 * BATCH, ranks), batch_size=BATCH // ranks)
    trainer.fit(Model(), loader, ckpt_path="shardline")  # This begins the run if it has no checkpoint.


if __name__ == "__main__":
    main()
