# A held snapshot dies with a large or unnamed rack

This is open. A snapshot is called `held`, but may be lost with a rack that has over four fifths of the hosts, or that the job has not named.

**Who found it.** A reader of the documents, which admitted it.

**How it showed.** Five of six hosts, or two of four in an unnamed rack, lost power. Step 2 was held, and the restart got step 1.

**Cause.** Both copies of a part were in that rack. A host takes at most four mirrors, and only the job can name its racks.

**Test.** `test_a_held_snapshot_survives_the_loss_of_the_largest_rack` and `test_a_held_snapshot_survives_the_loss_of_a_rack_that_nobody_has_named` in `tests/simulation/cases/test_uncovered_losses.py`, as strict expected failures.
