"""Makes torchtitan 0.3.0 train on the CPU with gloo, and gives it a small Llama and data. Only ranks import this.

Nothing here knows of Shardline, and torchtitan's checkpoint code is left as it is, except that it pins no memory.
"""

# ruff: noqa: E402 (some patches must come before the imports)

import types
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import torch
import torch._dynamo
import torch._inductor.compile_fx
from one_gloo_thread import use_one_gloo_thread
from torch.distributed.fsdp import FSDPModule
from torch.distributed.pipelining import schedules
from torchtitan.tools import utils

# The other modules copy these when they are imported.
utils.device_type = "cpu"
utils.get_local_device = lambda: torch.device("cpu")
utils.device_module = types.SimpleNamespace(
    set_device=lambda *_: None,
    current_device=lambda: 0,
    device_count=lambda: 1,
    get_device_name=lambda *_: "cpu",
    get_device_properties=lambda *_: types.SimpleNamespace(total_memory=1 << 34),
    memory_stats=lambda *_: {},
    reset_peak_memory_stats=lambda: None,
    empty_cache=lambda: None,
    synchronize=lambda *_: None,
)

import torchtitan.train
from torchtitan.components.checkpointer import dcp
from torchtitan.components.dataloader import BaseDataLoader
from torchtitan.distributed import utils as distributed_utils
from torchtitan.models import llama3
from torchtitan.models.common.attention import ScaledDotProductAttention
from torchtitan.models.llama3.config_registry import llama3_debugmodel

_NO_ACCELERATOR = {"use_pinned_memory": False, "use_non_blocking_copy": False}
_set_divide_factor = FSDPModule.set_gradient_divide_factor


def _divide_without_premul_sum(self: FSDPModule, factor: float) -> None:
    _set_divide_factor(self, factor)
    self.set_force_sum_reduction_for_comms(True)


def _step_with_microbatches(
    self: Any, *, arg_mbs: Any, kwarg_mbs: Any, target_mbs: Any, losses: Any, loss_kwargs: Any, return_outputs: Any
) -> None:
    for stage in getattr(self, "_stages", None) or [self._stage]:
        stage.has_backward = self._has_backward
        stage.clear_runtime_states()
    self._step_microbatches(arg_mbs, kwarg_mbs, target_mbs, losses, return_outputs, loss_kwargs=loss_kwargs)


for owner, name, replacement in [
    # torchtitan is written for a newer torch than 2.13, which has no `set_timeout` and whose `step` splits the batch.
    (distributed_utils, "set_pg_timeouts", lambda **_: None),
    (schedules.PipelineScheduleSingle, "step", _step_with_microbatches),
    (schedules.PipelineScheduleMulti, "step", _step_with_microbatches),
    # Gloo has no PREMUL_SUM, flex attention has no backward pass on the CPU, and only an accelerator pins memory.
    (FSDPModule, "set_gradient_divide_factor", _divide_without_premul_sum),
    (llama3, "get_attention_config", lambda _: ScaledDotProductAttention.Config()),
    (dcp, "StagingOptions", lambda real=dcp.StagingOptions, **asked: real(**asked | _NO_ACCELERATOR)),
    # Rank 0 would sleep for two seconds at the end of each job.
    (torchtitan.trainer, "time", types.SimpleNamespace(**vars(torchtitan.trainer.time) | {"sleep": lambda _: None})),
]:
    setattr(owner, name, replacement)
use_one_gloo_thread()


class CountingLoader(BaseDataLoader):
    """A sample depends only on its number, so that losses can be compared between data-parallel sizes."""

    @dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):
        pass

    def __init__(
        self, config: Config, *, dp_world_size: int, dp_rank: int, seq_len: int, local_batch_size: int, **_: Any
    ) -> None:
        self._shape, self._seen = (dp_world_size, dp_rank, seq_len, local_batch_size), 0

    def __iter__(self) -> Iterator[tuple[dict[str, torch.Tensor], torch.Tensor]]:
        size, rank, length, batch = self._shape
        while True:
            numbers = self._seen + rank * batch + torch.arange(batch)
            rows = (numbers[:, None] * 7 + torch.arange(length + 1) * 3) % 97
            self._seen += size * batch
            positions = torch.arange(length).repeat(batch, 1)
            yield {"input": rows[:, :-1].contiguous(), "positions": positions}, rows[:, 1:].contiguous()

    def state_dict(self) -> dict[str, int]:
        return {"seen": self._seen}

    def load_state_dict(self, state: dict[str, int]) -> None:
        self._seen = state["seen"]


def text(width: int = 64, layers: int = 4) -> Any:
    """For `--config text`: a Llama with a fused attention weight, and torchtitan's own loader."""
    config = llama3_debugmodel()
    model = config.model_spec.model
    model.dim = model.tok_embeddings.embedding_dim = model.norm.normalized_shape = model.lm_head.in_features = width
    rope = llama3.ComplexRoPE.Config(dim=width // 8, max_seq_len=64, theta=500000)
    model.layers = llama3._build_llama3_layers(
        fuse_qkv=True,
        n_layers=layers,
        dim=width,
        n_heads=8,
        n_kv_heads=2,
        hidden_dim=3 * width,
        rope=rope,
        attn_backend="flex",
    )
    config.hf_assets_path, config.dataloader.dataset_path = "assets", "assets/data"
    config.training.seq_len, config.training.local_batch_size, config.training.steps = 16, 4, 9
    config.training.mixed_precision_param, config.training.disable_cuda_graphs = "float32", True
    config.parallelism.spmd_backend = "partial_dtensor"  # The default needs a newer torch.
    config.checkpoint.enable, config.checkpoint.interval = True, 3
    config.debug.seed, config.debug.enable_structured_logging = 1, False
    config.activation_checkpoint = None
    return config


def counting(width: int = 64, layers: int = 4) -> Any:
    config = text(width, layers)
    config.dataloader = CountingLoader.Config()
    return config
