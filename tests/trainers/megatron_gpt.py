"""A small GPT that Megatron Core trains, with SwiGLU and tied embeddings. It needs a process group."""

import argparse
import hashlib
import random
import re
import signal
from dataclasses import dataclass
from typing import Any

from trainers import megatron_on_cpu  # noqa: F401

# isort: split
import numpy as np
import torch
import torch.distributed as dist
from megatron.core import parallel_state, tensor_parallel
from megatron.core.dist_checkpointing import ShardedObject, ShardedTensor
from megatron.core.dist_checkpointing.mapping import ShardedTensorFactory
from megatron.core.distributed import DistributedDataParallel, DistributedDataParallelConfig, finalize_model_grads
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.optimizer import OptimizerConfig, get_megatron_optimizer
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.rerun_state_machine import RerunMode
from megatron.core.transformer import TransformerConfig
from megatron.core.transformer.enums import AttnBackend

SAMPLES, LENGTH = 12, 16


@dataclass
class Options:
    tp: int = 1
    pp: int = 1
    chunks: int | None = None
    ep: int = 1
    experts: int | None = None
    vocabulary: int = 128
    hidden: int = 64
    layers: int = 4
    bias: bool = False
    bf16: bool = False
    dropout: float = 0.0
    distributed_optimizer: bool = True
    instances: int = 1
    seed: int = 1
    frozen: str = ""
    """A pattern for what is not trained. It sees each parameter's key, and the numbers of its layer and expert."""


def _metadata() -> dict[str, Any]:
    group = parallel_state.get_data_parallel_group(with_context_parallel=True)
    return {"singleton_local_shards": False, "chained_optim_avoid_prefix": True, "dp_cp_group": group}


class Gpt:
    def __init__(self, options: Options) -> None:
        self.options = options
        parallel_state.destroy_model_parallel()
        # Megatron leaves its groups open. Hundreds of gloo's threads would pile up, and those spin on few cores.
        for group in set(torch.distributed.distributed_c10d._world.pg_map) - {torch.distributed.group.WORLD}:
            torch.distributed.destroy_process_group(group)
        instances = {"num_distributed_optimizer_instances": options.instances}
        parallel_state.initialize_model_parallel(
            options.tp, options.pp, options.chunks, expert_model_parallel_size=options.ep, **instances
        )
        tensor_parallel.model_parallel_cuda_manual_seed(options.seed)
        torch.manual_seed(options.seed)
        random.seed(options.seed)
        np.random.seed(options.seed)
        self.dtype = torch.bfloat16 if options.bf16 else torch.float32
        config = TransformerConfig(
            num_layers=options.layers,
            hidden_size=options.hidden,
            num_attention_heads=4,
            use_cpu_initialization=True,
            hidden_dropout=options.dropout,
            attention_dropout=options.dropout,
            gated_linear_unit=True,
            activation_func=torch.nn.functional.silu,
            add_bias_linear=options.bias,
            bf16=options.bf16,
            params_dtype=self.dtype,
            pipeline_dtype=self.dtype,
            tensor_model_parallel_size=options.tp,
            pipeline_model_parallel_size=options.pp,
            virtual_pipeline_model_parallel_size=options.chunks,
            expert_model_parallel_size=options.ep,
            num_moe_experts=options.experts,
            moe_router_load_balancing_type="none",
            finalize_model_grads_func=finalize_model_grads,
        )
        self.modules = {
            f"model{'' if stage is None else stage}": GPTModel(
                config,
                get_gpt_layer_local_spec(options.experts),
                options.vocabulary,
                LENGTH,
                pre_process=parallel_state.is_pipeline_first_stage(ignore_virtual=False, vp_stage=stage),
                post_process=parallel_state.is_pipeline_last_stage(ignore_virtual=False, vp_stage=stage),
                share_embeddings_and_output_weights=True,
                vp_stage=stage,
            ).to(self.dtype)
            for stage in (range(options.chunks) if options.chunks else [None])
        }
        for module in self.modules.values() if options.frozen else ():
            for item in module.sharded_state_dict(metadata=_metadata()).values():
                part = item.build()[0] if isinstance(item, ShardedTensorFactory) else item
                if isinstance(part, ShardedTensor) and isinstance(item.data, torch.nn.Parameter):
                    name = f"{part.key}{list(part.global_offset[: part.prepend_axis_num])}"
                    item.data.requires_grad_(not re.search(options.frozen, name))
        shared = {"use_distributed_optimizer": options.distributed_optimizer}
        ddp_config = DistributedDataParallelConfig(grad_reduce_in_fp32=True, **instances, **shared)
        self.chunks = [DistributedDataParallel(config, ddp_config, module) for module in self.modules.values()]
        optimizer_config = OptimizerConfig(lr=3e-3, clip_grad=0, bf16=options.bf16, params_dtype=self.dtype, **shared)
        self.optimizer = get_megatron_optimizer(optimizer_config, self.chunks)

    def backward(self, step: int) -> float:
        """Return the loss. A sample depends only on its number, so every layout sees the same global batch."""

        def forward(batches: Any, model: Any) -> Any:
            tokens, mask = next(batches), torch.ones(1, 1, LENGTH, LENGTH, dtype=torch.bool).triu(1)
            losses = model(tokens[:, :-1], torch.arange(LENGTH)[None], mask, labels=tokens[:, 1:].contiguous())
            return losses, lambda losses: (losses.float().mean(), {"loss": losses.float().mean().item()})

        replicas = parallel_state.get_data_parallel_group()
        numbers = range(step * SAMPLES, (step + 1) * SAMPLES)[replicas.rank() :: replicas.size()]
        samples = [(number * 7 + torch.arange(LENGTH + 1)[None] * 3) % 97 for number in numbers]
        for chunk in self.chunks:
            chunk.zero_grad_buffer()
        self.optimizer.zero_grad()
        results = get_forward_backward_func()(
            forward_step_func=forward,
            data_iterator=[iter(samples) for _ in self.chunks],
            model=self.chunks,
            num_microbatches=len(numbers),
            seq_length=LENGTH,
            micro_batch_size=1,
            forward_only=False,
        )
        loss = torch.tensor(sum(each["loss"] for each in results) / SAMPLES / self.options.tp, dtype=torch.float64)
        dist.all_reduce(loss)
        return loss.item()

    def train(self, step: int) -> float:
        loss = self.backward(step)
        self.optimizer.step()
        return loss

    def state(self, step: int = 0, *, stock: dict[str, Any] | None = None, is_loading: bool = False) -> dict[str, Any]:
        """As Megatron-LM's `generate_state_dict` makes it. With `stock` as metadata, Megatron shards the optimizer."""
        group = parallel_state.get_data_parallel_group(with_context_parallel=True)
        metadata = _metadata()
        generators = {
            "python": random.getstate(),
            "numpy": np.random.get_state(),
            "torch": torch.get_rng_state(),
            "tracker": tensor_parallel.get_cuda_rng_tracker().get_states(),
        }
        place = parallel_state.get_pipeline_model_parallel_rank(), parallel_state.get_tensor_model_parallel_rank()
        state = {
            "args": self.arguments(),
            "iteration": step,
            **{key: module.sharded_state_dict(metadata=metadata) for key, module in self.modules.items()},
            "rng_state": ShardedObject(
                "rng_state", [generators], (self.options.pp, self.options.tp), place, replica_id=group.rank()
            ),
        }
        if stock is None:
            return state | {"optimizer": self.optimizer}
        return state | {"optimizer": self.optimizer.sharded_state_dict(state, is_loading, metadata=metadata | stock)}

    def arguments(self) -> argparse.Namespace:
        """These have the kinds of values that Megatron-LM's have."""
        return argparse.Namespace(
            rank=dist.get_rank(),
            params_dtype=self.dtype,
            backend=AttnBackend.auto,
            exit_signal=signal.SIGTERM,
            rerun_mode=RerunMode.DISABLED,
        )

    def take(self, loaded: dict[str, Any]) -> None:
        for key, module in self.modules.items():
            module.load_state_dict(loaded[key])
        if "optimizer" in loaded:
            self.optimizer.load_state_dict(loaded["optimizer"])
        for generators in loaded.get("rng_state", []):
            random.setstate(generators["python"])
            np.random.set_state(generators["numpy"])
            torch.set_rng_state(generators["torch"])
            tensor_parallel.get_cuda_rng_tracker().set_states(generators["tracker"])

    def parameters(self) -> list[Any]:
        return [parameter for module in self.modules.values() for parameter in module.parameters()]

    def tensors(self) -> list[torch.Tensor]:
        """This rank's weights, main parameters, moments and step counters, found without the code under test."""
        found = self.parameters()
        for adam in (each.optimizer for each in self.optimizer.chained_optimizers):
            for main in (main for group in adam.param_groups for main in group["params"]):
                found += [main, *(tensor for _, tensor in sorted(adam.state[main].items()))]
        return [tensor.detach() for tensor in found]

    def digest(self) -> str:
        digest = hashlib.blake2b(repr((random.getstate(), np.random.get_state())).encode())
        for tensor in [*self.tensors(), torch.get_rng_state()]:
            digest.update(tensor.reshape(-1).view(torch.uint8).numpy().data)
        return digest.hexdigest()
