"""The `Checkpointer` for a PyTorch training loop."""

import contextlib
import json
import logging
from collections import defaultdict
from collections.abc import Iterable
from typing import Any, Unpack

import torch
import torch.distributed as dist
from torch.utils.hooks import RemovableHandle

import shardline
from shardline import NotFoundError, PerRank, Pinned, RestoreOptions, Save, State, check_restore_options
from shardline.adapter import is_outline, warn_of_passed_over
from shardline.torch.dcp.launches import job_of
from shardline.torch.ddp import BroadcastBuffers
from shardline.torch.first_step import hook_all_optimizers
from shardline.torch.group import exchange, has_ranks, identity
from shardline.torch.locator import Locator
from shardline.torch.outlines import is_extra_state
from shardline.torch.overlap import OverlapGuard
from shardline.torch.tensors import Sharder
from shardline.torch.tree import Template, TreeOutline

log = logging.getLogger("shardline")

_COMPARING_SECONDS_MAX = 60.0


class Checkpointer(shardline.Checkpointer):
    """Saves and restores what `dcp.save` takes: dicts of tensors, DTensors, Stateful objects and plain values.

        state = {"model": model, "optimizer": optimizer}
        with Checkpointer(store, "llama-400b") as ckpt:
            for step in range((ckpt.restore(state) or 0) + 1, end):
                train(model, optimizer)
                if step % 100 == 0:
                    ckpt.save(step, state)

    The options are those of `shardline.Checkpointer`. Unless `launch` is given, the process group supplies it, along
    with `rank` and `world_size`. That takes one broadcast, so all ranks must construct this together.
    """

    def __init__(self, store: str, run: str, *, process_group: dist.ProcessGroup | None = None, **options: Any) -> None:
        hook_all_optimizers()  # A save may come from within such a hook, where torch lets none be added.
        self._sharder = Sharder()
        self._locator = Locator(self._sharder)
        self._overlap = OverlapGuard(self)
        self._buffers = BroadcastBuffers()
        self._exchanges = -1, 0
        """The restore in which the ranks last compared their extra state, and how often before that in it."""
        if "launch" not in options:
            options = identity(process_group) | options
        elif dist.is_initialized():
            options = {"rank": dist.get_rank(process_group), "world_size": dist.get_world_size(process_group)} | options
        if not options.get("read_only"):
            job_of(store, run).leave_all()
        super().__init__(store, run, **options)
        self._group, self._key = process_group, f"shardline/{run}/{options['launch']}"

    def adapt(self, state: State, overlap: bool) -> State:
        """An optimizer has no state before its first step, so call `prepare` after that step."""
        tree = self._locator.walk(state)
        self.let_differ(self._buffers.names_in(tree.tensors, tree.objects.values()))
        if self.world_size > 1 and has_ranks(self._group, self.world_size):
            tree.flat |= self._buffers.digests(tree.tensors, self._group, self._may_differ, tree.objects.values())
        flat = self._locator.locate(tree)
        if overlap:
            self._end_idle_watches()
            self._overlap.guard(tree, flat)
        return flat

    def _save(self, step: int, state: State, overlap: bool, is_snapshot: bool) -> Save:
        try:
            return super()._save(step, state, overlap, is_snapshot)
        except BaseException:
            if overlap:
                self._end_idle_watches()
            raise

    def _end_idle_watches(self) -> None:
        if all(each.save._copy_is_over.is_set for each in self._copyings_in_flight()):
            self._overlap.end_watches()

    # `rewind` is off for the reasons that `shardline.Checkpointer.restore` gives.
    def restore(
        self, state: State, step: int | None = None, *, rewind: bool = False, **options: Unpack[RestoreOptions]
    ) -> int | None:
        """Fill the state and return its step, or None if the run has no checkpoint. All ranks call this.

        The arguments are those of `shardline.Checkpointer.restore`. With no checkpoint, the state is left as it is.
        """
        check_restore_options(**options)
        with self.pin(step, rewind=rewind) as pinned:  # It counts only once the objects have taken their state.
            if pinned:
                self._fill(pinned, state, options, is_only_fill=True)
        if not pinned:
            self.prepare_adapted(TreeOutline(state, self._sharder).flat)
        return pinned.step if pinned else None

    def fill(self, pinned: Pinned, state: State, **options: Unpack[RestoreOptions]) -> None:
        """Do for a PyTorch state what `pinned.fill` does for Shards, and get the memory ready for saving it."""
        self._fill(pinned, state, options, is_only_fill=False)

    def _fill(self, pinned: Pinned, state: State, options: RestoreOptions, is_only_fill: bool) -> None:
        def read_values(names: list[str]) -> dict[str, Any]:
            pinned.fill(values := dict.fromkeys(names), rename=options.get("rename"))
            return values

        def read_own(name: str) -> str | None:
            if pinned.world_size != self.world_size:
                return None
            own = PerRank("")
            with contextlib.suppress(NotFoundError):
                pinned.fill({name: own}, rename=options.get("rename"))
            return str(own.value)

        template = Template(state, self._sharder, contents := pinned.contents(**options), read_values, read_own)
        # The ranks count their comparisons, so a `fill` of other entries, which one may make alone, has none.
        roots = {f"{key}".partition(".")[0] for key in state}
        names = pinned.values if is_only_fill else (each.name for root in roots for each in contents.under(f"{root}."))
        template.divide(self._divided_extra_state(pinned, template, names))
        with pinned.filling():
            template.settle(pinned.fill(template.flat, **options).missing, bool(options.get("cast")))
        warn_of_passed_over(template.passed_over)
        self.prepare_adapted(template.flat)

    def _divided_extra_state(self, pinned: Pinned, template: Template, saved: Iterable[str]) -> set[str]:
        """One rank cannot tell whether a dict has grown since the start, or is now divided among more ranks.

        It is divided if the ranks' parts make up the whole, which no silent rank could change. Only a rank that has
        such a part waits for the others.
        """
        if self.world_size in (1, pinned.world_size) or not has_ranks(self._group, self.world_size):
            return set()
        if not any(is_outline(name) and is_extra_state(name.rpartition(".")[0]) for name in saved):
            return set()
        own = json.dumps(template.parts, default=sorted, sort_keys=True) if template.parts else ""
        self._exchanges = (pinned.number, self._exchanges[1] + 1 if self._exchanges[0] == pinned.number else 0)
        seconds = min(self._timeout, _COMPARING_SECONDS_MAX)
        messages, have_all_spoken = exchange(self._group, f"{self._key}/{self._exchanges}", own, seconds)
        gathered = list(map(json.loads, messages))
        held = defaultdict[str, set[str]](set)
        for parts in gathered:
            for name, (paths, _) in parts.items():
                held[name].update(paths)
        divided = {name for parts in gathered for name, (_, count) in parts.items() if len(held[name]) == count}
        if not have_all_spoken and (unsure := template.parts.keys() - divided):
            log.warning("%r gets all its saved keys, since not all ranks have said which they hold.", min(unsure))
        return divided

    def wait_before_step(self, optimizer: torch.optim.Optimizer) -> RemovableHandle:
        """Make `optimizer.step()` wait until a save or snapshot with `overlap=True` has copied the state."""
        return optimizer.register_step_pre_hook(lambda *_: self.wait_staged())
