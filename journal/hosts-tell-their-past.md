# Hosts tell a new leader their past

> **Replaced in part.** An outcome that only a lost host has heard is [no longer decided anew](held-only-when-known.md).

**The problem.** No record has the end of a snapshot, and a host forgot an attempt as soon as it had heard of that end. So a new leader could not tell a rank that had been through a snapshot from one that had never called it.
A sound job could get `InvalidInputError` for ["different numbers of restores"](bugs/new-leader-blames-a-rollback.md), and a rank that had not been told waited until `save_deadline`.
The guards against the first guessed from the steps that hosts still held, so a job whose restores did differ could wait one `save_deadline` for its error.

**The rule.** A leader learns of a rank only together with that rank's `Past` (`protocol/past.py`), and blames a program only for a call which that past rules out.

- A past has the last 6 endings, and the highest step of each of the last 16 series of attempts. A restore, a generation or a second try at a step begins a series.
- A host sends it, with all its refusals, in its first status to each leader. Later ones name the leader that has it, and any other asks for a whole status.
- A worker gives its own to a new agent in `Hello`. In a folder or a bucket, the leader and an agent die together.
- A snapshot that lacks ranks gets the ending that some rank has heard. A whole one ends only if no mirror can stand in for the dropped part, since a deposed leader's word must not cost a held snapshot.
- Four verdicts blame a program for absent ranks: unequal restores, a rank that went on, one that closed, and the deadline. Each needs an absent rank that the leader `would_know_of`. The deadline blames nobody for a save that began under another leader, since the outage may have used up its time.
- No verdict blames a program for the try of a rank that has missed a deadline. Shardline gave that try its number, and the other ranks made the same call under the one before.

Six endings are enough, since a rank that hears nothing waits for one outcome in each of three arenas at most. A rank that is further behind gets a failure with no blame.

**What it replaces.** The second status that repeated old refusals, the second that the leader waited for it, the launch's guess at what hosts had forgotten, and that guess's exception for unequal restores.
The guards for hosts that have *not* called stay ([one](bugs/half-told-snapshot-is-lost.md), [two](bugs/held-restore-passes-over-a-held-snapshot.md)), since a lost host tells nobody its past.

**Options.**

| Option | Why not |
|---|---|
| Record each ending in the catalog | Snapshots must go on without voters, and would cost a write each. |
| Hosts keep every ending, as they do refusals | A new leader would read up to 4,096 outcomes from each of 4,096 hosts of a healthy job. |
| One mark for the launch, of restores and then step | Ranks that are a restore behind stay under it for ever. That is why the old guard needed its exception. |
| Count calls in place of steps | Ranks that have once left out a call count differently from then on. |

**A wrong first form** had no rule for late ranks. A rank that had waited out an outage missed two deadlines, and both its late tries then counted as faults, which stopped the job. The old guess had hidden that.
The same flaw needed no change of leader: a rank that had rolled back was stopped if a late one took over a second to follow.

**Found on the way.** A status shared its members with the agent while it waited to be sent, so it could show a restore and lack the save before it. They are now copied.
And without mirrors, a new leader dropped a sound snapshot for a later one whose damaged part a host had already dropped. The restart got neither.

**The search.** A script drew cases from the product of 7 decisions, the 6 ways to tell some of three hosts, 5 sequels such as a rollback, which hosts are late and for how long, and 7 faults: none, the death of the told or the other agents, the loss of a told or another host, a crash, and an outage beyond the deadline. Of its 5,880 cases, 700 ran on the final rule. One gave ranks `skipped` and `failed` for the same snapshot, and two showed the following loss.

**A wait that ran out cost a sound snapshot.** A snapshot is also called `staged` when the wait for a silent host ends, and without mirrors that outcome alone released the one before. If the silent host's part was damaged, the restart got neither. One leader was enough, if the host fell silent before it sealed.
Without mirrors, older snapshots now stay until this leader has heard from every host that it has sealed the newest. Both deterministic cases failed before. The price is that a job keeps up to three arenas, and then skips snapshots, while that host is silent.
Asking only for each host's report would leave the case with one leader. Withholding the outcome would leave a job that has lost a host without one. With mirrors nothing changes, since the newest held snapshot stays anyway.

**Cost.** A healthy host's past is 199 bytes, sent once to each leader, and takes 4 µs to decode. A call costs its rank 3 µs more. Both are from `timeit` on one core.

**What is left.** If only a lost host has heard of an ending, the other ranks wait until `save_deadline` or a restart. That job has lost ranks anyway.

**Test.** `tests/simulation/cases/test_endings.py`. Nine of its first 39 cases failed before the rule.
