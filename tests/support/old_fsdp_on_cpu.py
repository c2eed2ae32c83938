"""Importing this lets FSDP2 of torch 2.6 train on the CPU, as it does on an accelerator. Later releases do anyway."""

import torch
from torch.distributed.fsdp._fully_shard import _fsdp_collectives

if not hasattr(torch.cpu.Stream, "record_event"):
    torch.cpu.Stream.record_event = lambda *_: torch.cpu.Event()
    torch.cpu.Stream.wait_event = lambda *_: None
    # Gloo cannot average, and the copy that gathers a weight must not count as a change to it.
    _fsdp_collectives._get_gradient_divide_factors = lambda group, other, *_: (
        group.size(),
        other.size() if other else 1,
    )
    _split = torch.split_with_sizes_copy
    torch.split_with_sizes_copy = lambda *given, out, **options: _split(*given, out=[x.data for x in out], **options)
