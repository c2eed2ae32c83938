"""What the PyTorch adapter cannot tell, and where it does not read the clock. These are open bugs."""

import secrets
import time

import torch
from harness import PATIENCE
from open_bugs import beside_a_control, demand
from torch_ranks import on_ranks

import shardline
from integration.torch.test_torch_resuming import Whole
from shardline.torch import Checkpointer


def restore_with_one_parallel_layer(store, run, is_loose):
    """Return the parameters whose moments lie on another mesh. All layers have one shape, and come in reverse."""
    before, after = Whole(False, -1), Whole(True, -1)
    for whole in before, after:
        scale = torch.nn.Parameter(torch.ones(1))
        if not is_loose:
            whole.model.scale = scale
        whole.optimizer.add_param_group({"params": [scale]})
    before.model(torch.ones(1, 4)).sum().backward()
    before.optimizer.step()
    with Checkpointer(store, run, timeout=PATIENCE) as ckpt:
        ckpt.commit(1, {"whole": before})
        assert ckpt.restore({"whole": after}) == 1
    layers = {key: each for key, each in after.model.named_parameters() if key != "scale"}
    return [
        key for key, each in layers.items() if after.optimizer.state[each]["exp_avg"].device_mesh != each.device_mesh
    ]


@beside_a_control("is_loose", False, True, reason="No module names all the parameters, so their order decides.")
def test_numbered_moments_come_back_on_their_parameters_meshes(healthy, is_loose):
    misplaced = on_ranks(healthy, 2, restore_with_one_parallel_layer, secrets.token_hex(8), is_loose)
    demand(not any(misplaced), f"the moments of {misplaced[0]} lie on another mesh")


class SlowValue:
    is_converted = False

    def convert(self):
        self.is_converted = True
        time.sleep(0.05)
        return {}


class SlowObject(SlowValue):
    state_dict = SlowValue.convert

    def load_state_dict(self, state):
        """Nothing is restored."""


shardline.register_type(SlowValue, "tests.SlowValue", SlowValue.convert, lambda _: SlowValue())


@beside_a_control("kind", SlowValue, SlowObject, reason="The clock is read only once the adapter has returned.")
def test_a_save_stops_converting_at_its_stall_limit(healthy, kind):
    state, host = {str(number): kind() for number in range(20)}, healthy.host("host-0")
    with Checkpointer(healthy.store, secrets.token_hex(8), host=host, timeout=PATIENCE, stall_limit=0.2) as ckpt:
        outcome = ckpt.save(1, state).wait(PATIENCE)
        assert outcome.status == "failed" and "stall_limit" in outcome.reason
    converted = sum(each.is_converted for each in state.values())
    demand(converted <= 5, f"the save has waited for {converted} conversions of 0.05 s")
