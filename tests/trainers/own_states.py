"""Layers and optimizers whose state comes back only through their own code. A layer takes its width."""

import torch
from torch.ao.quantization import FakeQuantize, MovingAveragePerChannelMinMaxObserver


class Annealed(torch.nn.Module):
    """Its count is in no buffer."""

    def __init__(self, width):
        super().__init__()
        self.passes, self.gain = 0, torch.nn.Parameter(torch.ones(width))

    def forward(self, hidden):
        self.passes += 1
        return hidden * self.gain * (1 + self.passes / 4)

    def _save_to_state_dict(self, state, prefix, keep_vars):
        super()._save_to_state_dict(state, prefix, keep_vars)
        state[f"{prefix}passes"] = torch.tensor(self.passes)

    def _load_from_state_dict(self, state, prefix, *others):
        self.passes = int(state.pop(f"{prefix}passes"))
        super()._load_from_state_dict(state, prefix, *others)


class Calibrated(torch.nn.Module):
    """It makes a buffer from its first batch."""

    def __init__(self, _):
        super().__init__()
        self.register_buffer("scale", None)

    def forward(self, hidden):
        if self.scale is None:
            self.scale = hidden.detach().abs().mean(0) + 0.1
        return hidden / self.scale

    def _load_from_state_dict(self, state, prefix, *_):
        self.scale = state[f"{prefix}scale"].clone()


class Hooked(torch.nn.Linear):
    """Its hooks rename its bias and add a plain value, and its extra state differs by rank."""

    def __init__(self, width):
        super().__init__(width, width)
        self.passes, self.mean = 0, torch.zeros(())
        self.register_state_dict_post_hook(_on_save)
        self.register_load_state_dict_pre_hook(_on_load)

    def forward(self, hidden):
        self.passes, self.mean = self.passes + 1, (self.mean + hidden.detach().mean()) / 2
        return super().forward(hidden) * self.passes + self.mean

    def get_extra_state(self):
        return {"mean": self.mean}

    def set_extra_state(self, state):
        self.mean = state["mean"]


def _on_save(layer, state, prefix, _):
    state[f"{prefix}shift"], state[f"{prefix}passes"] = state.pop(f"{prefix}bias"), layer.passes


def _on_load(layer, state, prefix, *_):
    state[f"{prefix}bias"], layer.passes = state.pop(f"{prefix}shift"), state.pop(f"{prefix}passes")


def quantizer(_):
    """Its buffers get an item for each channel in the first pass."""
    scheme = {"dtype": torch.qint8, "qscheme": torch.per_channel_symmetric, "ch_axis": 1}
    return FakeQuantize(MovingAveragePerChannelMinMaxObserver, quant_min=-8, quant_max=7, **scheme)


class Signs(torch.optim.Optimizer):
    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    @torch.no_grad()
    def step(self, closure=None):
        for group in self.param_groups:
            for each in group["params"]:
                mean = self.state[each].setdefault("mean", torch.zeros_like(each))
                each.sub_(mean.lerp_(each.grad, 0.5).sign(), alpha=group["lr"] * self.factor(each))


class Decaying(Signs):
    """It counts under a key of `state` that is no parameter."""

    def factor(self, _):
        return self.state.setdefault("count", torch.tensor([0])).add_(1).item() ** -0.5


class Extended(Signs):
    """It counts under a key of its own in its `state_dict()`."""

    count = 0

    def factor(self, _):
        self.count += 1
        return self.count**-0.5

    def state_dict(self):
        return super().state_dict() | {"count": self.count}

    def load_state_dict(self, state):
        super().load_state_dict(state)
        self.count = state["count"]


class Normalized(Signs):
    """It has a number for each parameter, which under ZeRO is one for each partition."""

    def factor(self, parameter):
        state = self.state[parameter]
        state["norm"] = state.get("norm", 0) + parameter.grad.norm()
        return 1 / (1 + state["norm"].item())


LAYERS = {"Annealed": Annealed, "Calibrated": Calibrated, "Hooked": Hooked, "FakeQuantize": quantizer}
OPTIMIZERS = {"Decaying": Decaying, "Extended": Extended, "Normalized": Normalized}
