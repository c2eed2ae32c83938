"""An engine's state, under names and shapes that depend neither on the world size nor on the ZeRO stage.

module.<name>                  the weights, and whatever else the module's `state_dict()` has
own_buffers                    under stage 3, each rank's own copy of the latter
master.<name>                  the optimizer's own copy of a weight
moments.<name>.<key>           what the optimizer has for each item of a weight
groups                         the names in each of the optimizer's groups
optimizer                      each rank's copy of the rest of the optimizer's state
scheduler, scaler and counts
"""

from typing import Any

from shardline import InvalidInputError, PerRank
from shardline.adapter import Contents, Reader
from shardline.deepspeed.layers import Layers
from shardline.deepspeed.older import OlderLayers, OlderOptimizer
from shardline.deepspeed.optimizer import InnerOptimizer, Moments
from shardline.deepspeed.origins import Origins
from shardline.deepspeed.partitions import partitions_of

_COUNTS = "global_steps", "global_samples", "skipped_steps"
_LOSS_SCALE = "cur_scale", "cur_iter", "last_overflow_iter", "cur_hysteresis"


class EngineState:
    """Serves one save or one restore."""

    def __init__(self, name: str, engine: Any, is_older: bool = False) -> None:
        self._name, self._engine, self._zero = name, engine, engine.optimizer
        self._partitions = partitions = partitions_of(name, engine)
        layers, inner = (OlderLayers, OlderOptimizer) if is_older else (Layers, InnerOptimizer)
        self.layers = layers(name, engine)
        self._names = self.layers.names
        if any(piece.parameter not in self._names for each in partitions for piece in each.pieces):
            raise InvalidInputError(f"The optimizer of {name!r} has a parameter that is not in its module.")
        self._inner = inner(name, engine, partitions, self._names) if partitions else None
        self._filled: list[Moments] = []

    def to_save(self, overlap: bool) -> dict[str, Any]:
        engine = self._engine
        is_managed = getattr(engine._config, "managed_gradient_accumulation", True)  # Early 0.19 lacks the option.
        counts_batches = is_managed and engine._is_gradient_accumulation_boundary is None
        if counts_batches and engine.micro_steps % engine.gradient_accumulation_steps():
            raise InvalidInputError(
                f"{self._name!r} is accumulating gradients, which are not saved. Save after its last micro-batch."
            )
        entries: dict[str, Any] = {"module": self.layers.to_save(overlap)}
        if own := self.layers.own_entries():
            entries["own_buffers"] = PerRank(own)
        if self._inner:
            moments, entries["optimizer"] = self._inner.to_save()
            entries |= self._training_entries(self._inner, moments)
        return entries

    def to_prepare(self) -> dict[str, Any]:
        training = self._training_entries(self._inner, self._inner.present_moments()) if self._inner else {}
        return {"module": self.layers.to_save(False)} | training

    def to_fill(self, contents: Contents, reader: Reader) -> dict[str, Any]:
        """A fresh optimizer has no moments. It gets those that are made here only in `load`."""
        entries: dict[str, Any] = {"module": self.layers.to_fill()}
        if f"{self._name}.own_buffers" in contents:
            entries["own_buffers"] = PerRank(None, merge=lambda _: {})
        if self._inner:
            self._filled = self._inner.room_for_moments(contents)
            entries |= self._training_entries(self._inner, self._filled)
            origins = Origins(self._name, contents)
            for key in list(masters := entries.get("master", {})):  # In float32, a master may be the weight itself.
                if f"{self._name}.master.{key}" in contents and not origins.has_its_master(key):
                    del masters[key]
            if not masters:
                entries.pop("master", None)
            if (name := f"{self._name}.optimizer") in contents:
                will_any_do = reader.takes_any_copy(name)
                entries["optimizer"] = self._inner.rest_to_fill(reader.rank, reader.world_size, will_any_do)
        return entries

    def load(self, entries: dict[str, Any], contents: Contents) -> None:
        """Take what a restore has put into the result of `to_fill`. Under stage 3 all ranks must call this."""
        engine, origins = self._engine, Origins(self._name, contents)
        own = entries["own_buffers"].value if "own_buffers" in entries else {}
        keys = {key: origins.saved_key(key, "own_buffers") for key in self.layers.keys_of_others()} if own else {}
        self.layers.load({key: own[saved] for key, saved in keys.items() if saved in own}, contents)
        if self._inner:
            self._make_missing_masters(origins)
        if self._inner and f"{self._name}.groups" in contents:  # Otherwise the restore has skipped the optimizer.
            self._inner.load(
                self._groups_now(entries["groups"], origins),
                self._filled,
                entries.get("optimizer", PerRank(None)).value,
            )
            (counts,) = entries["counts"]
            for key in _COUNTS:
                setattr(engine, key, counts[key])
            engine.micro_steps = engine.global_steps * engine.gradient_accumulation_steps()
            if scaler := self._dynamic_scaler():
                vars(scaler).update({key: counts[key] for key in _LOSS_SCALE if key in counts})
        if engine.zero_optimization_partition_weights():
            for parameter in self._names:  # The copies that `zero_hpz_partition_size` gathers from are stale.
                parameter.ds_secondary_tensor = None
            if self._inner:
                self._zero.checkpoint_event_epilogue()

    def _training_entries(self, inner: InnerOptimizer, moments: list[Moments]) -> dict[str, Any]:
        counts = {key: getattr(self._engine, key) for key in _COUNTS}
        if scaler := self._dynamic_scaler():
            counts |= {key: getattr(scaler, key) for key in _LOSS_SCALE}
        entries: dict[str, Any] = {"master": {}, "moments": {}, "groups": inner.groups(), "counts": (counts,)}
        for partition, flats in zip(self._partitions, moments, strict=True):
            for piece in partition.pieces:
                if piece.length:
                    entries["master"][name := self._names[piece.parameter]] = piece.of(partition.master)
                    entries["moments"] |= {f"{name}.{key}": piece.of(flat) for key, flat in flats.items()}
        entries["scheduler"] = self._engine.lr_scheduler
        entries["scaler"] = getattr(self._zero, "torch_autocast_gradscaler", None)
        return {key: value for key, value in entries.items() if value}  # An empty dict would ask for all.

    def _make_missing_masters(self, origins: Origins) -> None:
        """Each step overwrites a weight with its master. A frozen weight was saved with none, and so was an average."""
        for partition in self._partitions:
            for piece in partition.pieces:
                if not origins.has_its_master(self._names[piece.parameter]):
                    piece.copy_weight_to(partition.master)

    def _groups_now(self, groups: tuple[dict[str, Any], ...], origins: Origins) -> tuple[dict[str, Any], ...]:
        """Return the saved groups with the present names of their weights."""
        sources = {key: origins.saved_key(key, "groups") for key in self._names.values() if origins.is_saved(key)}
        members = [set(group["names"]) for group in groups]
        trained = set[str]().union(*members)
        sources = {key: saved if saved in trained else key for key, saved in sources.items()}
        return tuple(
            group | {"names": [key for key, saved in sources.items() if saved in names]}
            for group, names in zip(groups, members, strict=True)
        )

    def _dynamic_scaler(self) -> Any:
        scaler = getattr(self._zero, "loss_scaler", None)
        return scaler if scaler and scaler.dynamic else None
