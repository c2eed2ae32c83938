"""Real data loaders and metrics go on as they would after `torch.save`, each on its own rank."""

import secrets
from functools import partial
from itertools import islice

import datasets
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import torchmetrics
from accelerate import Accelerator, DataLoaderConfiguration
from datasets.distributed import split_dataset_by_node
from integration.torch.oracle import resumes_as_in_torch
from torch_ranks import on_ranks
from torchdata import nodes
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from shardline import InvalidInputError, PerRank
from shardline.torch import Checkpointer, StorageReader


def stream():
    rows = datasets.Dataset.from_dict({"x": range(256)}).to_iterable_dataset(8)
    return split_dataset_by_node(rows, dist.get_rank(), dist.get_world_size())


LOADERS = [
    lambda: StatefulDataLoader(stream(), batch_size=2 + dist.get_rank()),
    lambda: StatefulDataLoader(stream().map(lambda row: row).shuffle(seed=1, buffer_size=4), batch_size=2),
    lambda: StatefulDataLoader(datasets.interleave_datasets([stream(), stream()], [0.3, 0.7], seed=1), batch_size=2),
    lambda: StatefulDataLoader(range(99), batch_size=2, shuffle=True),
    lambda: StatefulDataLoader(range(99), batch_size=2, sampler=StatefulDistributedSampler(range(99))),
    lambda: nodes.Loader(nodes.Batcher(nodes.IterableWrapper(range(99)), 2 + dist.get_rank())),
    stream,
]


class Reading:
    """It begins a new pass after a load, as a training loop does."""

    def __init__(self, loader):
        self.loader, self.batches, self.state_dict = loader, None, loader.state_dict

    def load_state_dict(self, state):
        self.loader.load_state_dict(state)
        self.batches = None

    def step(self, _):
        self.batches = iter(self.loader) if self.batches is None else self.batches
        return next(self.batches)


def reading(kind):
    return {"loader": (loader := Reading(kind()))}, loader.step


def measuring():
    (metric := torchmetrics.CatMetric()).persistent(True)
    return {"metric": metric}, lambda step: metric.update(torch.full((step + 1,), 0.5))


def resume_each(store, run):
    with Checkpointer(store, run) as ckpt:
        for number, build in enumerate([*(partial(reading, kind) for kind in LOADERS), measuring]):
            resumes_as_in_torch(ckpt, number, build)


def test_loaders_and_metrics_resume_as_in_torch(healthy):
    on_ranks(healthy, 2, resume_each, secrets.token_hex(8))


def of_nodes():
    return nodes.Loader(nodes.IterableWrapper(range(99)))


def test_a_loader_that_must_not_be_asked_resumes_with_no_tree(healthy):
    with Checkpointer(healthy.store, secrets.token_hex(8)) as ckpt:
        ckpt.stores_tree = False
        resumes_as_in_torch(ckpt, 1, partial(reading, of_nodes))


class App:
    """It is asked for its state even if there is a tree, since it has a tensor to fill."""

    def __init__(self):
        self.loader = of_nodes()

    def state_dict(self):
        return {"weight": torch.ones(2), "loader": self.loader.state_dict()}

    def load_state_dict(self, state):
        self.loader.load_state_dict(state["loader"])


def resume_within_an_object(store, run, is_by_dcp):
    old = App()
    assert list(islice(old.loader, 3)) == [0, 1, 2]
    with Checkpointer(store, run) as ckpt:
        ckpt.commit(1, {"app": old})
        state = {"app": (new := App())}
        dcp.load(state, storage_reader=StorageReader(store, run)) if is_by_dcp else ckpt.restore(state)
    assert [list(new.loader), list(new.loader)] == [list(range(3, 99)), list(range(99))]


@pytest.mark.parametrize("is_by_dcp", [False, True])
def test_a_loader_resumes_within_an_object_that_is_asked(healthy, is_by_dcp):
    on_ranks(healthy, 1, resume_within_an_object, secrets.token_hex(8), is_by_dcp)


def resume_prepared(store, run, is_per_rank):
    def wrap(loader):
        return PerRank(loader) if is_per_rank else loader

    def prepared(is_stateful):
        config = DataLoaderConfiguration(use_stateful_dataloader=is_stateful)
        return Accelerator(cpu=True, dataloader_config=config).prepare(torch.utils.data.DataLoader(range(9)))

    refusal = partial(pytest.raises, InvalidInputError, match="'loader' is a loader .* `use_stateful_dataloader`")
    with Checkpointer(store, run) as ckpt:
        with refusal():
            ckpt.commit(1, {"loader": wrap(prepared(False))})
        old = prepared(True)
        assert list(islice(old, 3)) == [0, 1, 2]
        ckpt.commit(2, {"loader": wrap(old)})
        with refusal():
            ckpt.restore({"loader": wrap(prepared(False))})
        ckpt.restore({"loader": wrap(new := prepared(True))})
        assert list(new) == list(range(3, 9))


@pytest.mark.parametrize("is_per_rank", [False, True])
def test_a_prepared_loader_resumes_or_is_refused_with_the_setting_that_it_lacks(healthy, is_per_rank):
    on_ranks(healthy, 1, resume_prepared, secrets.token_hex(8), is_per_rank)
