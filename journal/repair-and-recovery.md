# Repair, scrub, and a catalog that is lost

> **Replaced in part.** Repair and the scrub have [other rates](upkeep.md), also [beside jobs](repair-beside-jobs.md), and a lost catalog shows by [a majority of fixed voters](voters.md) in place of two witnesses.

## Who rebuilds a fragment

Through the coordinator was simplest, but a node of the target system holds 100 GB of each checkpoint, and rebuilding
that reads 800 GB: one machine's link would be the limit, and the same machine that must answer heartbeats. So the
coordinator only compares what the nodes list with what the manifests need, and asks the *receiving* node to rebuild.
That node uses the same reader as a restore, so every block is checked against the writer's checksum and rot cannot
spread. As placement is not recorded, a repair writes nothing to the catalog and can be interrupted anywhere.

**Rates.** A rebuilding node reads up to 400 MiB/s, or 32 MiB/s while any save or restore is open. Scrub reads 32 MiB/s,
or 4 while the node has other requests. Stopping altogether for saves was the first idea, but a job that saves back to
back would then never be repaired. These figures are set, not tuned. On links slower than the busy rate they limited nothing, so a node now
also rests four times as long as it worked. [The idle rates have since changed](upkeep.md).

Five times, a node holding a sixth of 1 GB was killed and started empty. `tolerates` showed the loss after 0.3 to 0.5 s, and was back at 2 after 3.6 to 4.2 s.

**A damaged fragment is kept and still served** until it is overwritten. Deleting it at once is tidier, but one flipped
bit in each of three fragments would then lose a segment of which every block can still be decoded.

**A limit.** Repair restores a segment's width on nodes that hold none of it. It does not code it again more narrowly.
With 4+2 on exactly six nodes, one that stays away leaves `tolerates` at 1 until it or a new node is there.

## Detecting a lost or old catalog

The design called for a note on the nodes at each *commit*. Working through a rollback showed that this is not enough:
a catalog rolled back to just after a commit passes the check, yet has forgotten that a launch was fenced and which
step a restore was given. So every change of a record is noted, and a note is the whole record. Recovery is then "take the
highest version of each", and launches even live through it. `test_a_rollback_does_not_unfence_an_old_launch` has the case.

Versions carry the leader's term, so that after a rollback a new leader cannot issue a version that a node which was
down already holds with other contents.

**The price** is availability: a commit may have only two witnesses, so a *new* leader must hear from all nodes but one.
With two nodes down and a change of leader, the store waits for one of them or for `shardline recover --force`.
Requiring a majority of witnesses would lift that, but would forbid saves on the two or three nodes left in an outage.
That price proved too high, and [witnesses.md](witnesses.md) has what replaced this rule.
