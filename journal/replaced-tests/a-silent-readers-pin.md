# A dead job kept a snapshot for a silent reader

In seed 60102262 a restore of `"held"` pinned step 7, and then one of its hosts lost power. The job that lent the snapshot died, and its step 11 was committed. The check "memory given back" found step 7 still in memory.

The store cannot tell a lost reader from one that is cut off, so [a pin lasts](../../docs/promises.md) until its ranks have been silent for ten minutes. Only a live job takes a snapshot back sooner.

The check now excuses exactly the snapshot that a pin in the catalog names, and only if its reader has lost an agent or seen a change of leader. The excuse is counted, and ends with the pin.
`test_a_dead_job_keeps_an_old_snapshot_only_as_long_as_a_silent_reader_has_pinned_it` tells the story, and shows that the memory then comes back.

**Second reading.** A reader who did not write the change accepts it, by reading. The fourth promise lets the pin last, and only the pinned snapshot is excused.
It is weaker in one way: after any change of leader, this check no longer notices a pin that stays although its reader has finished.
