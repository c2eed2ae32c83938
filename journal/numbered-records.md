# A run's catalog as numbered records

> **Replaced in part.** What this page says of NFS has given way to [a rule for mounts that cache](mounts-that-cache.md), on a FUSE mount the records [may form several lines](forks-on-mounts-that-cache.md), and a reader that cannot write [has its pins leased](leases.md).

**The problem.** A folder or a bucket has no server, no lock that we trust and no transaction. It can create an object if its name is free. Requests time out and then take effect anyway, a process can pause between any two,
and a reader or an operator may be unable to reach the job. A commit must still be one write, a pin must exclude retirement, and no cost may grow with the run's history.

**The choice.** Each change is a whole record under the next number. The rules are those of the store with servers, applied again after a lost race. Old records are deleted, and the highest in a listing is the newest.

## What we assume of the storage

1. Of two creations of one name, at most one succeeds while the name exists. A store is probed for that.
2. A listing of a folder with a dozen names shows one moment within the call, or it goes through the names in rising order, has all that existed throughout, and ends only at a moment when no higher name exists. Local file systems do the first in one `getdents`, and S3 does the second.
   NFS shows the server's state once the folder is opened anew, unless it is mounted with `nocto`. We have not tested NFS or Lustre.
3. Nobody else deletes single records. Deleting a run's whole folder is allowed.

## The proof

Call a record *genuine* if it was the first under its name, and a *stray* otherwise. Let `top` be the highest number that has ever existed.

1. **The genuine records are one chain.** Number n + 1 is written only by somebody who holds the genuine n (by 3 and 4), and it is a function of n.
2. **The genuine `top` always exists, and a stray is at most `top` - 3.** A number is deleted only by somebody who has listed three higher ones. That stays true however late the deletion lands, since `top` only rises. A stray needs a deleted number.
3. **A reader gets a genuine record that was the newest during its call.** By 2, the highest number m of its listing was `top`. But it may pause before it reads m, and find a stray there. So it lists again, and accepts m only if that listing has nothing from m + 3 on.
   Then m had never been deleted. A reader that already holds m needs only the first listing.
4. **A writer learns the truth about its write.** The answer to the creation decides nothing: "created" may mean a stray, and "exists" may be its own earlier try. So it reads the newest record, which has the random ids of its last 64 ancestors.
   The change is made exactly if its id is at its number. If the storage fails, a leader [asks again](outlasting-the-storage.md). A guest then ends and reports nothing, and so does either if its record is further behind than that. Its write may still land, as a valid successor, until somebody takes that number.
5. **Every answer is of the newest record.** A change is, by 1. A question, a refusal and a rule that changes nothing each look again first. So pinning and retiring exclude each other, and a deposed leader writes nothing: its draft would have to follow the record that deposes it.
6. **Only dead saves are deleted.** A save that a genuine record declares dead is dead in all later ones. A coordinator deletes only after a write of its own, because that has also synced the folder with the records before it.
7. **`rm --all` is one more record,** so serials and epochs go on counting. **`rm -rf`** is not. So the first writer draws an `origin`, which begins the records' names and is the run's first serial.
   A process from before shares no name with the new run, unless the two draws are equal (one in nine million). It declares only its own serials dead, and ends when it sees another origin or none.

No step uses a clock. The roll call does, but only the caller's own, and a wrong verdict costs a reader an error or a job its run, to an operator who asked for that.
One window is left: in a folder, `ls` can see a record between its `link` and the folder's `fsync`. A pin closes it, since that syncs the folder too.

## Storage that goes back

A backup breaks step 2, since `top` falls, and step 6, since dead saves live again. Between two such events the proof holds. Across one, these rules take over.

- **A record is known by its id.** A look reads the record that it holds again, beside the listing. A coordinator ends when the newest record does not descend from its own.
- **A writer reads the predecessor before it creates, and again afterwards.** If the storage went back between the two, its record is an *orphan*, and it deletes it.
- **A reader checks the predecessor of the highest record.** So nobody builds on an orphan, and nobody can take its number before it is deleted. If it is still there after 16 looks, the reader raises and names the file.

Two other ways with orphans were weighed, and not built. Readers could pass over one. But a sound newest record whose predecessor was lost looks just the same, and passing over that would undo commits in silence.
Any writer could delete one. But of two such deletions, the later could take the genuine record that has followed the first.

Serials and epochs are issued again after a backup, since nothing in the storage remembers them. A random leap at each new term would make that unlikely. But the record would then declare the serials in between dead without knowing them, or need an ever longer list of gaps.
So nothing may rest on a serial alone. Files, caches and a checkpoint's identity go by random ids, and [deletions](deleting-in-folders-and-buckets.md) by the names of files.

## Options

| Option | Why not |
|---|---|
| One object, replaced on a condition (`If-Match`) | A folder has no such operation without locks. |
| Never delete records | Finding the newest needs a search or a long listing, and a year has 100,000 whole records. |
| Delete in rising order, and check that n - 1 is still the record that we read | It needs no listing, and was the first idea. But a retried write that lands late puts the very same n - 1 back. |
| A marker that is never deleted for every 64 records | It needs only point reads, so it would do without assumption 2. But the markers pile up, and a removed run keeps 128 whole records. It is the way to go if some storage breaks that assumption. |
| Believe the highest record after one listing | A first draft did, and step 3 shows the hole. A draft that required the second listing to be unchanged could starve behind a busy leader. |
| Pins as objects of their own | Each side must write and then look for the other, and a commit could not retire in its one write. |
| Readers take the lead | An evaluator that cannot reach the job would depose it at each restore. |
| Guests renew their pins on a timer, or pins carry a date | Renewals write whole records all day, which a bucket with versions keeps. Dates need clocks that agree. A roll call writes only when somebody has a doubt. |

Six records are kept where three are needed, because a full quota would otherwise be a trap: the upload that fills it may be deleted only after a record has aborted it. A writer that is refused deletes the spare ones and tries again.

## What it costs

A change is a read, a creation, and then a listing beside three reads. A commit takes two changes. An idle leader looks every 2 s, which is 43,000 listings and twice as many reads a day.
These medians are from before the reads that compare ids, on three cores of a machine that was busy with other work, with MinIO on loopback:

| | Folder | S3 |
|---|--:|--:|
| A change, among the first 100 and the last 100 of 2,000 | 3.3 and 2.5 ms | 6.3 and 6.6 ms |
| A change of a run with 1,000 checkpoints | 5.4 ms | 12 ms |
| `Admin.find`, `checkpoints` of one run | 5 ms | 15 ms |
| `Admin.describe` | 11 ms | 20 ms |

With no job running, each rank of a `dcp.load` reads the whole manifest to learn the names. For 300 tensors of 5 TB on 2,048 ranks, its index is 0.37 MB and is parsed in under 1 ms.
All ranks together read about 0.8 GB, which is 0.02% of the checkpoint, so nothing shares those reads. Irregular shapes would compress less well.

## What the simulator found

- A fenced launch was given a coordinator of its own on each host, to tell it so. But a fenced launch may still restore, and its ranks then had no common pin. It is now served like a reader.
- A reader without a pin reported a retired step as lost. Its pin in memory now ends with the checkpoint, and it says that.

`tests/simulation/serverless/planted.py` has a breach of each rule. Random seeds find seven of the fourteen, within 21 seeds. The others need scripted cases, such as a stray in the very place that a paused reader has listed.
A leader that went on after a write of unknown outcome gave no wrong answer in the one case that we wrote for it, since the abort loses its number to the commit. It repeats the write anyway, and [a host which reaches the storage takes over](outlasting-the-storage.md).

## The second reader's verdict on the proof

The seven steps hold, and `catalog/run_log.py` does what they say, once assumption 2 has its last clause. That clause was missing. A listing that has only "all that existed throughout" may lack every record that was made during it,
and every one that was deleted during it. If six records are written and the older ones deleted within one listing, its highest number was never `top` during the call, or it is empty. A reader would then get an old record, or a run with no checkpoint.

A folder is safe, since its names come from one `getdents` and are kept even if they have gone by the `stat`. A range scan of an ordered index is safe too. A server that reads a folder's names first, and then drops those that have gone, is not.
We cannot probe a store for this. On MinIO, three readers made 12,573 calls beside a writer that made 5,550 records in 40 s, on an overloaded machine, and none got a record that was older than its call. That is evidence and no proof.

## The mechanism in the code

- **The record names the leader.** Taking over is one more record, and only that deposes a leader. Each coordinator looks at the records every 2 s, and before it answers a question.
- **No error of the storage ends a leader.** It repeats the request, and holds snapshots meanwhile. Its door says that it is *stuck*, so a host that can write takes over (`hosting/follower.py`).
- **A *guest* is a coordinator beside the leader.** A verb is one, and so is the agent of a reader that cannot reach the job's hosts. The record names the guest of each such launch, and the leader leaves those alone.
  A guest knows only of commits, so its restores wait for no rescue. One that may not write keeps its launch in memory, and pins nothing (`private_log.py`).
- **Old records are deleted, so a late write can take a free number.** Such a *stray* is never the highest, so no reader believes it. After each write, the writer lists the records, and checks that the newest descends from its own.
- **A roll call finds the dead.** A record asks a coordinator whether it lives, and it answers with another (`roll_call.py`). So the leader releases a dead guest's pins after 11 minutes, and `rm` gets past a dead job.
- **Whoever writes a record deletes the saves that it declares dead,** also those of earlier jobs.

`admin/router.py` decides whether a verb asks the job's leader or its own guest.

Each launch of an agent has a `Follower`, which finds the leader through the records, and starts one in this agent if none answers (`hosting/follower.py`). The agent is handed `RunCoordinator` by `cli/agent.py`, so no role imports another.
The records name the leader's *seat*: its address, its public key, and the *door* at which a host proves that it can write, and gets the run's token (`hosting/door.py`). [Stores](../docs/stores.md#the-coordinator) says what a user sees.
