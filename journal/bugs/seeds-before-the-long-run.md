# Fresh seeds before the long run

This page traces the three seeds that [were left open](seeds-after-the-disks.md), and those that failed in the runs below. None lost a step or gave a wrong byte. 691006 passes on 7ec750e9, where it may tell another story than the one that failed.

## Faults of the system

| Seed | What happened | The fix | Its case |
|---|---|---|---|
| 1311534 | A peer asked an owner for blocks before the owner had located them. The owner went by what a restore had been told 29 s earlier. The fragments had been rebuilt elsewhere since, and it waited 30 s for a server that it could not reach. | A restore begins by forgetting where earlier ones found the save. | `test_leftovers.py` |
| 1400200 | One host's disk had all parts of a dead job, and they were committed. The leader kept every snapshot for as long as the other host was unheard, which was for ever. | That wait keeps nothing that a commit has passed. | The same |
| 1400361 | Each dead reader with a pin wrote its silence to the record every 30 s. Three of them looked like a fight, and hundreds would be a steady load. | One write notes all silent readers of the run. Six of them cost at most 5 writes in two minutes, for 24. | The same |
| 1420129 | A job restored while its first snapshot still lacked a host, and got the last commit. That snapshot then became whole, and was committed as the takeover's first, though the job had gone back from it. | A snapshot from before a rollback is not owed. | `test_first_commits.py` |
| 1430227, no servers | One host's disk was full, and its partner's had a whole snapshot, which the leader kept. On the first host that stayed in an arena, so snapshots were skipped during a commit. | During a commit, a host gives up a replaced part or mirror that its disk has refused. | `test_local_disks.py` |
| 1450243 | A mirror was dropped just as its file had been made, and its agent logged an `AttributeError`. | It looks for the drop first. | `test_little_memory.py` |
| 1470467, no servers | A leader whose storage was stuck granted a lease after 27 s. An operator had removed that step meanwhile, and the reader raised `DataLossError`. | A reader chooses again unless the record that it reads after the grant has its step. | `test_leases.py` |
| 1480645 | As in 1430227, but a host with two arenas skipped with no commit under way. | Such a host gives the part up at once, unless a commit has failed. | `test_local_disks.py` |

For 1420129 the rollback could have waited for the snapshot. But then it would wait for any host that is slow to stage, until the deadline. The mark is in the leader's memory, so a change of leader in that very moment can still give the old result.

For 1430227 I first gave back only the ranks' arenas, and the mirrors then ran out instead. With no commit under way, the leader may be keeping the part for one that is about to begin. So only hosts with few arenas give it up then. If both its holders do, that commit fails, and the hosts keep their parts for the next try.

After 1470467, `rm` can still take a step whose lease a stuck leader has only in its memory, and that reader then gets `DataLossError` in place of `PinExpiredError`. No seed has shown that.

## Checks that were wrong

**1311103: three old disks.** The storm had put back the disks of all voters at once, within one term, so none had a change of the run that a majority had stored. The store took that for a backup and asked for `recover`, as [it should](../../docs/limits.md#backups). The check knew this cause only if the disks lacked the whole term. It now also knows it for a run's record. This widens an excuse.
*Can a history that breaks a promise pass now and fail before?* No. Every voter must have the store's record and lack that change, with no rot, so at least two disks are old, and the promises cover one. `test_false_excuses.py` shows that two old disks of three, or old and empty ones, excuse nothing. The storm is unchanged.

**1311095: a write that an agent's death broke off.** With a hung disk, a write had one arena, and the rank skipped under the excuse for that. The agent was killed, and the check, which asked the living agent, saw no write. The excuse now lasts from such a death until the next agent has sealed the rank's parts, and a minute at most. This widens an excuse too.
*Can a history that breaks a promise pass now?* Only a needless skip in that span, by a rank that has not got that very arena back.

**1420663: an arena that went to a new agent.** A rank takes back the leave to overwrite a snapshot when it hands that to a new agent. The simulator still counted the arena as free. It now counts it as handed over, by the message that does so.
*Can a history that breaks a promise pass now?* A save that is skipped between that message and the new agent's answer now gets the excuse "a replaced snapshot is still kept", which it would have got with no disk. In turn, a rank that overwrote such an arena passed before and fails now.

## The excuse for skips with few arenas is narrower

[A second reader](../checks/little-memory-second-read.md) found it too broad.

| It passed any skip | Now |
|---|---|
| with two arenas, once any host's budget of writes had ever been spent | Both arenas must have held snapshots, and this host's budget must have been spent since the later one began. |
| for a minute after an agent's death | That ends once the new agent has sealed the rank's parts. |
| while a part of any launch on the host was moving | The part must be of the rank's own launch. |

Of the skips in 40 seeds that had used the excuse, one needed the second clause and none the first. So I first deleted the first clause, which was a wrong guess: in seed 1420786 the leader kept a replaced snapshot, and the disk could not take it. Two planted cases in `test_false_excuses.py` keep the arenas after such trouble is over, and are caught. The excuse still reads the agent's own state.

## The runs

Each fifth seed also ran with no servers. "With snapshots" means every third seed, which are those that take snapshots. All runs but those with no servers alone were stopped before their end, to go on with newer code. The counts include the seeds with no servers.

| Source | First seed | Seeds run | Failed |
|---|---|--:|---|
| 7ec750e9 | 1400000 | 813 | 1400200, 1400361 |
| With the first three fixes | 1410000 | 559 | None |
| The same, with snapshots | 1420000 | 430 | 1420129, 1420663, and 1420786 on the check that was too narrow |
| With the fix for 1420129, with snapshots | 1430002 | 242 | 1430227 |
| The same, all seeds | 1440000 | 156 | None |
| With the fix for 1430227, with snapshots | 1450000 | 320 | 1450243 |
| The same, all seeds | 1460000 | 224 | None |
| The same, only no servers, with local disks | 1470001 | 110 | 1470467 |
| 8436eeb0, with snapshots | 1480000 | 339 | 1480645 |
| 8436eeb0 | 1490000 | 210 | None |
| 8436eeb0, only no servers, with snapshots | 1500001 and 1510001 | 270 | None |

That is 9 failures in about 3,670 seeds, each for another cause but the two of the full disk. So 10,000 fresh seeds will most likely still find some.

The project's own 360 seeds passed on 62cfcc86 and 726de994, and the 130 of them that take snapshots passed on 8448beaf.
