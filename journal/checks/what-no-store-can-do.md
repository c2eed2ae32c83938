# What no store can do

These known losses and wrong answers were called impossible to fix, or outside [the fault model](../../docs/promises.md#the-fault-model). A reader who wrote none of the proofs checked each against the code, and looked for a fix that would refute it. [Three failed](#the-proofs-that-failed).

## No rule can be right

**Both holders of a part are silent during a restart.** A paused host looks like a dead one for as long as it is paused. If both are dead, the restart must still end. So it waits a bounded time, resumes from the last commit and says what it gave up. A longer wait only moves the edge.

**A job has restored, and has taken no snapshot since.** One job has rolled back, and another has only evaluated an old step. Their calls are the same, even if both restore into the arrays that they save, since the second may have its own copy. The first one's last snapshot should go, and the second one's must stay. So it stays and may commit, until [a later snapshot shows the rollback](../../docs/limits.md#snapshots). `rewind=True` tells the store at once.

**A rollback that the store does not see joins two tries at a step.** Rank 0 saves step 10, and rank 1 reads through an open reader and then saves step 10. If that read was an evaluation the save must commit, and if it was a rollback it must not. Only the program knows, and says so with `generation`.

**A reader can neither write nor reach the job, and is silent for ten minutes.** It looks like no reader, or like a dead one. Any rule that spared its step would spare every step for ever.

**A restart on a FUSE mount that caches misses the last commit.** Once the old leader is gone, the new host sees just what it would see had the old one died before that commit. No bound on the cache's age can be read. To refuse would stop every job that the scheduler moves, and would not help a host that sees no run at all. The hidden commit [is not destroyed](../forks-on-mounts-that-cache.md).

**A job's folder is mistyped or not mounted.** The job has the same inputs as a first start, or as one after the user has deleted the store to begin anew. What a host remembers of earlier jobs cannot tell those apart, and a new host remembers nothing.

**An earlier release never stored a value.** That is so for what a DeepSpeed object's own `state_dict` adds, for the end of a pass in Lightning's snapshot between epochs, and for the progress of a later pipeline stage's scheduler in checkpoint format 2. In each case [two histories left the same bytes](../what-was-never-saved.md), so no resume is exact for both. The restore warns. It could refuse, but would then stop sound jobs too.

## Outside the fault model

**Both copies of a held part are destroyed.** That takes the job's only rack, a rack that it has not named, or a second loss before the rescue has committed. No bytes are then left to return. A third copy after the first loss would shorten the time at risk, and could not end it.

**Disks are lost up to the parity, and one more is put back.** The old disk lacks the newer fragments, just as a lost one does, so fewer are left than a stripe needs. The fault model promised this by its wording, and now counts the old disk as lost.

**A backup is put in place under running agents or servers.** A folder or a bucket has the records and the bytes, so all that knew better goes back at once. An agent may pause between its last look and its request, and [sends the same request in both histories](../backups-and-guesses.md). On servers, a node deletes only steps that a majority has retired, which does harm only if more disks have gone back than the parity allows.

**A bit flips in a host's memory, or a device writes into an array during an overlapped copy.** A bit that flips just before `save` looks like one that training has computed, so a checksum in the worker would only move the edge. A device's write passes no page table, and `overlap` asks the program to leave its arrays alone. The argument does not cover an arena on the disk, which has the worker's digest.

## Not promised

These could be done otherwise, so they have no proof. They break no promise.

- **`compare_in_turns` can mix replicas that differ.** It is off by default, and asks for just that saving.
- **`"held"` can give a snapshot with NaNs.** Only `"sound"` promises none.
- **A resume is as inexact as with the trainer's own files.** That covers [some of Lightning's loaders](../lightning-beside-its-files.md) and [the cases of PyTorch and DCP](../as-with-pytorch-s-files.md). Three loaders were once exact from a snapshot between epochs, so Lightning's files are not the best that can be done. A backend could also compare the copies that DCP's planner drops, but would then refuse programs that DCP accepts. Only [the overwritten constant](../bugs/restore-overwrites-a-constant.md) has a proof that no rule can be right.

## The proofs that failed

None of these fixes is built.

- **A reader that cannot write is paused for the first 6 s of a new job or leader,** and loses its step. The promise covers only ten minutes of silence, so sparing the listed steps for that long would keep it, at the price of their room. In a folder with locks there is a cheaper way. A shared lock needs only the right to read, lasts through a pause and ends with its process, as a trial on a local disk showed.
- **On NFS 3 with coarse times, a reader misses a record** that was linked in the same tick as its look. The reader cannot tell, but the writer can prevent it. Before it reports the commit, it can touch the folder until the folder's time has moved past that of the link. That costs up to one tick for each record. This was reasoned, and not run.
- **`"sound"` can give a step from before 0.2.0 that has NaNs.** Only the count of NaNs was never stored. The tensors were, so a restore can look at them, as torchtitan's adapter does for its weights. It could at least warn that it does not know.
