# Replaced disks stop a store until `recover --force`

This is a limit. One old and one empty disk among three voters, or one lost disk in a store of two domains, can stop the store until `recover --force`.

**Who found it.** The simulator, with seed 55000152.

**How it showed.** All servers had been up for a minute, and no save committed.

**Cause.** No majority of the voters [knows the last leader](../replaced-tests/a-forgotten-term.md), and an emptied voter needs a majority to catch up.

**Why the store cannot go on by itself.** In each case, another history leaves the leader with the same catalog and the same disks, and there it must not serve.

- *Two voters, A and B.* While A and the leader are cut off, an operator forces a recovery on B, a new node and another catalog. That is within the promises, since the old leader has no majority. The new store commits. Then B gets an empty disk, and reaches the old leader. That leader sees its catalog unchanged, A in its term, and B empty, just as after a replaced disk. If it caught B up, it would serve an old step as the latest.
- *Three voters, A, B and C.* The catalog is copied, and A and B go on to hold later commits while C is down. Then A gets its old disk, B an empty one, and a coordinator starts on the copy. All bytes are as in the seed, but serving would drop acknowledged commits in silence, and issue their serials again. No disk confirms the catalog's last term, so the leader knows that it cannot know.

Only the operator knows which history it was, and `recover --force` says so. With an intact catalog it loses nothing.

**Test.** `test_three_voters_serve_again_after_one_gets_an_old_disk_and_another_an_empty_one` and `test_a_store_serves_again_after_one_disk_has_been_replaced` in `tests/simulation/cases/test_needless_waits.py`, as strict expected failures.

## The verdict of a second reader

The argument holds for three voters: two disks have forgotten, and nothing that is left proves the catalog current. For two voters it holds only because a forced recovery may go on with one of them while the old leader lives. The manual tells the operator to stop such coordinators first, so this stop guards against a skipped step. It is the safe choice, but it is not shown to be the only one.
