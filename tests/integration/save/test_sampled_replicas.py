"""Large declared replicas are only sampled, so some differences commit. This is an open bug."""

import secrets

from harness import Cluster, State, tensor_of
from open_bugs import beside_a_control, demand

from integration.save.test_copies import LARGE, changed, replica


@beside_a_control("shape", (100, 100), LARGE, reason="A rank reads only 16 MiB of its declared replicas.")
def test_one_wrong_item_in_any_of_three_replicas_fails_the_save(healthy: Cluster, shape: tuple[int, int]) -> None:
    same = tensor_of(1, shape)
    for odd in range(3):
        copies = [changed(same, (5, 7)) if rank == odd else same for rank in range(3)]
        states: list[State] = [{"w": replica(copy, rank, 3)} for rank, copy in enumerate(copies)]
        with healthy.launch(secrets.token_hex(8), 3) as job:
            outcome = job.save(1, states.__getitem__)
            demand(outcome.status != "committed", f"the save commits, though rank {odd}'s replica differs")
            assert "'w' differs between ranks" in outcome.reason
