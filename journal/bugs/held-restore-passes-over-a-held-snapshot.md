# A restore of "held" passed over a snapshot that a lost host had heard to be held

**How it showed.** It was found by reading the code for relatives of [another bug](half-told-snapshot-is-lost.md), and then shown by a script. The restart got the step before, with no warning.

**Cause.** The leader had told only one host that the snapshot was held, and then both were lost. In a folder or a bucket they can be one machine.
The next leader had every part, but no outcome, and one part had a single copy. A restore of `"held"` takes the older held snapshot in such a case, since the newer may need a sick host.
It did so only if it had reached the new leader before the old hosts, and if the rescue took over 10 s. The simulator's uploads take no time, which hides that from its seeds.

**Fix.** A snapshot may be held if the leader has all its parts, but has not heard the host that staged one of them. Neither a restore nor a rescue passes over such a snapshot for being slow.

**Options.** Hosts could hear `held` only after all have acknowledged it, but that costs every snapshot a round trip.

**Test.** `test_a_restart_gets_the_snapshot_that_only_a_lost_host_has_heard_to_be_held`.

**Cost.** If the leader and a host are lost while another host is slow, the restart waits for the slow one.

## A second way to lose that snapshot

If the next snapshot was whole already, and the other workers hung instead of dying, the new leader called both `staged` after 10 s. It then dropped the first, though the second lacked the lost host's part.
A rule kept the newest snapshot that needs no silent host, but only among three, and not while a partner was late in finding the leader. The restart got the last commit, with a warning.

A leader now drops no sound snapshot after the newest held one while some host has yet to report the newest. That costs nothing, since no later snapshot can be whole without that host.
A first form kept the older ones too, also without mirrors. A rank could then have every outcome and no free arena, which an existing case caught.
`test_a_later_snapshot_that_lacks_the_lost_host_does_not_take_the_place_of_that_one` shows it.
