"""On another world size, every rank's loader gets one rank's place. This is an open bug."""

import secrets
from itertools import islice

import torch.distributed as dist
from open_bugs import beside_a_control, demand
from torch_ranks import on_ranks
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from shardline.torch import Checkpointer

ROWS, GLOBAL_BATCH = range(48), 4


def read(store, run, batches):
    sampler = StatefulDistributedSampler(ROWS, shuffle=False)
    loader = StatefulDataLoader(ROWS, GLOBAL_BATCH // dist.get_world_size(), sampler=sampler)
    with Checkpointer(store, run) as ckpt:
        step = ckpt.restore({"loader": loader}) or 0
        rows = [row for batch in islice(loader, batches) for row in batch.tolist()]
        ckpt.commit(step + 1, {"loader": loader})
    return rows


@beside_a_control("ranks", 2, 1, reason="A loader's place counts the rows of one rank of the old world.")
def test_a_resumed_job_reads_each_row_of_its_epoch_once(healthy, ranks):
    run = secrets.token_hex(8)
    shares = [*on_ranks(healthy, 2, read, run, 4), *on_ranks(healthy, ranks, read, run, None)]
    rows = sorted(row for share in shares for row in share)
    demand(rows == list(ROWS), f"the epoch had the rows {rows}")
