"""Imports DeepSpeed so that it trains on gloo and compiles nothing."""

import os

os.environ["DS_ACCELERATOR"] = "cpu"

import deepspeed

deepspeed.ops.__compatible_ops__["deepspeed_shm_comm"] = False
deepspeed.get_accelerator().is_fp16_supported = lambda: True  # It would depend on the machine's instructions.
deepspeed.init_distributed("gloo", auto_mpi_discovery=False)
