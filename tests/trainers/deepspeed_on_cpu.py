"""Imports DeepSpeed so that it trains on gloo and compiles nothing, and mends what older trainers lack on the CPU."""

import os

os.environ["DS_ACCELERATOR"] = "cpu"

import deepspeed
import torch

deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False
deepspeed.get_accelerator().is_fp16_supported = lambda: True  # It would depend on the machine's instructions.
deepspeed.init_distributed("gloo", auto_mpi_discovery=False)


def _gather(output_tensor, input_tensor, **options):
    """Older releases gather into their weights as they are, which gloo allows only for detached ones."""
    return gather(output_tensor=output_tensor.detach(), input_tensor=input_tensor.detach(), **options)


backend = deepspeed.comm.comm.cdb
gather, backend.all_gather_function = backend.all_gather_function, _gather
# Older releases of Transformers load their own files to the device "cpu:0", which torch does not know.
torch.serialization.register_package(0, lambda _: None, lambda data, place: data if place == "cpu:0" else None)
