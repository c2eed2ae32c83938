"""What Megatron Core needs in order to train on the CPU. Import this before Megatron. None of it concerns Shardline."""

import contextlib
import logging
import sys
from typing import Any
from unittest.mock import MagicMock

import torch


def _with_cpu_for_cuda(make: Any) -> Any:
    def make_on_cpu(*arguments: Any, **options: Any) -> Any:
        return make(*arguments, **(options | {"device": "cpu"} if options.get("device") == "cuda" else options))

    return make_on_cpu


def _patch_torch(torch: Any) -> None:
    cuda, plain_type = torch.cuda, torch.Tensor.type
    cuda.current_device, cuda.synchronize = lambda: "cpu", lambda *_: None
    cuda.current_stream, cuda.manual_seed = torch.cpu.current_stream, torch.default_generator.manual_seed
    cuda.get_rng_state = cuda.random.get_rng_state = lambda *_, **__: torch.get_rng_state()
    cuda.Stream, cuda.stream = lambda **_: torch.cpu.Stream(), lambda _: contextlib.nullcontext()
    cuda.set_rng_state = lambda state, *_, **__: torch.set_rng_state(state)

    def type_on_cuda(tensor: Any, *arguments: Any, **options: Any) -> Any:
        result = plain_type(tensor, *arguments, **options)
        return result.replace("torch.", "torch.cuda.") if isinstance(result, str) else result

    torch.Tensor.cuda, torch.Tensor.type = lambda tensor, *_, **__: tensor, type_on_cuda
    for name in "tensor", "zeros", "ones", "empty":
        setattr(torch, name, _with_cpu_for_cuda(getattr(torch, name)))


def _patch_megatron() -> None:
    sys.modules["megatron.core.transformer.moe.ops.paged_stash"] = MagicMock()  # In 0.19 it insists on triton.
    from megatron.core.optimizer.distrib_optimizer import DistributedOptimizer
    from megatron.core.tensor_parallel import random
    from megatron.core.transformer.moe import moe_utils

    moe_utils.te_general_gemm = None  # 0.16 leaves it undefined without Transformer Engine.
    random._set_cuda_rng_state = torch.cuda.set_rng_state
    logging.getLogger(random.__name__).setLevel(logging.ERROR)  # It warns that the CPU's generator is the device's.

    # Without Transformer Engine and Apex, Megatron uses torch's Adam, whose step counters it loads wrongly.
    set_states = DistributedOptimizer._set_main_param_and_optimizer_states

    def set_states_with_step(optimizer: Any, parameter: Any, tensors: Any) -> None:
        """Megatron's own fully reshardable load asks for a counter that it has not saved."""
        step = optimizer._get_main_param_and_optimizer_states(parameter)["step"]
        set_states(optimizer, parameter, tensors | {"step": step})

    DistributedOptimizer._set_main_param_and_optimizer_states = set_states_with_step


_patch_torch(torch)
_patch_megatron()
