"""Lightning's strategies, with their checkpoints in Shardline."""

from typing import Any

from lightning.pytorch.strategies import DDPStrategy, ModelParallelStrategy

from shardline.lightning.finetuning import add_thawed_groups
from shardline.lightning.saving import SavesToShardline


class ShardlineStrategy(SavesToShardline, ModelParallelStrategy):
    """Takes the place of `ModelParallelStrategy`, for FSDP2 and tensor parallelism.

        trainer = Trainer(strategy=ShardlineStrategy("./checkpoints", "my-run", data_parallel_size=8))
        trainer.fit(model, loader, ckpt_path="shardline")

    `SavesToShardline` describes the arguments.
    """


class ShardlineDDPStrategy(SavesToShardline, DDPStrategy):
    """Takes the place of `DDPStrategy`, also on one device. It is used as `ShardlineStrategy` is."""

    @property
    def restore_checkpoint_after_setup(self) -> bool:
        """A restore fills the optimizers, so they must exist."""
        return True

    def load_model_state_dict(self, checkpoint: dict[str, Any], strict: bool = True) -> None:
        if _is_from_a_file(checkpoint):
            super().load_model_state_dict(checkpoint, strict)

    def load_optimizer_state_dict(self, checkpoint: dict[str, Any]) -> None:
        if _is_from_a_file(checkpoint):
            add_thawed_groups(self.lightning_module, checkpoint)
            super().load_optimizer_state_dict(checkpoint)


def _is_from_a_file(checkpoint: dict[str, Any]) -> bool:
    return "step_of_path" not in checkpoint
