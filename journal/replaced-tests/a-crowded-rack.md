# Tests that expected `held` of a job with five hosts of six in one rack

Such a job now [hears `staged`](../bugs/held-snapshot-dies-with-its-rack.md).

| Test | What became of it |
|---|---|
| `test_status_says_where_the_racks_do_not_allow_it` | Its setup asserted `held` in all three cases. It now asserts `staged` for that job and `held` for the other two. The check of `status` is the same. |
| `test_a_held_snapshot_survives_the_loss_of_the_largest_rack` | Now `test_a_snapshot_is_called_held_only_if_it_survives_the_largest_rack`. Four hosts of five must still hear `held`, and be lost with no loss of the step. In place of the expected failure, all ranks of the larger job must hear `staged`, and the step must survive one host. |

## The verdict of a second reader

No history that breaks a promise passes these checks and fails the old ones. The old setup demanded `held` of a snapshot that one rack could take, which was the bug. The job of five hosts has the same checks, and the larger one must still get step 2 after the loss of a host.
