# Could a restart choose its step from what the holders say?

**The problem.** The leader decides what a restart gets from what it has heard over the life of a job: reports, silences, rescues and records. Most lost snapshots came from a leader that knew less than its predecessor, and each fix gave it one more thing to remember. The hosts themselves know what they hold.

**The idea.** A restart takes a *census*. It asks each host of the old launch which parts it has, and a pure function gives the newest whole snapshot, the last commit, or "wait for these hosts".

Before any product code changed, that function ran as a shadow in the simulator, beside the leader, and each difference was explained. It had about 125 lines, and was given what hosts could have answered at that moment. [The second half of this page](#the-census-decides) is about the product's.

## Results of the shadow

| Restores | 600 seeds of storms | 200 of snapshot drills |
|---|---|---|
| The same step, at about the same time or sooner | 4,562 | 1,132 |
| The census decides sooner, and the run then goes on to a later step | 357 | 40 |
| It waits up to 2 s for an agent that has just started | 104 | 6 |
| It decides sooner, on a step that a later fault destroys | 38 | 6 |
| Other classes, below | 78 | 10 |

In the storms it decided over 1 s sooner in 797 restores, over 9 s in 503, and over 50 s in 116.

| Other classes | In storms | What follows |
|---|---|---|
| A live job's hosts have yet to hear that a snapshot is held, so the census gives the one before. | 26 | Nothing. No rank has heard `held`. |
| The census gives a whole snapshot that was never held, which the leader passes over. | 21 | Nothing. It is a later step that all ranks staged. |
| It waits for a silent host, since the record does not say who mirrors whom. | 15 | The record must have the racks and the partners. |
| It waits where the leader has counted the silence of earlier restarts. | 11 | Nothing. Each restart gives its own minute. |
| It waits for a silent owner where the leader gives up on a damaged mirror after 14 s (seed 325). | 2 | The census is right by [the rule](giving-a-snapshot-up.md). |
| The leader offers a snapshot whose holder has just gone (seeds 577 and 1258). | 2 | The pin must stay tentative. |
| The shadow derives a host's mark of the newest held snapshot from the parts that survive (seed 1651). | 1 | The real mark must outlive the parts. |

In the drills, three restores waited where only the leader knew that nothing later had been held (seeds 2030, 2144 and 2192). In seed 2017, a host answered with a part that it failed later. So an answer must bind the host to keep what it has named.

In 200 seeds with no servers, 772 of 870 restores got the same step, and 44 fell into the classes above. The other 54 were plain restores of a reader with a coordinator of its own, which sees only commits by design.

## Two seeds that were open

- **10633495.** One mirror's failure hid another's from the leader. That is fixed, and has a page among the bugs.
- **Seed 2 of "snapshot drills with no storm", with `--aftermath`.** All agents stop with everything committed, and the leader is lost before it records that. The restart waits a minute for hosts that hold nothing. It is a needless wait, which a census removes if the agents come back.

## What the product's census needs

1. The record has a launch's hosts from its join, and their racks and partners.
2. A new agent with no parts answers "nothing" only after its workers have had 2 s to find it.
3. A host's mark outlives its parts, and an answer binds it.
4. A pin stays tentative until all ranks have read.

**What this does not show.** The shadow reads the hosts' state directly, so it measures no message and no failure of the asking itself. The table was made before the last small changes to the classes.

## The census decides

| File in `coordinator/launch/` | Job |
|---|---|
| `census.py` | Asks the hosts, and counts each one's silence. |
| `chooser.py` | The pure function. |
| `rescue.py` | One wait for restores, listings and `flush`. It repeats the census, has the best snapshot committed, and gives up what is missed. |
| `errands.py` | Keeps that wait between the requests of a caller that has no launch. |

They replace `timekeeper.py`, `missing.py`, `search.py`, `choice.py` and the old `rescue.py`.

- **An answer is a `Holding`:** the ranks that a host speaks for, its copies, and its mark. It does not say where a copy lies or which agent made it, so a part that a new agent finds on a disk is one more copy. The chooser takes only unions and maxima over answers, apart from asking whether every witness has a part. So a group can merge them.
- **A host that calls answers in its next `Watch`.** A new connection to each of 4,096 hosts for each restore would cost more than the restore. Only hosts that do not call are asked at their recorded address.
- **The record has each host's first rank, address, name, rack and memory folder.** The racks let a new leader see that one lost rack cannot have had both copies of a part, so it waits for none of its hosts. The name and the folder let another agent of the host say that a dead one has left nothing. It does not say so while any part or any living worker in that folder is another agent's.
- **The leader's own knowledge is one more answer,** with no parts. Without it, a job that died with its agents just after a commit would cost a minute on other hosts, where the leader knows that nothing was left.
- **The pin's write records what a restart has given up.** A launch whose hosts return with a snapshot takes that back.

### Readers

- A live job keeps no arena for a reader or a second writer. A reader that loses three snapshots has one committed, and reads it from the holders while they upload it.
- `describe` and `pin` cannot turn to another step. With no lent arena they would have raised whenever a snapshot was held during the read. Committing at once would have churned the storage, so the job commits such a snapshot only when it would otherwise free it, in the arena that commits have anyway.
- In a folder or a bucket, all changes of read-only launches that wait share one record. Changes of jobs do not share one, since some of their rules look at what the leader has published, and would miss an earlier change of the same batch.
- A rescue gives way on a host's link only while a launch that may save is reading.

### The verbs

`keep`, `copy` and `import` first went by what the hosts had reported, each in its own way, since they decide within a write to the record. `stakes.py` now answers all three from the census's answers so far, and asks again, so a rule can call it. It uses no chooser: a verb must spare any part that may commit, and not only the best.

- One host that remembers is enough, since each has a part of whatever is whole. So `keep` no longer waits for every host to find a new leader.
- An import asks before it joins and after its upload, as it always did in a folder. The leader's three guards within an import's own save are gone. On servers a job that passes the import's step in the moment between the question and the fence is now fenced, though the import is still refused and the snapshot committed.
- A `copy` into a run whose job had left nothing, and whose agents were gone, waited 64 s for a roll call. It now sees that every recorded agent refuses the call. A job that takes no snapshots has no recorded hosts, and still gets the minute.

### Figures

These are from real processes on a busy machine, and mostly from one run each. The first column is of the last release.

| | Before | With the census |
|---|---|---|
| A restart beside 1, 32 and 256 readers that poll a bucket with 50 ms of latency | It never joined beside 32 | 1.2, 1.7 and 4.6 s |
| A rescue without and beside five slow readers, in a folder; on servers | 2 to 7 s and 51 s | 1.5 and 1.6 s; 2.8 and 3.3 s |
| Other readers after one is lost | 60 s each time | 0.1 to 0.4 s |
| A restart that leaves out a leader whose requests take 6 s | 174 s | 9 s in four runs |
| The coordinator's host, or its rack, is lost in a folder | 12.7 s; 21.1 s | 11.6 s; 8.8 s |
| A host, or a rack, is lost without `"held"` | 40.6 s; up to 101 s | 33.8 s; 34.6 s |

Beside 256 readers the restart first took 15.7 s on three cores. Each reader's loop searched the run's launches for its own record dozens of times a round. With that cached, and on seven cores, it took 4.6 s. The leader still runs a loop for each reader.

### Wrong versions, and the planted bugs that show them

| Tempting version | Planted bug |
|---|---|
| No leader's mark | `only-whole-snapshot-overwritten`, `only-a-mark-shows-a-held-one` |
| One pass of questions | `one-pass-of-questions`, which only a case of the pure function finds |
| Mirrors before the step is whole | `mirrored-while-it-may-fail`. A host seals only for a plan, so no small edit makes it mirror early. This one has the same effect: a host that is cut off gives up a part that has its mirror. |
| Nothing is recorded | `no-fencing`, `rewind-keeps-snapshots`, `two-steps-from-memory` |
| A restart takes whatever it finds | `new-leader-awaits-no-hosts`, `silent-holders-get-ten-seconds`, `a-shared-folder-counts-as-empty` |
| Operators ignore snapshots | `keep-ignores-snapshots` |

### What went wrong on the way

- A worker that a new leader had only heard of counted as heard 3 s ago. A wait that had begun earlier then took a hung job for a running one. The old code hid that by beginning its wait anew.
- The chooser's best may be a save that a reader does not wait for. The reader then went to the last commit, and past the held snapshot. One drill in 100 showed it, through `flush`. Such saves are now left out of the census.
- A new leader calls a snapshot `staged` once it has waited 10 s for a host. The chooser took that for proof that it was never held, and gave its silent holders 10 s. A case that was written for a planted bug showed it. Under a leader that lacks hosts, `staged` now proves nothing.
- A restore of `"held"` passes over a snapshot that a live job is still mirroring, and then took it for lost. It warned, and a second writer freed it (seed 670183). A job that goes on now decides such snapshots itself.
- A rescue took a restart that only waited for it for one that was reading, and so gave way to all readers on that host: 41 s on servers.
- A restart that judged the old leader's storage only as it joined missed storage that became slow in the same second. It now keeps looking until its first restore has ended, and compares that wait with a write of its own, since storage may be slow only for writes.

### What it has not done

- **The folder has shrunk by 4%, and not by a fifth.** The leader still needs each part's holders to have it mirrored, uploaded and read, so `barrier.py` and `mirroring.py` stay until groups merge the hosts' reports. The five minutes, slow hosts and saves in flight are rules that a census does not remove.
- If any host is silent, a lost held snapshot costs the minute, even when that host had no copy of the missing part. The record does not say who mirrors whom.
- A holder whose key has expired can be asked, but cannot upload. [A restart now does that for it](uploading-for-a-refused-host.md).
