# A current catalog still deleted the steps of some backups

This is what remained of [an earlier bug](current-catalog-deletes-a-backup.md). It was found by reasoning, and the simulator showed both cases.

**How it showed.** All nodes' disks went back to a backup with step 1. The catalog stayed as it was, and had retired step 1 for step 2. The nodes deleted step 1 if the backup lacked only the run's very last change, or if the disks were put back while the leader ran.

**Cause.** The catalog could not show that its last change had been durable on the voters, so the first case looked like a leader's crash. And only a new leader compared the voters' records with the catalog.

**Fix.** A change that gives up a committed step gets a receipt in the catalog, once the voters hold it and before any node deletes. A new leader asks the voters for that very version.

A running leader remembers what each node has held. It leaves a node that comes back with less alone, until a voter with a newer disk has answered a later poll. If a recovery quorum has gone back, the term ends, and the next raises `CatalogLostError`.

**What failed.** At first any one old disk ended the term. In seed 94000002 no term could begin in the storm, so that disk stayed old until the other two voters had gone back too.

**What no store can tell from a sound deletion.**

- One voter keeps its current disk. With two old disks of three, that is also how one lagging voter and one old disk look, and the store must then keep its acknowledged commits and serve.
- A voter has been down since the backup was made, and the leader runs on. That voter has only lagged, so it catches up, and then is the voter with a current disk.
- The leader died between the voters' answer and the receipt, and no later leader has changed any record. The run's entries and the old disks are then just as if that leader had died before it told the voters.

**Test.** `test_a_current_catalog_deletes_nothing_on_disks_from_a_backup` in `tests/simulation/cases/test_ailing_storage.py`, and `tests/integration/leader/test_disks_from_a_backup.py` on real processes.

**Cost.** A commit that retires a step, and an `rm`, take one more small write to the catalog. A node on an old disk catches up one or two polls later, and only while another voter answers. A new leader whose only majority is of one old disk and of voters that lack that last change waits for one more voter.

## The verdict of a second reader

In each of the three cases a sound history leaves the same records, so the store cannot know from them that a backup was put back, and must serve. That does not show that it must delete. In the first two, it could spare a retired step's fragments while the run's newer steps cannot be read. Nobody has tried that, and it would not help after an `rm`. So I count these as open, and not as impossible to fix.

[A later fix](a-backup-beside-one-current-disk.md) does that for the first case.

That `recover --force` loses a commit which only absent voters knew needs no more argument, since nothing that answers has a record of it.
