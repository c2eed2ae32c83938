# Tests of samples and balances

[The comparison in one pass](../comparing-in-one-pass.md) has neither.

| Test | Before | Now |
|---|---|---|
| `tests/unit/test_blends.py` | It switched the workers' hashes off, to show that the balances alone stored some one rank's copy. | Any difference on any rank must fail the save, in every row of the box. So must a part that is damaged in the arena. |
| The helper of `tests/integration/save/test_copies.py` | It compared the workers' fingerprints. | It adds the agent's hash of the staged part first. The cases are the same. |
| `assert_fails_for` there | Every reason had to suggest `may_differ`. | One with a majority must name the outvoted rank in its place. |
| `test_tallies_that_do_not_cancel_cost_no_step_whose_copies_agree` | A hash that was not taken was 0. | It is `NOT_TAKEN`, since zeros hash to 0. |
| `tests/integration/torch/test_ddp_replicas.py` | Saves staged parts, and stand-ins served for ranks that left the model out. | Only snapshots stage parts. The first one that some ranks leave the model out of must fail, and the next must be exact. |

No workload or seed of a fault test has changed.

A second reader found the first four as strict or stricter. The last is weaker: it demands the failure of a snapshot that used to be held. The failure is reported, so no promise breaks, but a program that works today loses that snapshot.

Another reader found that this file no longer made a save with a flipped bit, checked the bytes of a commit of the ranks' shares, or saved a model that rank 0 leaves out. So a wrong commit could have passed. It does all three again.
