# A drill's restart, and a slow host's only copy of a snapshot

A drill [stops the restart's clock](timer-after-a-readers-rescue.md#the-bound-that-follows-from-the-limits) while a host that it has slowed down uploads its share of a save.
A snapshot that is only staged has no mirror either, and [the limits](../../docs/limits.md#snapshots) have a restart wait for its rescue while that gets further. At 10 s for each payload, one such upload can take 40 s.

So the clock now stops for that upload too, within the same bound of one deadline. A held snapshot, and one with no outcome, count as before.
`test_it_allows_that_for_a_snapshot_with_no_mirrors_too` fails with the old check, and the test before it shows that the same delay still fails for a held one.

**Second reading.** A reader who did not write the change accepts it, by reading. It is looser in that one situation, for the same reason as with a save: the limits do not let a restart fall back to an old commit for a host that is still sending.
A restart does leave a slow host out once a recent held snapshot is committed. The drills may now miss a break of that, which the scripted cases in `test_sick_hosts.py` still check.

## While no coordinator has power

A drill may cut the only coordinator's power for 12 s. With a lost host, a staged save and slow links besides, one of 40 such drills took over 45 s, and two took 45 s. Each wait in them is one that the limits demand.
No store can serve without a coordinator, and the check of outages too starts its 45 s only when those end. So the clock also stops while the drill has all coordinators' machines switched off. Their start and the election count as before. That holds for each of a drill's waits, since a commit for agents that stop took 42 s in the same way.

**Second reading.** The same reader accepts this too, by reading. It gives those drills up to 12 s more, but only time that the drill itself has taken away. No bug of the store can stop the clock, and no document bounds a restore while no coordinator runs.

The clock now stops so in all of a drill's waits. The reader accepts that for the same reason, since each of them needs a leader.
