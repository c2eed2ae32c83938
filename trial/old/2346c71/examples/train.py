"""Trains a small transformer with FSDP2 and AdamW, and resumes by itself on any number of ranks.

    torchrun --nproc-per-node 8 examples/train.py --store shardline://127.0.0.1:7000

It takes a snapshot after every step. Kill it at any moment and start it again with 6 or 12, and it goes on from the
last one. It needs no signal handler for that. It learns to continue arithmetic sequences, on the CPU.
"""

import argparse
from collections.abc import Iterator
from typing import Any

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from shardline.torch import Checkpointer, PerRank

TOKENS, WIDTH, LAYERS, LENGTH, BATCH = 101, 64, 2, 16, 8


class Transformer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embed = nn.Embedding(TOKENS, WIDTH)
        self.positions = nn.Parameter(torch.zeros(LENGTH, WIDTH))
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, dropout=0.1, batch_first=True) for _ in range(LAYERS)
        )
        self.head = nn.Linear(WIDTH, TOKENS)

    def forward(self, tokens: torch.Tensor) -> Any:
        hidden = self.embed(tokens) + self.positions
        for layer in self.layers:
            hidden = layer(hidden, nn.Transformer.generate_square_subsequent_mask(LENGTH), is_causal=True)
        return self.head(hidden)


class Randomness:
    """Dropout and the data both draw from torch's generator."""

    def state_dict(self) -> dict[str, torch.Tensor]:
        return {"cpu": torch.get_rng_state()}

    def load_state_dict(self, state: dict[str, torch.Tensor]) -> None:
        torch.set_rng_state(state["cpu"])


def build() -> dict[str, Any]:
    """Return all that a checkpoint must hold."""
    torch.manual_seed(0)
    model = Transformer()
    for module in (*model.layers, model):
        fully_shard(module)
    optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, gamma=0.995)
    torch.manual_seed(1 + dist.get_rank())
    # On another number of ranks, no saved generator is this rank's. It then keeps the one that it was seeded with.
    randomness = PerRank(Randomness(), merge=lambda _: Randomness().state_dict())
    return {"model": model, "optimizer": optimizer, "schedule": schedule, "randomness": randomness}


def train_one_step(state: dict[str, Any]) -> float:
    start, stride = torch.randint(TOKENS, (BATCH, 1)), torch.randint(1, 5, (BATCH, 1))
    tokens = (start + stride * torch.arange(LENGTH + 1)) % TOKENS
    loss = nn.functional.cross_entropy(state["model"](tokens[:, :-1]).transpose(1, 2), tokens[:, 1:])
    loss.backward()
    state["optimizer"].step()
    state["optimizer"].zero_grad()
    state["schedule"].step()
    return loss.item()


def train(ckpt: Checkpointer, state: dict[str, Any], steps: int) -> Iterator[tuple[int, float]]:
    """Yield each step and its loss."""
    ckpt.wait_before_step(state["optimizer"])
    for step in range((ckpt.restore(state) or 0) + 1, steps + 1):
        loss = train_one_step(state)
        if step < steps:
            ckpt.snapshot(step, state, overlap=True)  # copied during the next forward and backward pass
        else:
            ckpt.commit(step, state)  # a snapshot may be skipped, and the last step must not be
        yield step, loss


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--store", required=True)
    # This cannot be --run, which torchrun would take for an abbreviation of its own --run-path.
    parser.add_argument("--name", default="sequences", help="the name of the run")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--commit-every", type=float, default=1200, help="seconds")
    options = parser.parse_args()

    dist.init_process_group("gloo")
    with Checkpointer(options.store, options.name, commit_every=options.commit_every) as ckpt:
        for step, loss in train(ckpt, build(), options.steps):
            if ckpt.rank == 0:
                print(f"step {step}: loss {loss:.4f}", flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
