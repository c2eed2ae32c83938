# A held snapshot died with a large or unnamed rack

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Five of six hosts, or two of four in an unnamed rack, lost power. Step 2 was held, and the restart got step 1.

**Cause.** Both copies of a part were in that rack. A host takes at most four mirrors, and only the job can name its racks.

## A rack with over four fifths of the hosts

To outlive a rack, all of the state must be in the memory of the other hosts. With 63 hosts of 64 in one rack, the last would need 64 parts for each of three arenas. So some bound must exist, and a higher one only moves the case.

**Fix.** The ranks of such a job hear `staged`, with a reason that names the rack. The store still mirrors the snapshot and keeps it as a held one, so it survives any one host as before.

**Test.** `test_a_snapshot_is_called_held_only_if_it_survives_the_largest_rack` in `tests/simulation/cases/test_uncovered_losses.py`.

**Cost.** A program that requires `held` stops on such a placement. `status` still lists the step as held, beside its warning about the rack.

A job that lies in a single rack still hears `held`, as a job on one host does. Losing that rack is losing every host, which nothing in their memory can survive. And `staged` would no longer tell such a job whether its mirrors work.

## A rack that nobody has named

No fix is possible with two copies. Take four hosts that name no rack, and any part. Its two copies are on two of them. The store sees the same messages whether or not those two share a rack, so in one of the two layouts that rack takes both copies.
Only a copy on every host would be safe in all layouts. So a host with no rack counts as a rack by itself.

`test_a_held_snapshot_survives_the_loss_of_a_rack_that_nobody_has_named` shows it, as a strict expected failure.

## The verdict of a second reader

The argument for unnamed racks holds: no placement of two copies survives every layout that the store cannot see. It shows that the loss cannot be prevented, and not that `held` must be said. Saying `staged` to every job without racks is possible, but would tell them nothing of their mirrors. So the promise can cover only named racks, and the case should stay among the known issues.
