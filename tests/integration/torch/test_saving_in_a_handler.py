"""A signal handler's save holds what the handler has passed, just as with DCP's own files."""

import secrets
import signal

import pytest
import torch
import torch.distributed.checkpoint as dcp
from harness import PATIENCE

from integration.torch.test_torch_oracle import Holder
from shardline.torch import Checkpointer

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def saved_by_a_handler(save, load, is_loaded):
    """The signal comes after the restore, and before or after the program's own `load_state_dict`."""

    def state():
        return {"weights": weights, "schedule": dict(schedule.state_dict())}

    weights, schedule = torch.zeros(1), Holder({"step": 0})
    save(1, {"weights": torch.ones(1), "schedule": {"step": 1}})
    load(1, restored := state())
    if is_loaded:
        schedule.load_state_dict(restored["schedule"])
    before = signal.signal(signal.SIGUSR1, lambda *_: save(2, state()))
    try:
        signal.raise_signal(signal.SIGUSR1)
    finally:
        signal.signal(signal.SIGUSR1, before)
    load(2, found := {"weights": torch.full([1], -1.0), "schedule": {"step": -1}})
    return found["weights"].item(), found["schedule"]["step"]


@pytest.mark.parametrize("is_loaded", [True, False])
def test_a_save_just_after_a_restore_holds_what_dcp_s_files_do(healthy, tmp_path, is_loaded):
    theirs = saved_by_a_handler(
        lambda step, state: dcp.save(state, checkpoint_id=tmp_path / str(step)),
        lambda step, state: dcp.load(state, checkpoint_id=tmp_path / str(step)),
        is_loaded,
    )
    with Checkpointer(healthy.store, secrets.token_hex(8), host=healthy.host("host-0"), timeout=PATIENCE) as ckpt:
        ours = saved_by_a_handler(ckpt.commit, lambda step, state: ckpt.restore(state, step), is_loaded)
    assert ours == theirs == (1, int(is_loaded))
