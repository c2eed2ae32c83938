"""Trains with Accelerate, and resumes by itself on any number of ranks that divides the batch of 24.

    torchrun --nproc-per-node 2 examples/train_accelerate.py --store ./checkpoints

What `prepare` returns goes into the state as it is, in place of `save_state` and `load_state`.
"""

import argparse
from collections.abc import Iterator

import torch
from accelerate import Accelerator, DataLoaderConfiguration, PartialState
from torch.utils.data import DataLoader

from shardline.torch import Checkpointer

TOKENS, WIDTH, BATCH = 96, 30, 24


def train(store: str, run: str, steps: int) -> Iterator[tuple[int, float]]:
    """Yield each step and its loss."""
    # With these, the batches and the scheduler's pace do not depend on the number of ranks.
    batches = DataLoaderConfiguration(split_batches=True, use_seedable_sampler=True, data_seed=0)
    accelerator = Accelerator(cpu=True, dataloader_config=batches)
    model = torch.nn.Sequential(torch.nn.Embedding(TOKENS, WIDTH), torch.nn.Linear(WIDTH, TOKENS))
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.02)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    loader = DataLoader(range(TOKENS), BATCH, shuffle=True)
    model, optimizer, scheduler, loader = accelerator.prepare(model, optimizer, scheduler, loader)

    state = {"model": model, "optimizer": optimizer, "scheduler": scheduler, "scaler": accelerator.scaler}
    with Checkpointer(store, run) as ckpt:
        step = ckpt.restore(state) or 0
        while step < steps:
            epoch, done = divmod(step, len(loader))
            rest = accelerator.skip_first_batches(loader, done)
            rest.set_epoch(epoch)
            for tokens in rest:
                accelerator.backward(loss := torch.nn.functional.cross_entropy(model(tokens), tokens // 2))
                optimizer.step()
                scheduler.step()
                optimizer.zero_grad()
                yield (step := step + 1), accelerator.reduce(loss.detach(), "mean").item()
                if step == steps:
                    ckpt.commit(step, state)
                    break
                ckpt.snapshot(step, state)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--store", required=True)
    parser.add_argument("--name", default="accelerate", help="the name of the run")
    parser.add_argument("--steps", type=int, default=30)
    options = parser.parse_args()
    for step, loss in train(options.store, options.name, options.steps):
        PartialState().print(f"step {step}: loss {loss:.4f}")
    PartialState().destroy_process_group()


if __name__ == "__main__":
    main()
