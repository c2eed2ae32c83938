# A test that counted on a lost mirror staying lost

`test_status_does_not_call_a_snapshot_held_that_has_lost_a_mirror` killed an agent, and wanted `status` to show no held step three seconds later. By then the mirror has now [been made again](../bugs/single-copy-gets-no-new-mirror.md), so the step is held.

The test now also cuts the link between the two hosts, and makes the same check at the same time. It then heals that link, and wants `status` to show the step again.

## The verdict of a second reader

No history that breaks a promise passes this check and fails the old one. With the link cut there is one copy, and `status` must say so at the same moment as before. That the step really has two copies once it shows again is checked by the losses in `test_uncovered_losses.py`.
