# Fixed voters

## The problem

The catalog elects the leader and orders the changes, but it can be lost, put back or copied. So the nodes keep copies of the records. Up to 2346c71 they did so under a second
consensus protocol: a list of witnesses that shrank and grew by itself, quorums smaller than a majority, and exceptions for pins, removals, stuck commits and a lone coordinator.
Each exception was a wrong answer, and each patch (tenures, rivals, former quorums, the change mark) stalled some sound store. It explained 21 of 67 known issues.

## The design

The nodes only fence. One node in each failure domain is a *voter*, and everything takes a majority of them.

**Records** (`format/store.py`). `Store.voters` lists the voters' names. A `RecordCopy` has a version, whose high bits are its term's number, the term's random id, and `follows`:
the last version of that record in each earlier term. The store's copy has the lineage of terms. So a leader can tell exactly whether a node's copy is an ancestor of its own
(`records/lineage.py`). Any other copy is *unknown*.

**A node** (`node/records.py`) keeps its copies in `notes/`, the term that it has taken in `shardline-term`, unknown copies in `aside/`, and room for all these in `shardline-reserve`.
It has *caught up* if it holds the store's record, which is always sent last, and has lost no file since. Its *life* is a random number that changes when it starts or finds a file gone.
Every request that writes records names the life that the leader saw, so nothing meant for one disk reaches its replacement.

| Message | The node |
|---|---|
| `ListRecords` | says which copies it has. |
| `TakeTerm` | durably takes the term and then says the same. It refuses an older term, and an equal one with another id. |
| `PutRecordCopies` | sets the unknown copies aside and stores these, if the term is exactly the one that it has taken. It deletes nothing. |
| `DeleteDead` | deletes the saves that a record on a majority has declared dead, except those that a copy in `aside/` lists. |
| `GetOrigin` | says from memory which term it has taken. This is the roll call. |

**A leader's start** (`voters/opening.py`, judged by `voters/verdict.py`):

1. It lists the nodes' records. If one knows more than the catalog, it stops until `recover`, and has disturbed nobody.
2. It has the nodes take a term above all that it has seen, and judges their records again.
3. A roll call shows that a majority of the voters, all caught up, still have the term, in the same lives.
4. It writes the store's record in its term. It serves once a majority holds that, and so holds every record.

An unknown copy from before the catalog's last term stops nothing if a majority has none. That is the late node of an earlier start. A catalog that shows a term to have served needs one voter that holds that term,
or it may be a clone's, which would delete what the clone has retired.

**A change** (`records/store.py`) is one write to the catalog, and then `Fence.make_durable`. Only after that is it shown, and only then are the nodes told what is dead. A voter counts only once it holds
the store's record of this term. A read calls `Fence.confirm`. The record store knows nothing else of nodes: `voters/fence.py` implements that interface, over `voters/replicas.py`.

**The list** changes by one name at a time (`voters/majority.py`), and the change needs a majority of the list before it and of the list after it. A domain gets a seat when one of its nodes has caught up. A draining node loses its seat. A failed voter's seat moves
to another node of its domain in two steps, out and then in, since majorities of {A, B, C} and {A', B, C} need not meet. A dead domain keeps its seat until it is drained.

**An empty voter** is sent records only after a roll call that began after the leader had seen that life empty.

**A young store,** whose catalog has no run, may also begin when *all* of its voters have taken the term, empty or not. A blank catalog takes its first voters from `--nodes` empty nodes. It makes no store while a node with records answers, and counts as lost if half of the nodes belong to one store.
Any other disk is a stranger's, and is left alone.

**`recover`** fences n - majority + 2 of the n voters that the newest store record names. It takes the newest copies among the holders of the newest term, and goes on as that term's leader. It passes over a term that so many voters lack, as a clone's.
**`recover --force`** does with the nodes that answer. They become the voters, under a new store id. Nodes with a former id rejoin like empty ones. Each run's serials jump to `Store.first_serial`, and those that were skipped or open are never declared dead.

## The proofs, in short

A change is *durable* once a majority holds it, together with the store's record of its leader's term.

1. **One leader at a time.** At step 3 a majority had term T at one instant. Any majority of an earlier leader includes one of them, which refuses. If that one loses its disk, an earlier leader can make it count again only after a roll call without it, which meets another of them.
   Without step 3 this fails: C takes T and is emptied, the old leader confirms with A and B and refills C, and only then B takes T.
2. **A leader that serves has every durable change.** Its majority includes a voter that stored the change before it took T, or that has since caught up from a leader which had it. That voter listed it at step 2, and no voter of that majority had an unknown copy.
   With one old disk, the voters alone can confirm a deposed leader. On the same catalog the leader key stops it, which every write, answer and refill checks too. On another catalog only `recover` does (6).
3. **Changes of the list keep 1 and 2.** Majorities of lists that differ by one name meet, and until a change is durable, every write and roll call needs a majority of both. A leader changes the list only after its own term's record is durable, and one change at a time. A catalog that is further behind names a list of which every majority includes a holder of a later store record, which stops it.
   A holder of a store record holds all records from before it, so a new list inherits every durable change.
4. **No wrong deletion.** A node deletes only what a durable record declares dead, and by 2 every later leader has that record.
5. **No old step as the latest.** The roll call begins after the request has arrived. By 1, no later leader had begun by then. A pin is a change, so its own majority shows the same.
6. **`recover` survives one old disk.** Every majority includes two of the fenced voters, so one that tells the truth. So the newest term that they hold is at least the last that served, its holders have all durable changes of earlier terms by 2, and each of its own is on one of them.
   A term that all of so many voters lack made nothing durable. `recover` returns only when as many hold its own record, so every earlier catalog is found to be behind.
7. **Save ids are never reused.** Hosts learn a serial only when the record that issues it is durable. A forced recovery may lack that record, and goes on from its own term's number times 2^32.

One gap is left in 6. If a leader dies in a change of the list, its successor makes that change durable on a majority of the new list alone, which may share only one voter with a recovery on the old list.
That matters only if this voter has the old disk and every other holder is out of reach, which is outside the fault model.

## What else was weighed, and what failed

- **Two catalog writes for each change that deletes,** as commits had. `DeleteDead` needs none, since a save that a durable record declares dead stays dead.
- **Writing a new term to the catalog before the nodes take it.** That raises the store's record above a later one on the nodes, which is what the change mark was for. A term is now only a bid until it is confirmed.
- **Moving a seat by adding first.** It tolerates the same losses, but gives one domain two votes for a moment.
- **Serials with the term in their high bits, always.** No record could then be needed against reuse, but every folder would have a name of ten digits. Only a forced recovery jumps.
- **Overwriting records in place.** That is safe from whoever fills a disk, but needs a second file format and does not help on copy-on-write file systems. The reserve is freed 32 KiB at a time instead.
- **Letting any node with an older unknown term rejoin.** The simulator then made a clone's node a voter. It must be at an address that the store lists.
- **Reading the records only at a node's start.** Rot piled up until a power cut cost a majority its votes; with emptied disks, that was 16 of 90 seeds. A node now rereads them. The first version of that rewrote a rotten term file from memory
  after a restart, and so gave back a vote with a forgotten term.
- **Dropping the restores that waited for a majority,** so that an abandoned rewind never happens. At first the hosts did not ask anew, and 4% of the seeds hung.

## The cost

A seat can move only with a majority. So two voters of three that die together stop a store, though each has a sound sibling and the parity would bear it. So do three domains of six. `recover --force` then loses nothing while the catalog is intact.

## The second reading

A second reader checked the seven proofs against `voters/`, `records/` and `node/records.py`, and found no step that the code lacks. [Twenty planted breaches](../tests/simulation/planted_voters.py) are each caught. Four things are narrower than they may sound:

- The gap in 6 is real. It needs a catalog that is put back, an old disk, and no other holder in reach, so the fault model does exclude it. To close it, the store's record would have to keep the former list.
- An exact copy of the catalog cannot be told from the real one, so a leader on it serves without `recover`. By 1 the old leader then stops, but only `recover` keeps it stopped despite an old disk.
- 5 covers restores and listings. `status` calls no roll, so that it answers without a majority, and it may show a deposed leader's last step.
- Only the node that has an unknown record spares its checkpoints. The others may have deleted their fragments before it returned. Nobody was told of such a commit.

## The limits in detail

- Full disks stop no restore and no `rm`. Each node sets 1 MiB aside for records, and twice its largest record.
- A change that was under way when the majority went takes effect when it returns. A verb or a rewind that gives up after `status` has shown the loss has changed nothing.
