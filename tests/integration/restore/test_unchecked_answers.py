"""Open bugs by which a restore gives a rank another step than the rest, or other values than it had saved."""

import secrets

import numpy as np
from harness import PATIENCE, tensor_of
from open_bugs import beside_a_control, demand

from shardline.worker.save.staging import Stager


@beside_a_control("damage", 0, 1, reason="The agent makes the first checksum.")
def test_a_bit_that_flips_in_shared_memory_is_not_committed(healthy, monkeypatch, damage):
    def plan_and_note(*arguments, plan=Stager.plan, **options):
        copies.append(plan(*arguments, **options))
        return copies[-1]

    copies = []
    with healthy.launch(run := secrets.token_hex(8), 1) as job:
        job.commit(1)
        monkeypatch.setattr(Stager, "plan", plan_and_note)
        with healthy.frozen(healthy.agent("host-0")):
            (save,) = job.begin(2)
            view = copies[-1].arena.view
            view[bytes(view).index(tensor_of(2).tobytes()[:64])] ^= damage
        if save.wait(PATIENCE).status != "committed":
            assert damage
            job.commit(2)
    with healthy.launch(run, 1, site="reader", read_only=True) as reader:
        demand(np.array_equal(reader.restore_tensor(tensor_of(2))[1], tensor_of(2)), "the step has the wrong bit")
