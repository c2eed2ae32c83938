"""Lightning's strategies, with their checkpoints in Shardline. Each loads a step when and as its base loads a file."""

import copy
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import torch
from lightning.pytorch.strategies import DDPStrategy, ModelParallelStrategy
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_model_state_dict, set_model_state_dict
from torch.distributed.tensor import DTensor

from shardline.lightning.finetuning import add_thawed_groups, may_thaw, optimized, thaw
from shardline.lightning.keys import with_keys
from shardline.lightning.optimizer_states import WITHOUT_MOMENTS, ShownState
from shardline.lightning.run import TABLE
from shardline.lightning.saving import SavesToShardline
from shardline.lightning.states import Step, key_of_weights
from shardline.torch.uncasting import load_state_dict_uncast


class ShardlineStrategy(SavesToShardline, ModelParallelStrategy):
    """Takes the place of `ModelParallelStrategy`, for FSDP2 and tensor parallelism.

        trainer = Trainer(strategy=ShardlineStrategy("./checkpoints", "my-run", data_parallel_size=8))
        trainer.fit(model, loader, ckpt_path="shardline")

    `SavesToShardline` describes the arguments.
    """

    loads_in_place = True
    _filled: Mapping[str, Any] = {}
    """The model's weights, from when a step has filled them until the hooks have seen them."""

    def lightning_module_state_dict(self) -> dict[str, Any]:
        """The base class would copy the weights to the host before each save. The Checkpointer reads them in place."""
        return get_model_state_dict(self.model)

    def load_step(self, step: Step) -> dict[str, Any]:
        checkpoint = step.rest(self.lightning_module)
        if self.is_fitting:
            add_thawed_groups(self.lightning_module, checkpoint)
        missing = step.fill_in_place(checkpoint, self.lightning_module, self.optimizers if self.is_fitting else [])
        if TABLE in checkpoint and key_of_weights(checkpoint) == "state_dict" and not step.keys.are_unhooked:
            weights, saved_as = self.lightning_module_state_dict(), {own: key for key, own in step.keys.moved.items()}
            self._filled = {key: each for key, each in weights.items() if f"model.{key}" not in missing}
            checkpoint["state_dict"] = {saved_as.get(key, key): each for key, each in self._filled.items()}
        return checkpoint

    def load_model_state_dict(self, checkpoint: dict[str, Any], strict: bool = True) -> None:
        """Load only what a hook has replaced. That may be a view of the very weights that it is to overwrite."""
        filled, self._filled = self._filled, {}
        now = {key: checkpoint.get("state_dict", {}).get(key, each) for key, each in filled.items()}
        if changed := {key: copy.deepcopy(each) for key, each in now.items() if each is not filled[key]}:
            set_model_state_dict(self.model, changed, options=StateDictOptions(strict=False))

    def save_file(self, checkpoint: dict[str, Any], filepath: Any, storage_options: object) -> None:
        weights = checkpoint[key_of_weights(checkpoint)]
        for key, value in () if self._save_distributed_checkpoint else weights.items():
            if isinstance(value, DTensor):
                whole = value.full_tensor()
                weights[key] = whole.cpu() if self.is_global_zero else None
        super().save_file(checkpoint, filepath, storage_options)

    def load_file(self, path: str, weights_only: bool | None) -> Any:
        """After `fit`, the base class would look for the optimizers' state even in a checkpoint of only the weights."""
        optimizers: list[Any] = self.optimizers
        self.optimizers: list[Any] = optimizers if self.is_fitting else []
        try:
            return super().load_file(path, weights_only)
        finally:
            self.optimizers = optimizers


class ShardlineDDPStrategy(SavesToShardline, DDPStrategy):
    """Takes the place of `DDPStrategy`, also on one device. It is used as `ShardlineStrategy` is."""

    _loading: Step | None = None
    """The step from which `fit` has its weights, until the optimizers exist and have been filled too."""
    _shown: Mapping[int, ShownState] = {}
    """What the load hooks have got for its optimizers, by their numbers."""
    _keys: Mapping[str, str] | None = {}
    """The module's key for each key of the weights that are being loaded, or None if it has them already."""

    def setup(self, trainer: Any) -> None:
        super().setup(trainer)
        self._optimized_at_first: set[torch.Tensor] = optimized(trainer)

    def teardown(self) -> None:
        self._loading, self._shown = None, {}
        super().teardown()

    def load_step(self, step: Step) -> dict[str, Any]:
        checkpoint = step.rest(module := self.lightning_module)
        weights, key = step.weights(module), key_of_weights(checkpoint)
        self._loading, self._keys = step if self.is_fitting else None, step.keys.present(module, weights)
        for number, changes in enumerate(states := checkpoint.get("optimizer_states", [])):
            if not changes or WITHOUT_MOMENTS in changes:
                states[number] = ShownState.of(partial(step.optimizer_state, number, changes), bool(changes))
        self._shown = {number: each for number, each in enumerate(states) if isinstance(each, ShownState)}
        if key != "state_dict":
            checkpoint[key] = weights
        elif TABLE in checkpoint:
            checkpoint[key] = with_keys(weights, list(self._keys))
        else:  # Earlier releases showed the weights to no hook at a save, so there is nothing for one to undo.
            module.load_state_dict(weights, strict=module.strict_loading)
            self._keys = None
        return checkpoint

    def load_file(self, path: str, weights_only: bool | None) -> Any:
        self._keys = {}
        return super().load_file(path, weights_only)

    def load_model_state_dict(self, checkpoint: dict[str, Any], strict: bool = True) -> None:
        """The hooks have seen the keys as they were saved, but the module may have other wrappers by now."""
        keys, self._keys = self._keys, {}
        if keys is not None:
            weights, own = checkpoint["state_dict"], self.lightning_module.state_dict()
            weights = with_keys(weights, [key if key in own else keys.get(key, key) for key in weights])
            super().load_model_state_dict(checkpoint | {"state_dict": weights}, strict)

    def load_optimizer_state_dict(self, checkpoint: dict[str, Any]) -> None:
        """The optimizers are filled from the store, unless a file or a hook has given them whole states."""
        module, step, self._loading = self.lightning_module, self._loading, None
        if may_thaw(module.trainer):
            thaw(module, optimized(module.trainer) - self._optimized_at_first)
        shown, self._shown = self._shown, {}
        if not step:
            super().load_optimizer_state_dict(checkpoint)
            return
        in_store, loads = {}, list[Callable[[], object]]()
        for at, (optimizer, state) in enumerate(zip(self.optimizers, checkpoint["optimizer_states"], strict=False)):
            is_shown = isinstance(state, ShownState)
            if not (is_shown or state):
                in_store[at] = optimizer
                continue
            own = state if is_shown else shown.get(at)
            changed = {"state"} if own is None else own.changed_keys(state)
            if is_shown or not changed:  # Every rank makes this restore, whatever the hooks have changed on each.
                in_store[at] = optimizer
            if "state" in changed:  # A hook that has made the moments may rely on torch's cast.
                loads.append(partial(optimizer.load_state_dict, {**state}))
            elif changed or (own is not None and own.is_changed):
                loads.append(partial(load_state_dict_uncast, optimizer, {**state}, lambda _: None))
        if in_store:
            step.fill_optimizers(module, in_store)
        for load in loads:
            load()
