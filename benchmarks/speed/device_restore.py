"""How fast one rank restores to an accelerator, beside DCP and beside a raw copy from page-locked memory.

    python -m benchmarks.speed.device_restore --device cuda

Shardline reads from its host's memory, as after a crash, and DCP reads from the page cache. Every byte is checked.
"""

import argparse
import time
import warnings
from collections.abc import Callable
from statistics import median

import torch
import torch.distributed.checkpoint as dcp

from shardline.bench.job import own_store
from shardline.rpc.host_channel import stop_agent
from shardline.torch import Checkpointer

HOST, TENSORS = "device-restore", 300


def main(device: str, gb: float, repeats: int) -> None:
    saved = {f"w{n}": torch.randn(int(gb * 1e9 / TENSORS / 4096), 1024, device=device) for n in range(TENSORS)}
    size = sum(each.nbytes for each in saved.values())

    def measure(label: str, fill: Callable[[dict[str, torch.Tensor]], object], where: str = device) -> float:
        state, rates = {name: torch.empty_like(each, device=where) for name, each in saved.items()}, []
        for _ in range(repeats):
            float(sum(each.zero_()[0, 0] for each in state.values()))
            began = time.perf_counter()
            fill(state)
            float(state["w0"][0, 0])  # This waits for the device.
            rates.append(size / 1e9 / (time.perf_counter() - began))
            if not all(each.to(device).equal(saved[name]) for name, each in state.items()):
                raise RuntimeError(f"{label} has restored wrong bytes.")
        print(f"{label:28} {median(rates):6.1f} GB/s ({min(rates):.1f} to {max(rates):.1f})", flush=True)
        return median(rates)

    pinned = [each.clone() if each.is_cpu else each.cpu().pin_memory() for each in saved.values()]
    raw = measure("Raw copy", lambda state: torch._foreach_copy_(list(state.values()), pinned, True))
    with own_store() as local:
        dcp.save(saved, checkpoint_id=(folder := local.dir / "dcp"))
        measure("DCP", lambda state: dcp.load(state, checkpoint_id=folder))
        try:
            with Checkpointer(local.store, "run", host=HOST) as ckpt:
                ckpt.commit(1, saved)
            with Checkpointer(local.store, "run", host=HOST, read_only=True) as ckpt:
                measure("Shardline, to the host", ckpt.restore, "cpu")
                print(f"That is {measure('Shardline', ckpt.restore) / raw:.0%} of the raw copy.")
        finally:
            stop_agent(local.store, HOST)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--gb", type=float, default=2.44)
    parser.add_argument("--repeats", type=int, default=5)
    warnings.filterwarnings("ignore", "torch.distributed is disabled")
    main(**vars(parser.parse_args()))
