# A record copy that could not be synced counted as a witness's

**How it showed.** The simulator's seed 52000009 reported an "unwitnessed commit", in a sweep after [the fix for read-only disks](no-start-on-read-only-disk.md). 9c4015d does not have this bug.

**The cause.** That fix lets a node start although it cannot sync its folders. It doubted the fragments that a killed node may have left unsynced, but still listed its record copies as held.

**The fix.** Such a node lists no record copy until it has synced their folder, which it tries whenever the leader sends one. It still serves its fragments.

**The test** is `test_a_record_copy_that_could_not_be_synced_at_the_start_makes_no_witness`.

**What it costs.** A node that has started on a disk which refuses syncs counts as one with an empty disk when a new leader looks for its witnesses.
