"""How much memory a trainer has freed between its steps, and will take again. See journal/a-footing.md."""

import contextlib
import math

from shardline.limits import DIP_MARGIN
from shardline.runtime.memory import peak_and_resident_bytes


class Dip:
    """The process's peak includes arenas, so it says nothing of the trainer once saves have begun."""

    def __init__(self) -> None:
        self.size = 0
        self._is_final = False
        self._old_peak = math.inf
        self.disregard_peak()

    def disregard_peak(self) -> None:
        """What it took to build or restore a model does not come again with each step."""
        with contextlib.suppress(OSError, ValueError):  # There is no descriptor, or the kernel keeps no peak.
            self._old_peak = peak_and_resident_bytes()[0]

    def measure(self, is_final: bool) -> None:
        if not self._is_final:
            self._is_final = is_final
            with contextlib.suppress(OSError, ValueError):
                peak, resident = peak_and_resident_bytes()
                if peak > self._old_peak:
                    self.size = max(self.size, int((peak - resident) * DIP_MARGIN))
