"""What a save keeps for the next one refers to nothing that the program can change."""

import secrets

import numpy as np

from shardline import Shard


def test_shards_are_saved_at_their_new_offsets_though_those_were_changed_in_place(healthy):
    numbers = np.array([0, 1, 2])
    with healthy.launch(secrets.token_hex(8), 1) as job:
        for step in (1, 2):
            experts = [Shard(np.full((1, 2), numbers[each]), (3, 2), (numbers[each, ...], 0)) for each in range(3)]
            job.ranks[0].commit(step, {"experts": experts})
            numbers[:] = np.roll(numbers, 1)
        job.ranks[0].restore(state := {"experts": np.zeros((3, 2), int)})
    assert state["experts"].tolist() == [[0, 0], [1, 1], [2, 2]]
