"""A checkpoint that a launch has chosen, and that retention spares while it is read."""

import os
from functools import partial
from typing import Any

from shardline.format.records import Checkpoint
from shardline.format.tables import pack_layout
from shardline.plan.boxes import Tensor
from shardline.protocol import agent_api as api
from shardline.worker.agent_client import AgentClient
from shardline.worker.restore import RestoreTarget
from shardline.worker.state import require_saved_keys


class Pinned:
    def __init__(self, checkpoint: Checkpoint, number: int, link: AgentClient, timeout: float) -> None:
        self.checkpoint = checkpoint
        self._number = number
        self._link = link
        self._timeout = timeout

    def tensors(self, prefix: str = "") -> list[Tensor]:
        """The tensors and plain values whose names begin so, in order of name."""
        ask = partial(api.AskContents, serial=self.checkpoint.serial, prefix=prefix)
        return self._link.ask_for(ask, api.Contents, self._timeout).tensors

    def values(self, names: list[str]) -> dict[str, Any]:
        """Read these plain values, in a read of their own."""
        self.fill(RestoreTarget(values := dict.fromkeys(names), 0, 1, self.checkpoint.world_size))
        return values

    def passed_over(self, filling: RestoreTarget) -> list[str]:
        """Return what was saved in the state's lists and empty dicts, and has no place in them now."""
        prefixes = tuple(f"{name}." for name in filling.short)
        saved = self.tensors(os.path.commonprefix(prefixes)) if prefixes else []  # noqa: RUF071 (names, not paths)
        asked = {each.name for each in filling.layout.tensors}
        return [each.name for each in saved if each.name.startswith(prefixes) and each.name not in asked]

    def fill(self, filling: RestoreTarget) -> None:
        for name, mapping in filling.growing.items():
            require_saved_keys(name, mapping, self.tensors(f"{name}."))
        layout, serial = pack_layout(filling.layout), self.checkpoint.serial
        read = partial(api.Read, number=self._number, serial=serial, layout=layout, timeout=self._timeout)
        for content, window in self._link.ask(partial(read, copied=filling.copied), self._timeout):
            match content:
                case api.RestorePlan() if window:
                    filling.begin(content, window)
                case api.BlocksReady():
                    filling.copy(content)
                case api.BlocksCopied():
                    break
        filling.finish()
