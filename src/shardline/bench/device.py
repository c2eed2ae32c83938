"""For `--device`: a rank's arrays as PyTorch tensors. Their bytes are still made and checked on the host."""

from collections.abc import Callable, Sequence

import numpy as np
import torch

from shardline.bench.content import Array
from shardline.bench.figures import BenchError
from shardline.torch.tensors import OnDevice


class DeviceCopies:
    def __init__(self, name: str, rank: int, arrays: Sequence[Array]) -> None:
        self._device = device = _device_of(name, rank)
        self._hosts = [torch.from_numpy(array.view(f"i{array.itemsize}")) for array in arrays]
        self._tensors = [torch.empty_like(each, device=device) for each in self._hosts]
        self.arrays = list(map(OnDevice, self._tensors))

    def upload(self) -> None:
        for tensor, host in zip(self._tensors, self._hosts, strict=True):
            tensor.copy_(host)

    def download(self) -> None:
        for tensor, host in zip(self._tensors, self._hosts, strict=True):
            host.copy_(tensor)

    def plain_copy(self, size: int) -> Callable[[], object]:
        """Return what copies so many bytes from the device to page-locked memory."""
        source = torch.ones(size, dtype=torch.uint8, device=self._device)
        target = torch.from_numpy(np.ones(size, np.uint8))
        target = target if source.is_cpu else target.pin_memory()
        return lambda: target.copy_(source)


def _device_of(name: str, rank: int) -> torch.device:
    """Without an index, the ranks take the machine's accelerators in turn."""
    try:
        if (device := torch.device(name)).type != "cpu":
            count = max(torch.accelerator.device_count(), 1)
            device = torch.device(device.type, rank % count if device.index is None else device.index)
        torch.ones(1, device=device).cpu()
    except (RuntimeError, AssertionError, ImportError) as error:
        raise BenchError(f"--device {name} cannot be used: {str(error).splitlines()[0]}") from None
    return device
