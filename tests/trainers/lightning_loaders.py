"""Loaders of every kind that has been found to matter to a resume, and a model that notes what they give."""

import os
import random
from collections import deque

import datasets
import torch
from torch.utils.data import (
    DataLoader,
    Dataset,
    DistributedSampler,
    IterableDataset,
    WeightedRandomSampler,
    get_worker_info,
)
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

from trainers.lightning_parts import Net, data

ROWS = range(24)


class Stream(IterableDataset):
    def __iter__(self):
        yield from random.sample(ROWS, len(ROWS))


class StreamWithState(IterableDataset):
    def __init__(self):
        self.state = {"given": 0}

    def __iter__(self):
        while self.state["given"] < len(ROWS):
            self.state["given"] += 1
            yield self.state["given"]
        self.state["given"] = 0

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = dict(state)


class LoaderWithEpoch(DataLoader):
    def state_dict(self):
        return {"epoch": self.sampler.epoch}

    def load_state_dict(self, state):
        self.sampler.set_epoch(state["epoch"])


class RowsCountedAfterwards(StreamWithState):
    def __iter__(self):
        rows = ROWS[worker.id :: worker.num_workers] if (worker := get_worker_info()) else ROWS
        for row in rows[self.state["given"] :]:
            yield row
            self.state["given"] += 1
        self.state["given"] = 0


class SizedCountedAfterwards(StreamWithState):
    """Its state is the same after each first batch as after each pass."""

    def __len__(self):
        return 4

    def __iter__(self):
        for row in range(self.state["given"], 4):
            self.state["given"] = row if row < 3 else 0
            yield torch.tensor([row])


class Wrapper:
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        yield from self.loader

    def state_dict(self):
        return self.loader.state_dict()

    def load_state_dict(self, state):
        self.loader.load_state_dict(state)


def weighted(kind, **options):
    return kind(ROWS, 6, sampler=WeightedRandomSampler([1.0] * len(ROWS), len(ROWS), False), **options)


class StreamOfAnEpoch(StreamWithState):
    def __iter__(self):
        for row in super().__iter__():
            yield row + self.state.get("epoch", 0)


class SizedStreamOfAnEpoch(StreamOfAnEpoch):
    def __len__(self):
        return len(ROWS)

    def __iter__(self):
        for row in ROWS:
            yield row + self.state["epoch"]


class RowsOfAnEpoch:
    def __init__(self):
        self.state = {}

    def __len__(self):
        return len(ROWS)

    def __getitem__(self, row):
        return row + self.state["epoch"]

    state_dict, load_state_dict = StreamWithState.state_dict, StreamWithState.load_state_dict


class BeginsAnew(StreamWithState):
    first = 0

    def __iter__(self):
        self.state["given"], self.first = self.first, 0
        yield from super().__iter__()

    def load_state_dict(self, state):
        self.first = state["given"]


class Lagging(IterableDataset):
    """Its state names the row that it gave last."""

    first = place = 0

    def __init__(self, rows=range(4)):
        self.rows = rows

    def __iter__(self):
        first, self.first = self.first, 0
        for place in range(first, len(self.rows)):
            self.place = place
            yield torch.tensor([self.rows[place]])

    def state_dict(self):
        return {"place": self.place}

    def load_state_dict(self, state):
        self.first = state["place"]


class Exact(Lagging):
    def state_dict(self):
        return {"place": self.place + 1}


class Noisy(Lagging):
    def __iter__(self):
        (noise := torch.Generator()).seed()
        for row in super().__iter__():
            yield row + torch.rand(1, generator=noise, dtype=torch.float64) / 2


class CountsPasses(Lagging):
    passes = 0

    def __iter__(self):
        self.passes += 1
        yield from super().__iter__()

    def state_dict(self):
        return super().state_dict() | {"passes": self.passes}

    def load_state_dict(self, state):
        self.first, self.passes = state["place"], state["passes"]


class Sized(Exact):
    def __len__(self):
        return 4

    def begin_epoch(self, epoch):
        self.rows = range(4 * epoch, 4 * epoch + 4)

    def state_dict(self):
        return super().state_dict() | {"rows": list(self.rows)}

    def load_state_dict(self, state):
        self.first, self.rows = state["place"], state["rows"]


class ResetByHook(Sized):
    def begin_epoch(self, epoch):
        super().begin_epoch(epoch)
        self.first = 0


class OpenedByHook(Sized):
    state_dict, load_state_dict = Exact.state_dict, Exact.load_state_dict


class OpenedByHookWithEpoch(Sized):
    def begin_epoch(self, epoch):
        super().begin_epoch(epoch)
        self.read = super().__iter__

    def __iter__(self):
        yield from self.read()


class Wrapping(Sized):
    def __iter__(self):
        while True:
            self.place, self.first = self.first % 4, self.first + 1
            yield torch.tensor([self.rows[self.place]])


class Endless(Exact):
    __len__ = Sized.__len__

    def __iter__(self):
        while True:
            self.place, self.first = self.first, self.first + 1
            yield torch.tensor([self.place])


class LongerThanItSays(Exact):
    __len__ = Sized.__len__


class CountingEndless(CountsPasses, Endless):
    pass


class NoisyCountingEndless(Noisy, CountingEndless):
    pass


class NoisyAndLonger(Noisy, LongerThanItSays):
    pass


class LongerAndCountingRows(LongerThanItSays):
    total = 0

    def __iter__(self):
        for row in super().__iter__():
            self.total += 1
            yield row

    def state_dict(self):
        return super().state_dict() | {"total": self.total}

    def load_state_dict(self, state):
        self.first, self.total = state["place"], state["total"]


class SizedLagging(Lagging):
    __len__ = Sized.__len__


class SizedNoisy(Noisy):
    __len__ = Sized.__len__


class Unsized(Sized):
    def __len__(self):
        raise TypeError


class CountsAfterwards(IterableDataset):
    """It has a state only once it has begun, and that names the batch that it gave last."""

    first = 0

    def __iter__(self):
        first, self.first = self.first, 0
        for number in range(first, 4):
            self.number = number
            yield torch.tensor([number])

    def state_dict(self):
        return {"number": self.number}

    def load_state_dict(self, state):
        self.first = state["number"]


class CountsFirst(CountsAfterwards):
    def state_dict(self):
        return {"number": self.number + 1}


class KeepsAttributes:
    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, state):
        vars(self).update(state)


class Acknowledged(KeepsAttributes):
    acknowledged = 0

    def __iter__(self):
        yield from torch.arange(self.acknowledged % 4, 4).split(1)


class OffsetByRank(Acknowledged):
    def __init__(self):
        self.offset = 4 * int(os.environ["RANK"])

    def __iter__(self):
        return (each + self.offset for each in super().__iter__())


class Packer(KeepsAttributes):
    left, passes = (), 0

    def __iter__(self):
        self.left, self.passes = self.left or tuple(range(8)), self.passes + 1
        while self.left:
            yield torch.tensor(self.left[:2])
            self.left = self.left[2:]


class Corpus(IterableDataset):
    """Its state counts records of two rows."""

    def __init__(self, rows=range(8)):
        self.rows, self.given = rows, 0

    def __iter__(self):
        for row in self.rows[self.given :]:
            self.given += 1
            yield row
        self.given = 0

    def state_dict(self):
        return {"records": self.given // 2}

    def load_state_dict(self, state):
        self.given = 2 * state["records"]


class Queued(KeepsAttributes, IterableDataset):
    queue, given = (), 0

    def __iter__(self):
        self.queue = self.queue or deque(torch.tensor([row, row + 4]) for row in range(4))
        while self.given < 4:
            self.given += 1
            self.queue.rotate()
            yield self.queue[0]


class StaysAtItsEnd:
    first = given = 0

    def __iter__(self):
        self.given, self.first = self.first, 0
        while self.given < 4:
            yield torch.tensor([self.given])
            self.given += 1

    def state_dict(self):
        return {"given": self.given}

    def load_state_dict(self, state):
        self.first = state["given"]


class ToldItsEpoch(Dataset):
    epoch = None

    def __len__(self):
        return 8

    def __getitem__(self, row):
        return 8 * self.epoch + row


class LoaderWithState(DataLoader):
    given = 0

    def __iter__(self):
        for batch in super().__iter__():
            self.given += 1
            yield batch

    def state_dict(self):
        return {"given": self.given}

    def load_state_dict(self, state):
        self.given = state["given"]


class Forwarding(DataLoader):
    def state_dict(self):
        return self.dataset.state_dict()

    def load_state_dict(self, state):
        self.dataset.load_state_dict(state)


class WithEpochs(StatefulDataLoader):
    """The model calls `set_epoch` on this loader's stream."""


def hugging_face(kind=StatefulDataLoader, **options):
    return kind(datasets.Dataset.from_dict({"row": range(8)}).to_iterable_dataset(2), 2, **options)


LOADERS = {
    "plain": data,
    "plain and told its epoch": lambda: DataLoader(ToldItsEpoch(), 2),
    "weighted": lambda: weighted(DataLoader),
    "weighted with a worker": lambda: weighted(DataLoader, num_workers=1, persistent_workers=True),
    "Hugging Face with no state": lambda: hugging_face(DataLoader),
    # Rows in a StatefulDataLoader
    "stateful": lambda: data(StatefulDataLoader),
    "stateful sampler": lambda: StatefulDataLoader(ROWS, 6, sampler=StatefulDistributedSampler(ROWS, 1, 0)),
    "stateful and shuffled": lambda: StatefulDataLoader(ROWS, 6, shuffle=True),
    "stateful and weighted": lambda: weighted(StatefulDataLoader),
    "stateful beside plain": lambda: [data(StatefulDataLoader), DataLoader(range(4), 2)],
    "rows of an epoch": lambda: StatefulDataLoader(RowsOfAnEpoch(), 6),
    # Streams in a StatefulDataLoader
    "stream": lambda: StatefulDataLoader(Stream(), 6),
    "stream with a worker": lambda: StatefulDataLoader(Stream(), 6, num_workers=1),
    "stream with a state": lambda: StatefulDataLoader(StreamWithState(), 6),
    "stream of an epoch": lambda: StatefulDataLoader(StreamOfAnEpoch(), 6),
    "sized stream of an epoch": lambda: StatefulDataLoader(SizedStreamOfAnEpoch(), 6),
    "begins anew": lambda: StatefulDataLoader(BeginsAnew(), 6),
    "records": lambda: StatefulDataLoader(Corpus(), 2),
    "counts afterwards": lambda: StatefulDataLoader(CountsAfterwards(), None),
    "rows counted afterwards": lambda: StatefulDataLoader(RowsCountedAfterwards(), 6),
    "rows counted by workers": lambda: StatefulDataLoader(RowsCountedAfterwards(), 6, num_workers=2),
    "lagging": lambda: StatefulDataLoader(Lagging(), None),
    "lagging in a worker": lambda: StatefulDataLoader(Lagging(), None, num_workers=1),
    "lagging with equal rows": lambda: StatefulDataLoader(Lagging([7] * 4), None),
    "counts passes": lambda: StatefulDataLoader(CountsPasses(), None),
    "noisy": lambda: StatefulDataLoader(Noisy(), None),
    "equal rows": lambda: StatefulDataLoader(Exact([7] * 4), None),
    "alternating rows": lambda: StatefulDataLoader(Exact([0, 1] * 2), None),
    "sized": lambda: StatefulDataLoader(Sized(), None),
    "unsized": lambda: StatefulDataLoader(Unsized(), None),
    "wrapping": lambda: StatefulDataLoader(Wrapping(), None),
    "endless": lambda: StatefulDataLoader(Endless(), None),
    "endless in a kept worker": lambda: StatefulDataLoader(Endless(), None, num_workers=1, persistent_workers=True),
    "longer than it says": lambda: StatefulDataLoader(LongerThanItSays(range(9)), None),
    "sized and lagging": lambda: StatefulDataLoader(SizedLagging(), None),
    "reset by a hook": lambda: StatefulDataLoader(ResetByHook(), None),
    "opened by a hook": lambda: StatefulDataLoader(OpenedByHook(None), None),
    "opened by a hook, with its epoch": lambda: StatefulDataLoader(OpenedByHookWithEpoch(), None),
    "Hugging Face": hugging_face,
    "Hugging Face with a worker": lambda: hugging_face(num_workers=1, persistent_workers=True),
    "Hugging Face with epochs": lambda: hugging_face(WithEpochs),
    # Loaders of the program's own
    "own with its epoch": lambda: LoaderWithEpoch(ROWS, 6, sampler=DistributedSampler(ROWS, 1, 0)),
    "own with a length": lambda: data(LoaderWithState),
    "own that a hook sets up": lambda: LoaderWithState(ToldItsEpoch(), 2),
    "own that counts first": CountsFirst,
    "own that counts afterwards": CountsAfterwards,
    "own that stays at its end": StaysAtItsEnd,
    "own lagging": Lagging,
    "own noisy": Noisy,
    "own sized and noisy": SizedNoisy,
    "own acknowledged": Acknowledged,
    "own packer": Packer,
    "own around Hugging Face": lambda: hugging_face(Forwarding),
    "own wrapper": lambda: Wrapper(StatefulDataLoader(StreamWithState(), 6)),
    "own wrapper that counts afterwards": lambda: Wrapper(StatefulDataLoader(RowsCountedAfterwards(), 6)),
    "own wrapper with no state": lambda: Wrapper(StatefulDataLoader(Stream(), 6)),
}
"""An epoch of each has four batches."""
OTHERS = {
    "other records": lambda: StatefulDataLoader(Corpus(range(10, 30)), 2),
    "deque": lambda: StatefulDataLoader(Queued(), None),
    "endless that counts passes": lambda: StatefulDataLoader(CountingEndless(), None),
    "noisy endless that counts passes": lambda: StatefulDataLoader(NoisyCountingEndless(), None),
    "noisy and longer than it says": lambda: StatefulDataLoader(NoisyAndLonger(range(9)), None),
    "longer and counting rows": lambda: StatefulDataLoader(LongerAndCountingRows(range(9)), None),
    "own sized": Sized,
    "own sized that begins at its state": SizedCountedAfterwards,
    "one row": lambda: Lagging([7]),
    "own with an offset": OffsetByRank,
}


class Reading(Net):
    """The global generators are the program's. Its seeds stand for its own way of resuming them."""

    resumed_at = 0

    def on_train_start(self):
        self.resumed_at = self.trained.item()
        _seed(self.global_step - 1)

    def on_train_epoch_start(self):
        dataset = getattr(loader := self.trainer.train_dataloader, "dataset", None)
        if isinstance(dataset, Sized):
            dataset.begin_epoch(self.current_epoch)
        elif isinstance(dataset, ToldItsEpoch):
            dataset.epoch = self.current_epoch
        elif isinstance(dataset, StreamOfAnEpoch | RowsOfAnEpoch):
            dataset.state["epoch"] = self.current_epoch
        elif isinstance(loader, WithEpochs):
            dataset.set_epoch(self.current_epoch)

    def training_step(self, batch):
        _seed(self.global_step)
        if isinstance(loader := self.trainer.train_dataloader, Acknowledged):
            loader.acknowledged += 1
        tokens = torch.cat(batch) if isinstance(batch, list) else batch["row"] if isinstance(batch, dict) else batch
        return super().training_step(tokens.long())


def _seed(seed):
    torch.default_generator.manual_seed(seed)
    random.seed(seed)
